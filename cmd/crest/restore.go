package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/hub/backup"
	"crest/internal/hub/recovery"
	"crest/internal/model/config"
	"crest/internal/ops/check"
	"crest/internal/ops/cluster"
)

func init() {
	var dir, settings string
	var empty bool
	cmd := &cobra.Command{
		Use:   "restore (FILE | FOLDER | --empty) (--dir D | --config FILE)",
		Short: "Start stopped hubs again from a backup",
		Long: `Make stopped hubs start from a backup. What they held is moved aside. They then
reuse no epoch, event ID or announcement number from after the backup, and
the next ranking announces the restore. --empty accepts the loss of everything.

Restore every hub of a cluster, or none. One hub that lost its disk needs no
backup: start it, and it catches up with the others.`,
		Example: "  crest restore marisol.backup --dir marisol\n  sudo crest restore marisol.backup --config " + installedHub + "   # on each hub's machine",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if empty == (len(args) == 1) {
				return errors.New("give the file that `crest backup` wrote, or --empty if there is none")
			}
			if empty {
				return restore(cmd.OutOrStdout(), nil, dir, settings)
			}
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			archive, err := backup.OpenFile(file)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			if os.Geteuid() == 0 { // It goes on as the hub's user, who may not read a private folder.
				defer archive.Hold()()
			}
			return restore(cmd.OutOrStdout(), archive, dir, settings)
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "folder of a cluster on this machine, all of whose hubs are restored")
	cmd.Flags().StringVar(&settings, "config", "", "the settings file of one hub")
	cmd.Flags().BoolVar(&empty, "empty", false, "start from nothing")
	cmd.MarkFlagsOneRequired("dir", "config")
	cmd.MarkFlagsMutuallyExclusive("dir", "config")
	root.AddCommand(cmd)
}

func restore(out io.Writer, archive *backup.Archive, dir, settings string) error {
	paths, err := hubFiles(dir, settings)
	if err != nil {
		return err
	}
	first, err := readHub(config.Open(paths[0]))
	if err != nil {
		return err
	}
	neverRan := settings != "" && isAbsent(first.Witness) && isAbsent(first.Dir)
	if neverRan {
		if err := requireNoOtherCopy(settings, first, installedHub); err != nil {
			return err
		}
	}
	if err := becomeOwnerOf(first.Witness, first.Dir, paths[0]); err != nil {
		return err
	}
	hubs := make([]*config.Hub, len(paths))
	for i, path := range paths {
		if hubs[i], err = readHub(check.Start(path, config.HubKind)); err != nil {
			return err
		}
	}
	setAside, err := recovery.Restore(hubs, archive, time.Now())
	for i, path := range setAside {
		if path == "" {
			fmt.Fprintf(out, "Restored %s into %s, which was empty. This takes effect only if the hub is started with %s.\n", hubs[i].ID, hubs[i].Dir, paths[i])
		} else {
			fmt.Fprintf(out, "Restored %s. What it held is in %s.\n", hubs[i].ID, path)
		}
	}
	if err == nil {
		fmt.Fprintln(out, "Start the hubs once all are restored, and make any later rulings again.\n"+
			"Revoked tokens stay revoked. If that leaves no admin, `crest reissue` makes a new token.")
		if settings != "" && len(first.Hubs) > 1 {
			fmt.Fprintf(out, "This hub waits for all the others. If they are gone for good, run `crest hubs recover --config %s` before you start it.\n", settings)
		}
	}
	return err
}

// hubFiles returns one hub's settings file, or else those of the cluster in dir.
func hubFiles(dir, path string) (paths []string, _ error) {
	if dir == "" {
		return []string{path}, nil
	}
	c, err := cluster.Load(dir)
	if err != nil {
		return nil, err
	}
	for _, node := range c.Hubs {
		paths = append(paths, node.Config)
	}
	return paths, c.RequireLocal()
}

func readHub(file *config.File, err error) (*config.Hub, error) {
	if err != nil {
		return nil, err
	}
	return file.Hub()
}
