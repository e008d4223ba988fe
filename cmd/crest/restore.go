package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/hub"
	"crest/internal/model/config"
	"crest/internal/ops/check"
	"crest/internal/ops/cluster"
)

func init() {
	var dir, settings, backup string
	var empty bool
	cmd := &cobra.Command{
		Use:   "restore (FILE | --empty) (--dir D | --config FILE)",
		Short: "Start stopped hubs again from a backup",
		Long: `Make stopped hubs start from a backup. What they held is moved aside. They then
reuse no epoch, event ID or announcement number from after the backup, and
the next ranking announces the restore. --empty accepts the loss of everything.

Restore every hub of a cluster, or none. One hub that lost its disk needs no
backup: start it, and it catches up with the others.`,
		Example: "  crest restore marisol.backup --dir marisol\n  crest restore marisol.backup --config h0.json   # on each hub's machine",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if empty == (len(args) == 1) {
				return errors.New("give the file that `crest backup` wrote, or --empty if there is none")
			} else if !empty {
				backup = args[0]
			}
			hubs, err := hubSettings(dir, settings)
			if err != nil {
				return err
			}
			setAside, err := hub.Restore(hubs, backup, time.Now())
			for i, path := range setAside {
				fmt.Fprintf(cmd.OutOrStdout(), "Restored %s. What it held is in %s.\n", hubs[i].ID, path)
			}
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), "Start the hubs once all are restored, and make any later rulings again.\n"+
					"Revoked tokens stay revoked. If that leaves no admin, `crest reissue` makes a new token.")
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "folder of a cluster on this machine, all of whose hubs are restored")
	cmd.Flags().StringVar(&settings, "config", "", "the settings file of one hub")
	cmd.Flags().BoolVar(&empty, "empty", false, "start from nothing")
	cmd.MarkFlagsOneRequired("dir", "config")
	cmd.MarkFlagsMutuallyExclusive("dir", "config")
	root.AddCommand(cmd)
}

// hubSettings reads one hub's settings file, or else those of the cluster in dir.
func hubSettings(dir, path string) (hubs []*config.Hub, _ error) {
	nodes := []cluster.Node{{Config: path}}
	if dir != "" {
		c, err := cluster.Load(dir)
		if err == nil {
			err = c.RequireLocal()
		}
		if err != nil {
			return nil, err
		}
		nodes = c.Hubs
	}
	for _, node := range nodes {
		file, err := check.Start(node.Config, config.HubKind)
		if err != nil {
			return nil, err
		}
		cfg, err := file.Hub()
		if err != nil {
			return nil, err
		}
		hubs = append(hubs, cfg)
	}
	return hubs, nil
}
