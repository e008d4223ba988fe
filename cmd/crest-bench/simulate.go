package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"crest/internal/lab/sim"
	"crest/internal/model/fleet"
	"crest/internal/model/rules"
	"crest/internal/workload"
)

func init() {
	var sources rules.Sources
	var scenario sim.Scenario
	var loss, struck float64
	var asks, atOnce int
	var askAt []time.Duration
	var failAt time.Duration
	cmd := &cobra.Command{
		Use:   "simulate WORKLOAD_DIR",
		Short: "Run the rounds on a workload in virtual time, and show what each ranking cost",
		Long: `Run the real rounds on a workload in virtual time, check every ranking against the
centralized computation, and print each one's rounds and payload bytes for a mean
cloudlet. Links are modelled, and computing takes no virtual time; the hub's real time
is shown beside each ranking.`,
		Example: "  crest-bench simulate daily --mishap 0.01 --hub-crashes 1",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			signal.Reset() // A simulation has nothing to put away, and heeds no context.
			if err := loadScenario(&scenario, args[0], sources); err != nil {
				return err
			}
			if min(loss, struck) < 0 || max(loss, struck) >= 1 || len(scenario.Reports) == 0 {
				return errors.New("give a workload with reports, and --loss and --struck from 0 to below 1")
			}
			for i := range scenario.Fleet.Producers {
				scenario.Fleet.Producers[i].Loss = cmp.Or(loss, scenario.Fleet.Producers[i].Loss)
			}
			scenario.StrikeAtCuts(struck)
			scenario.AskAtRandom(asks)
			for _, after := range askAt {
				scenario.AskAtOnce(atOnce, scenario.Reports[0].Received.Add(after))
			}
			if cmd.Flags().Changed("fail-at") {
				scenario.FailOverAtCuts(failAt)
			}
			result, err := sim.Run(scenario)
			if err != nil {
				return err
			}
			printCosts(cmd.OutOrStdout(), result, len(scenario.Fleet.Producers))
			printAnswers(cmd.OutOrStdout(), result.Answers)
			printDelays(cmd.OutOrStdout(), result, &scenario)
			shared, err := result.SharedWithCold()
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "shared_with_cold=%d\n", shared)
			}
			return err
		},
	}
	f := cmd.Flags()
	f.DurationVar(&sources.Epoch, "epoch", 5*time.Minute, "length of an epoch")
	f.StringVar(&sources.Window, "window", "6", `epochs that a report counts for, or "all"`)
	f.IntVar(&sources.K, "k", 25, "length of a ranking")
	f.IntVar(&sources.DistrictK, "district-k", 0, "length of a ranking for each district of the workload")
	f.StringVar(&sources.RulesFile, "rules", "", "a rules file, in place of the built-in one")
	f.Uint64Var(&scenario.Seed, "seed", 1, "the seed of losses and faults")
	f.Float64Var(&scenario.Mishap, "mishap", 0, "the chance that a message meets with a broken or stalled link, or a crash")
	f.IntVar(&scenario.HubCrashes, "hub-crashes", 0, "how often the hub crashes")
	f.Float64Var(&loss, "loss", 0, "the fraction of packets lost each way, in place of the fleet's")
	f.Float64Var(&struck, "struck", 0, "the share of the fleet that is cut off, killed or slowed around every cut")
	f.Float64Var(&scenario.Burst, "burst", 1, "above 1, losses come in fades as long as so many full packets")
	f.DurationVar(&failAt, "fail-at", 0, "kill the leading hub this long after the end of every second epoch")
	f.BoolVar(&scenario.AllBusy, "all-busy", false, "have no cloudlet send its votes")
	f.BoolVar(&scenario.WholeCatalog, "whole-catalog", false, "send no busy cloudlet only the part of the catalog that it needs")
	f.Float64Var(&scenario.Parting, "parting", 0, "as --switching, for the choice between the whole catalog and a part")
	f.Float64Var(&scenario.Switching, "switching", 0, "the chance, in each epoch, that a cloudlet is made quiet or busy against what its bytes say")
	addLineFlags(f, &scenario)
	f.IntVar(&asks, "asks", 0, "how many rankings on demand to ask for, at random moments")
	f.DurationSliceVar(&askAt, "crowd-at", nil, "how long after the first report many commanders ask at once")
	f.IntVar(&atOnce, "crowd", 64, "how many they are")
	root.AddCommand(cmd)
}

