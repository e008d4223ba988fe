package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/model/config"
	"crest/internal/model/fleet"
	"crest/internal/model/rules"
	"crest/internal/ops/cluster"
)

func init() {
	var plan cluster.Plan
	var fleetFile string
	var certificate config.TLS
	cmd := &cobra.Command{
		Use:   "init --dir D --fleet fleet.json [--hub-hosts A,B,C]",
		Short: "Write the keys and settings of a cluster",
		Long: `Write keys, settings and D/cluster.json for the hubs and every cloudlet of the
fleet, on free loopback ports. With --hub-hosts, write one file for each node
to run on a machine of its own instead. It starts nothing and overwrites nothing.`,
		Example: `  crest init --dir marisol --fleet fleet.json --places places.csv && crest up --dir marisol
  crest init --dir marisol --fleet fleet.json --hub-hosts hub0.example.org,hub1.example.org,10.0.0.7`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := checkDistrictK(cmd); err != nil {
				return err
			}
			if plan.Sources.Fleet, err = fleet.Read(fleetFile); err != nil {
				return err
			}
			if ignored := plan.Sources.Fleet.Ignored; len(ignored) > 0 {
				cmd.PrintErrf("note: the fields %q of %s are ignored; crest reads id, name, lat, lon, kbps, budget_bytes, daily_bytes and uplink\n", ignored, fleetFile)
			}
			for _, id := range plan.Sources.Fleet.TightTerminals() {
				cmd.PrintErrf("note: the budget of the uplink %s leaves its cloudlets under %d bytes each, so they will often be missing for \"budget\"\n", id, fleet.MinBudgetBytes)
			}
			if plan.Program, err = os.Executable(); err != nil {
				return err
			}
			if certificate.Cert != "" {
				plan.TLS = &certificate
			}
			c, err := cluster.Init(plan)
			if err != nil {
				return err
			}
			describeInit(cmd.OutOrStdout(), c, plan)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&plan.Dir, "dir", "", "the folder to write the cluster to")
	flags.StringVar(&fleetFile, "fleet", "", "the file that lists the cloudlets: JSON, CSV or xlsx")
	flags.IntVar(&plan.Hubs, "hubs", 1, "the number of hubs: 1, 3 or 5")
	flags.StringVar(&plan.Sources.PlacesFile, "places", "", "a gazetteer, as CSV with name,aliases,lat,lon")
	flags.StringVar(&plan.Sources.RulesFile, "rules", "", "a rules.yaml to use in place of the built-in one")
	flags.DurationVar(&plan.Sources.Epoch, "epoch", 5*time.Minute, "the time between rankings, 1s or more")
	flags.StringVar(&plan.Sources.Window, "window", "6", `how many epochs a report counts for, or "all"`)
	flags.StringVar(&plan.Sources.DistrictsFile, "districts", "", "districts, as GeoJSON: each gets a ranking of its own")
	flags.IntVar(&plan.Sources.DistrictK, "district-k", rules.DefaultDistrictK, "the number of events in a district's ranking")
	flags.IntVar(&plan.Sources.K, "k", 25, "the number of events in a ranking")
	flags.StringSliceVar(&plan.HubHosts, "hub-hosts", nil, "each hub's HOST or HOST:PORT as the others reach it (default port 8443, and the next between hubs)")
	flags.StringVar(&plan.Form, "form", "", "with --hub-hosts, the address at which cloudlets take reports (default "+cluster.DefaultForm+")")
	flags.StringVar(&plan.Witness, "witness", "", "with --hub-hosts, a folder on a second disk of each hub's machine, such as /var/lib/crest-witness")
	flags.BoolVar(&plan.Drill, "drill", false, "mark all that the cluster publishes as an exercise")
	flags.StringVar(&certificate.Cert, "tls-cert", "", "with --hub-hosts, the path of your own certificate on the hubs' machines")
	flags.StringVar(&certificate.Key, "tls-key", "", "the path of its key there")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	cmd.MarkFlagsMutuallyExclusive("hubs", "hub-hosts")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cobra.CheckErr(cmd.MarkFlagRequired("fleet"))
	root.AddCommand(cmd)
}

func describeInit(out io.Writer, c *cluster.Cluster, plan cluster.Plan) {
	count := func(nodes []cluster.Node, noun string) string {
		if len(nodes) == 1 {
			return "a " + noun
		}
		return fmt.Sprintf("%d %ss", len(nodes), noun)
	}
	fmt.Fprintf(out, "Wrote %s and %s. ", count(c.Hubs, "hub"), count(c.Cloudlets, "cloudlet"))
	if !c.Remote {
		fmt.Fprintf(out, "Start them with: crest up --dir %s\n", plan.Dir)
		return
	}
	fmt.Fprintln(out, "Copy each node's file to its machine, and run it there:")
	for _, hub := range c.Hubs {
		fmt.Fprintf(out, "  %s to %s: crest hub --config %s.json\n", hub.Config, hub.Link, hub.ID)
	}
	fmt.Fprintf(out, "  %s to each cloudlet: crest cloudlet --config ID.json\n", filepath.Join(filepath.Dir(c.Cloudlets[0].Config), "ID.json"))
	if plan.TLS == nil {
		fmt.Fprintf(out, "Browsers and curl must trust %s.\n", c.Authority())
	}
	fmt.Fprintf(out, "Keep %s private: it holds every key, and an admin's token.\n", plan.Dir)
}
