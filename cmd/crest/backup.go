package main

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/base/durable"
	"crest/internal/hub/ledger"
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
a copy that can be restored. If it held more, as after the loss of a hub's disk, it is kept as FILE.before-TIME.`,
		Example: "  crest backup marisol.backup --dir marisol",
		Args:    cobra.ExactArgs(1),
		RunE: hub.run(func(cmd *cobra.Command, args []string, hub *client.Client) error {
			path := args[0]
			err := durable.Replace(path, func(w io.Writer) error {
				copied, err := hub.Backup(cmd.Context(), w)
				if err != nil {
					return err
				}
				if copied.Lost > 0 {
					cmd.PrintErrf("note: the copy lacks %d values of past epochs, which were damaged on the hub's disk\n", copied.Lost)
				}
				return keepIfFuller(cmd, path, copied)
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

// keepIfFuller moves an earlier backup out of the way of one that holds less. A ledger is
// never pruned, so the earlier one may be the only copy of what the hubs have lost.
func keepIfFuller(cmd *cobra.Command, path string, copied client.Copied) error {
	earlier, err := os.Stat(path)
	if err != nil || !earlier.Mode().IsRegular() {
		return nil //nolint:nilerr // There is nothing to keep.
	}
	why := "was larger than the new copy"
	if earlier.Size() <= copied.Size {
		if copied.Lost == 0 || lostIn(path) >= copied.Lost {
			return nil
		}
		why = "may hold what the new copy lacks"
	}
	kept := path + ".before-" + time.Now().UTC().Format("20060102T150405.000")
	if err := os.Rename(path, kept); err != nil {
		return err
	}
	cmd.PrintErrf("note: %s %s, so it is kept as %s\n", path, why, kept)
	return nil
}

// lostIn counts the values that a backup is known to lack.
func lostIn(path string) int {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	lost, _ := ledger.CountLost(file)
	return lost
}