func addLineFlags(f *pflag.FlagSet, s *sim.Scenario) {
	f.BoolVar(&s.Undeclared, "undeclared", false, "do not tell the nodes of the shared lines")
	f.Float64Var(&s.Rain, "rain", 0, "the part of its rate that each shared line keeps in two epochs of every four")
}

// loadSetting reads all of a workload but its reports.
func loadSetting(s *sim.Scenario, dir string, sources rules.Sources) (err error) {
	if s.Fleet, err = fleet.Read(filepath.Join(dir, workload.FleetFile)); err != nil {
		return err
	}
	sources.Fleet, sources.PlacesFile = s.Declared(), filepath.Join(dir, workload.PlacesFile)
	if _, err := os.Stat(sources.PlacesFile); errors.Is(err, fs.ErrNotExist) {
		sources.PlacesFile = ""
	}
	if sources.DistrictK != 0 {
		sources.DistrictsFile = filepath.Join(dir, workload.DistrictsFile)
	}
	if s.Rules, err = sources.Assemble(); err != nil {
		return err
	}
	s.Faults, err = workload.ReadFaults(filepath.Join(dir, workload.FaultsFile))
	return err
}

func loadScenario(s *sim.Scenario, dir string, sources rules.Sources) error {
	if err := loadSetting(s, dir, sources); err != nil {
		return err
	}
	reports, err := os.Open(filepath.Join(dir, workload.ReportsFile))
	if err != nil {
		return err
	}
	defer reports.Close()
	return workload.ReadLines(reports, func(line workload.Line) error {
		s.Reports = append(s.Reports, line)
		return nil
	})
}

func printCosts(out io.Writer, result *sim.Result, cloudlets int) {
	fmt.Fprintln(out, "   epoch rev missing delay_s rounds restarts  pulled quiet votes results evidence  sums catalog requests    ip busiest_up unresolved hub_ms last_ms learnt_s untaught waits")
	for i, p := range result.Published {
		t := result.Traffic[p.Epoch]
		if t == nil || len(t.Up) == 0 {
			t = &sim.Traffic{Up: map[string]int{"": 0}}
		}
		fmt.Fprintf(out, "%8d %3d %7d %7.2f %6d %8d %7d %5d %5d %7d %8d %5d %7d %8d %5d %10d %10d %6d %7d %8.2f %8d %s\n",
			p.Epoch, p.Revision, len(p.Missing), p.PublishedAt.Sub(p.EndsAt).Seconds(), p.Effort.Rounds, p.Effort.Restarts, p.Effort.Pulled,
			p.Quiet, t.Votes/cloudlets, t.Results/cloudlets, t.Evidence/cloudlets, t.Sums/cloudlets, t.Catalog/cloudlets, t.Requests/cloudlets, t.Packets/cloudlets,
			slices.Max(slices.Collect(maps.Values(t.Up))), len(p.Unresolved),
			result.Computing[i].All.Milliseconds(), result.Computing[i].Last.Milliseconds(),
			-result.Learnt[p.Epoch].Before.Seconds(), result.Learnt[p.Epoch].Missing, p.Effort.Timeline())
	}
}

func printAnswers(out io.Writer, answers []sim.Answer) {
	for _, a := range answers {
		fmt.Fprintf(out, "on demand: %.2f s, ready %.0f s after epoch %d, %d events, %d missing, %d unresolved: %v\n",
			a.Took.Seconds(), a.PublishedAt.Sub(a.EndsAt).Seconds(), a.Epoch, len(a.Events), len(a.Missing), len(a.Unresolved), a.Query)
	}
}

func printDelays(out io.Writer, result *sim.Result, s *sim.Scenario) {
	delays, leftOut := result.Delays(s)
	fmt.Fprintf(out, "epochs_covered=%d\nepochs_with_healthy_left_out=%d\n", len(delays), leftOut)
	printSpread(out, "delay", delays)
	if s.Fleet.SharesLines() {
		fmt.Fprintf(out, "overflow_bytes=%d\n", result.Overflowed)
	}
}

func printSpread(out io.Writer, name string, delays []time.Duration) {
	if n := len(delays); n > 0 {
		fmt.Fprintf(out, "%[1]s_median_s=%.2[2]f\n%[1]s_p99_s=%.2[3]f\n%[1]s_worst_s=%.2[4]f\n", name, delays[n/2].Seconds(), delays[n*99/100].Seconds(), delays[n-1].Seconds())
	}
}
