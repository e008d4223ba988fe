package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/base/durable"
	"crest/internal/cloudlet/status"
	"crest/internal/hub/backup"
	"crest/internal/hub/ledger"
	"crest/internal/ops/client"
)

func init() { root.AddCommand(backupCommand()) }

// backupTries lets each of five hubs fall behind once.
const backupTries = 6

func backupCommand() *cobra.Command {
	var hub hubFlags
	var rows bool
	cmd := &cobra.Command{
		Use:   "backup (FILE | FOLDER/)",
		Short: "Copy a running hub's ledger to a file or a folder",
		Long: `Write every step, ranking, call, ruling, token and enrolment to FILE, as they were at one
moment after the command began. Photos, keys and settings are not in it. Only what FILE lacks is fetched from the hub.
FILE is replaced only by a copy that can be restored. If it held more, or is of another cluster
or from before a restore, it is kept as FILE.before-TIME.

A FILE is written anew each time. A FOLDER only gains the files that are new, so use one for a long response.`,
		Example: "  crest backup marisol.backup --dir marisol\n  crest backup /mnt/backups/marisol/ --dir marisol",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path := args[0]
			release, err := backup.Lock(cmd.Context(), path, func() { cmd.PrintErrf("waiting for another backup to %s\n", path) })
			if err != nil {
				return err
			}
			defer release()
			copied, err := backUp(cmd, &hub, path, rows)
			for try := 1; errors.Is(err, client.ErrBehind) && try < backupTries; try++ {
				copied, err = backUp(cmd, &hub, path, rows)
			}
			if err != nil {
				return err
			}
			if copied.Lost > 0 {
				cmd.PrintErrf("note: the copy lacks %d values that were damaged on the hub's disk; it has every call that the hub shows\n", copied.Lost)
			}
			if !copied.Fresh {
				cmd.PrintErrln("note: the hub is in touch with no leader, so one that was not asked or did not answer may hold more")
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s, with %s from the hub. `crest restore` reads it.\n", path, status.Bytes(copied.Fetched))
			return err
		},
	}
	cmd.Flags().BoolVar(&rows, "rows", false, "add the sorted rows of calls: a much larger backup, from which earlier calls are back sooner")
	hub.addTo(cmd)
	return cmd
}

// backUp chooses a hub, and copies its ledger to a path that the caller has locked.
func backUp(cmd *cobra.Command, hubs *hubFlags, path string, rows bool) (client.Copied, error) {
	wanted := backup.Request{Rows: rows}
	var earlier *backup.Archive
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		earlier, _ = backup.OpenFile(file) // If it is damaged, everything is fetched.
	}
	var was *ledger.Summary
	if earlier != nil {
		wanted.Has = earlier.Sound()
		if found, err := ledger.Survey(earlier.Copy()); err == nil {
			was, wanted.After = &found, found.Lineage
		}
	}
	hub, err := hubs.client(cmd.Context())
	if err != nil {
		return client.Copied{}, err
	}
	return hub.Backup(cmd.Context(), wanted, func(from io.Reader, passed ledger.Lineage) (found ledger.Summary, err error) {
		makeWay := func(path string, found ledger.Summary) error {
			if was != nil && found.Supersedes(*was, passed) {
				return nil
			}
			return keepAside(cmd, path)
		}
		if backup.IsFolder(path) {
			return backup.CompleteFolder(path, from, func(found ledger.Summary) error {
				return makeWay(filepath.Join(path, backup.ManifestFile), found)
			})
		}
		err = durable.Replace(path, func(w io.Writer) (err error) {
			if found, err = backup.Complete(w, from, earlier); err != nil {
				return err
			}
			return makeWay(path, found)
		})
		return found, err
	})
}

// keepAside moves an earlier backup out of the way of one that may lack any of it. A ledger is
// never pruned, so the earlier one may be the only copy of what the hubs have lost.
func keepAside(cmd *cobra.Command, path string) error {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil //nolint:nilerr // There is nothing to keep.
	}
	kept := path + ".before-" + time.Now().UTC().Format("20060102T150405.000")
	if err := os.Rename(path, kept); err != nil {
		return err
	}
	cmd.PrintErrf("note: %s may hold what the new copy lacks, so it is kept as %s\n", path, kept)
	return nil
}
