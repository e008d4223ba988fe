package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/cluster"
	"crest/internal/fleet"
)

func init() {
	var plan cluster.Plan
	var fleetFile string
	cmd := &cobra.Command{
		Use:   "init --dir D --fleet fleet.json",
		Short: "Write the keys and settings of a cluster on this machine",
		Long: `Write keys, settings and D/cluster.json for the hubs and every cloudlet of the
fleet, on free loopback ports. It starts nothing and overwrites nothing.`,
		Example: "  crest init --dir marisol --fleet fleet.json --places places.csv\n  crest up --dir marisol",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if plan.Sources.Fleet, err = fleet.Read(fleetFile); err != nil {
				return err
			}
			if plan.Program, err = os.Executable(); err != nil {
				return err
			}
			c, err := cluster.Init(plan)
			if err != nil {
				return err
			}
			hubs := "a hub"
			if len(c.Hubs) > 1 {
				hubs = fmt.Sprintf("%d hubs", len(c.Hubs))
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s and %d cloudlets. Start them with: crest up --dir %s\n", hubs, len(c.Cloudlets), plan.Dir)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&plan.Dir, "dir", "", "the folder to write the cluster to")
	flags.StringVar(&fleetFile, "fleet", "", "the JSON file that lists the cloudlets")
	flags.IntVar(&plan.Hubs, "hubs", 1, "the number of hubs: 1, 3 or 5")
	flags.StringVar(&plan.Sources.PlacesFile, "places", "", "a gazetteer, as CSV with name,aliases,lat,lon")
	flags.StringVar(&plan.Sources.RulesFile, "rules", "", "a rules.yaml to use in place of the built-in one")
	flags.DurationVar(&plan.Sources.Epoch, "epoch", 5*time.Minute, "the time between rankings, 1s or more")
	flags.StringVar(&plan.Sources.Window, "window", "6", `how many epochs a report counts for, or "all"`)
	flags.IntVar(&plan.Sources.K, "k", 25, "the number of events in a ranking")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cobra.CheckErr(cmd.MarkFlagRequired("fleet"))
	root.AddCommand(cmd)
}
