package main

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/lab/rival"
	"crest/internal/lab/sim"
	"crest/internal/model/rules"
)

func init() {
	var sources rules.Sources
	var o rival.Options
	var losses []float64
	var bursts []time.Duration
	var delaysFile string
	cmd := &cobra.Command{
		Use:   "compare WORKLOAD_DIR",
		Short: "Measure crest beside textbook TPUT, sending all counts and shipping the text",
		Long: `Rank a workload by crest and by each alternative, check every ranking against the
centralized computation, and replay each method's messages over the same emulated
links in virtual time. Computing takes no time, and faults.json is not applied.`,
		Example: "  crest-bench compare daily\n  crest-bench compare daily --loss 0.02,0.05,0.1 --burst-time 0s,300ms",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var s sim.Scenario
			if err := loadScenario(&s, args[0], sources); err != nil {
				return err
			}
			o.Rules, o.Fleet, o.Reports, o.Conditions = s.Rules, s.Fleet, s.Reports, conditions(losses, bursts)
			comparisons, err := rival.Compare(o)
			if err != nil {
				return err
			}
			for _, c := range comparisons {
				fmt.Fprintln(cmd.OutOrStdout(), c)
			}
			if delaysFile == "" {
				return nil
			}
			var delays bytes.Buffer
			if err := csv.NewWriter(&delays).WriteAll(rival.Percentiles(comparisons)); err != nil {
				return err
			}
			return os.WriteFile(delaysFile, delays.Bytes(), 0o644)
		},
	}
	f := cmd.Flags()
	f.DurationVar(&sources.Epoch, "epoch", 5*time.Minute, "length of an epoch")
	f.StringVar(&sources.Window, "window", "6", "epochs that a report counts for")
	f.IntVar(&sources.K, "k", 25, "length of a ranking")
	f.IntVar(&sources.DistrictK, "district-k", 0, "length of a ranking for each district of the workload")
	f.IntVar(&o.Warmup, "warmup", 6, "epochs that are checked but not measured")
	f.IntVar(&o.Replays, "replays", 600, "epochs that are timed for each rival, by going round the measured ones")
	f.IntVar(&o.Runs, "runs", 4, "how often crest goes through the workload, with new losses")
	f.Float64SliceVar(&losses, "loss", nil, "fractions of packets lost each way, in place of the fleet's own")
	f.DurationSliceVar(&bursts, "burst-time", []time.Duration{0}, "mean lengths of a run of losses; 0s loses each packet independently")
	f.StringVar(&delaysFile, "delays", "", "write every percentile of the delays to this CSV `file`")
	f.Uint64Var(&o.Seed, "seed", 1, "the seed of packet loss")
	root.AddCommand(cmd)
}

// conditions pairs each length of burst with each loss, or with the fleet's own.
func conditions(losses []float64, bursts []time.Duration) (all []rival.Condition) {
	for _, burst := range bursts {
		if len(losses) == 0 {
			all = append(all, rival.Condition{Burst: burst})
		}
		for _, loss := range losses {
			all = append(all, rival.Condition{Loss: &loss, Burst: burst})
		}
	}
	return all
}
