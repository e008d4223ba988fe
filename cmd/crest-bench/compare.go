package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/rival"
	"crest/internal/rules"
	"crest/internal/sim"
)

func init() {
	var sources rules.Sources
	var o rival.Options
	var loss float64
	cmd := &cobra.Command{
		Use:   "compare WORKLOAD_DIR",
		Short: "Measure crest beside textbook TPUT, sending all counts and shipping the text",
		Long: `Rank a workload by crest and by each alternative, check every ranking against the
centralized computation, and replay each method's messages over the same emulated
links in virtual time. Computing takes no time, and faults.json is not applied.`,
		Example: "  crest-bench compare daily\n  crest-bench compare daily --loss 0.05 --burst-time 300ms",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !(loss >= 0 && loss < 1) {
				return errors.New("--loss is a fraction below 1, such as 0.05")
			}
			var s sim.Scenario
			if err := loadScenario(&s, args[0], sources); err != nil {
				return err
			}
			if cmd.Flags().Changed("loss") {
				for i := range s.Fleet.Producers {
					s.Fleet.Producers[i].Loss = loss
				}
			}
			o.Rules, o.Fleet, o.Reports = s.Rules, s.Fleet, s.Reports
			comparison, err := rival.Compare(o)
			if err == nil {
				_, err = fmt.Fprint(cmd.OutOrStdout(), comparison)
			}
			return err
		},
	}
	f := cmd.Flags()
	f.DurationVar(&sources.Epoch, "epoch", 5*time.Minute, "length of an epoch")
	f.StringVar(&sources.Window, "window", "6", "epochs that a report counts for")
	f.IntVar(&sources.K, "k", 25, "length of a ranking")
	f.IntVar(&o.Warmup, "warmup", 6, "epochs that are checked but not measured")
	f.IntVar(&o.Replays, "replays", 600, "epochs that are timed, by going round the measured ones")
	f.Float64Var(&loss, "loss", 0, "fraction of packets lost each way, in place of the fleet's own")
	f.DurationVar(&o.Burst, "burst-time", 0, "mean length of a run of losses; 0 loses each packet independently")
	f.Uint64Var(&o.Seed, "seed", 1, "the seed of packet loss")
	root.AddCommand(cmd)
}
