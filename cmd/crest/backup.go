package main

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/base/durable"
	"crest/internal/ops/client"
)

func init() { root.AddCommand(backupCommand()) }

func backupCommand() *cobra.Command {
	var hub hubFlags
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy a running hub's ledger to a file",
		Long: `Write every step, ranking, announcement, ruling, token and enrolment to FILE, as they
were at one moment. Photos, keys and settings are not in it. FILE is replaced only by
a whole, sound copy. If it held more, as after the loss of a hub's disk, it is kept as FILE.before-TIME.`,
		Example: "  crest backup marisol.backup --dir marisol",
		Args:    cobra.ExactArgs(1),
		RunE: hub.run(func(cmd *cobra.Command, args []string, hub *client.Client) error {
			path := args[0]
			err := durable.Replace(path, func(w io.Writer) error {
				size, err := hub.Backup(cmd.Context(), w)
				if err != nil {
					return err
				}
				return keepIfLarger(cmd, path, size)
			})
			if err != nil {
				return err
			}
			if status, err := hub.Status(cmd.Context()); err == nil && !status.Fresh {
				cmd.PrintErrf("note: hub %s is in touch with no leader, so one that was not asked or did not answer may hold more\n", status.Hub)
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s. `crest restore` reads it.\n", path)
			return err
		}),
	}
	hub.addTo(cmd)
	return cmd
}

// keepIfLarger moves an earlier backup out of the way of a smaller one. A ledger is
// never pruned, so the earlier one may be the only copy of what the hubs have lost.
func keepIfLarger(cmd *cobra.Command, path string, size int64) error {
	if earlier, err := os.Stat(path); err == nil && earlier.Mode().IsRegular() && earlier.Size() > size {
		kept := path + ".before-" + time.Now().UTC().Format("20060102T150405.000")
		if err := os.Rename(path, kept); err != nil {
			return err
		}
		cmd.PrintErrf("note: %s was larger than the new copy, so it is kept as %s\n", path, kept)
	}
	return nil
}
