package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"crest/internal/lab/sim"
	"crest/internal/model/rules"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

func init() {
	o, sources := generate.Daily(), rules.Sources{Window: "6"}
	var scenario sim.Scenario
	var seeds, jobs int
	var limit time.Duration
	var startFromCase func() error
	cmd := &cobra.Command{
		Use:   "tail",
		Short: "Find the slowest rankings of many epochs, in virtual time",
		Long: `Generate a workload for each of several seeds, and run the real rounds on it as simulate does.
Every ranking is checked against the centralized computation, and every link against its budget.
A line for each epoch gives the delay until a ranking had every healthy cloudlet.`,
		Example: "  crest-bench tail --case night --district-k 10 --seed 100 --seeds 5 --duration 5h",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := startFromCase(); err != nil {
				return err
			}
			if min(seeds, jobs) < 1 {
				return errors.New("give --seeds and --jobs of at least 1")
			}
			signal.Reset() // A simulation has nothing to put away, and heeds no context.
			if limit > 0 {
				scenario.StopAt = time.Now().Add(limit)
			}
			all := tail{out: cmd.OutOrStdout()}
			var group errgroup.Group
			group.SetLimit(jobs)
			for range seeds {
				own := o
				group.Go(func() error { return all.run(own, sources, scenario) })
				o.Seed++
			}
			defer all.printSpread()
			return group.Wait()
		},
	}
	f := cmd.Flags()
	startFromCase = addWorkloadFlags(f, &o)
	f.IntVar(&seeds, "seeds", 1, "how many workloads to run, from --seed on")
	f.IntVar(&jobs, "jobs", 4, "how many of them run at once")
	f.DurationVar(&limit, "stop-after", 0, "end each run at its next epoch once this much real time has passed")
	f.IntVar(&sources.K, "k", 25, "length of a ranking")
	f.IntVar(&sources.DistrictK, "district-k", 0, "length of a ranking for each district")
	addLineFlags(f, &scenario)
	root.AddCommand(cmd)
}

// tail gathers the delays of runs that go on side by side.
type tail struct {
	mu  sync.Mutex
	out io.Writer
	// cold has each run's first epoch, which begins with no catalog.
	cold, warm []time.Duration
	epochs     int
}

func (t *tail) run(o generate.Options, sources rules.Sources, s sim.Scenario) error {
	w, err := generate.New(o)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "crest-tail")
	if err != nil {
		return err
	}
	s.Seed, sources.Epoch = o.Seed, o.Epoch
	if err := cmp.Or(w.WriteSetting(dir), loadSetting(&s, dir, sources), os.RemoveAll(dir)); err != nil {
		return err
	}
	s.Stream(func(yield func(workload.Line) bool) {
		for r := range w.Reports() {
			if !yield(r.Line) {
				return
			}
		}
	})
	result, err := sim.Run(s)
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range result.Published {
		if p.Revision == 1 && !p.EndsAt.After(o.Start.Add(o.Duration)) {
			t.epochs++
		}
	}
	for _, p := range result.Covering(&s) {
		nth := p.Epoch - s.Rules.Settings.EpochOf(o.Start) + 1
		if nth == 1 {
			t.cold = append(t.cold, p.Delay())
		} else {
			t.warm = append(t.warm, p.Delay())
		}
		fmt.Fprintf(t.out, "%6.2f s  seed=%d epoch=%d revision=%d rounds=%d learnt_s=%.1f ip_bytes=%d  %s\n", p.Delay().Seconds(), o.Seed, nth, p.Revision,
			p.Effort.Rounds, -result.Learnt[p.Epoch].Before.Seconds(), result.Traffic[p.Epoch].Packets/o.Cloudlets, p.Effort.Timeline())
	}
	return nil
}

func (t *tail) printSpread() {
	all := slices.Concat(t.cold, t.warm)
	fmt.Fprintf(t.out, "epochs=%d\nepochs_covered=%d\n", t.epochs, len(all))
	printSpread(t.out, "cold_delay", slices.Sorted(slices.Values(t.cold)))
	printSpread(t.out, "warm_delay", slices.Sorted(slices.Values(t.warm)))
	printSpread(t.out, "delay", slices.Sorted(slices.Values(all)))
}
