package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"crest/internal/lab/history"
	"crest/internal/lab/whole"
)

type wholeFlags struct {
	choices       whole.Choices
	seed          uint64
	seeds, jobs   int
	twice, shrink bool
	keep          string

	// replay is the command line, less the flags that differ from seed to seed.
	replay    string
	simulator whole.Simulator
	cores     chan struct{}
	out       io.Writer
}

func init() {
	var w wholeFlags
	scenario := pflag.NewFlagSet("scenario", pflag.ContinueOnError)
	scenario.IntVar(&w.choices.Hubs, "hubs", 0, "number of hubs (default: 1 or 3, by the seed)")
	scenario.IntVar(&w.choices.Cloudlets, "cloudlets", 0, "number of cloudlets, two of them with mirrors (default: 4 or 5, by the seed)")
	scenario.DurationVar(&w.choices.Epoch, "epoch", whole.TrueEpoch, "length of an epoch")
	scenario.IntVar(&w.choices.Epochs, "epochs", whole.UsualEpochs, "for how many epochs faults begin")
	scenario.IntVar(&w.choices.Reports, "reports", whole.UsualReports, "reports in each epoch")
	scenario.IntVar(&w.choices.Stretch, "stretch", 1, "make faults, rulings and reading so many times rarer, for a run of days")
	scenario.StringSliceVar(&w.choices.Faults, "faults", nil, "the kinds of faults to draw from (default: all)")
	scenario.StringSliceVar(&w.choices.With, "with", nil, "some of "+strings.Join(whole.Features, ",")+", as in torture (default: by the seed; none with --faults)")
	scenario.BoolVar(&w.choices.Season, "operations", false, "go through drills and storms to a purge, with simpler clients")
	cmd := &cobra.Command{
		Use:   "whole",
		Short: "Torture the whole system in virtual time, so that a seed replays it",
		Long: `Run the real hubs, cloudlets and mirrors in one process and in virtual time, under the
torture's clients and faults, with power cuts and slow and full disks too. Judge every
promise with no slack. A failure prints the command that replays it, byte for byte.

It builds the simulator from the source in the current folder. docs/simulator.md has more.`,
		Example: `  crest-bench whole --seed 7 --keep kept
  crest-bench whole --seed 1000 --seeds 50 --faults power-cut,hub-power-cut`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			w.replay, w.out = "go run ./cmd/crest-bench whole", cmd.OutOrStdout()
			scenario.VisitAll(func(f *pflag.Flag) {
				if f.Changed {
					w.replay += fmt.Sprintf(" --%s=%s", f.Name, strings.Trim(f.Value.String(), "[]"))
				}
			})
			return w.run(cmd.Context(), cmd.ErrOrStderr())
		},
	}
	f := cmd.Flags()
	f.AddFlagSet(scenario)
	f.Uint64Var(&w.seed, "seed", 1, "the first seed")
	f.IntVar(&w.seeds, "seeds", 1, "how many seeds to run")
	f.IntSliceVar(&w.choices.Only, "only", nil, "inflict only the faults of these numbers; 0 for none")
	f.IntVar(&w.jobs, "jobs", runtime.NumCPU(), "how many seeds run at once")
	f.BoolVar(&w.twice, "twice", false, "run each seed twice, and fail unless the two runs are the same")
	f.BoolVar(&w.shrink, "shrink", true, "look for the fewest faults with which the first seed that fails still does")
	f.StringVar(&w.keep, "keep", "", "a folder that gets the seed's record, logs and files; of several seeds, those that break a promise")
	root.AddCommand(cmd)
}

func (w *wholeFlags) run(ctx context.Context, progress io.Writer) error {
	if err := w.choices.Check(); err != nil {
		return err
	}
	if w.seeds < 1 || w.jobs < 1 {
		return errors.New("--seeds and --jobs must be at least 1")
	}
	dir, err := os.MkdirTemp("", "crest-whole-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if w.simulator, err = whole.Build(ctx, dir); err != nil {
		return err
	}
	if w.cores = make(chan struct{}, w.jobs); w.seeds > 1 {
		progress = nil
	}
	began, outcomes := time.Now(), w.playSeeds(ctx, progress)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	err = w.sumUp(outcomes, time.Since(began))
	if i := slices.IndexFunc(outcomes, whole.Outcome.Failed); i >= 0 && w.shrink && w.choices.Only == nil {
		w.shrinkFaults(ctx, w.seed+uint64(i), outcomes[i])
	}
	return err
}

func (w *wholeFlags) playSeeds(ctx context.Context, progress io.Writer) []whole.Outcome {
	outcomes := make([]whole.Outcome, w.seeds)
	var printing sync.Mutex
	var runs sync.WaitGroup
	for i := range outcomes {
		w.cores <- struct{}{}
		runs.Go(func() {
			defer func() { <-w.cores }()
			seed := w.seed + uint64(i)
			outcomes[i] = w.play(ctx, seed, progress)
			printing.Lock()
			defer printing.Unlock()
			if ctx.Err() == nil {
				w.print(seed, outcomes[i])
			}
		})
	}
	runs.Wait()
	return outcomes
}

func (w *wholeFlags) play(ctx context.Context, seed uint64, progress io.Writer) whole.Outcome {
	s := w.choices.Draw(seed)
	if w.keep != "" {
		s.Keep = filepath.Join(w.keep, fmt.Sprint("seed-", seed))
	}
	o := w.simulator.Run(ctx, s, progress)
	if w.keep != "" && w.seeds > 1 && !o.Failed() {
		_ = os.RemoveAll(s.Keep) // It only takes room.
	}
	if s.Keep = ""; w.twice {
		if again := w.simulator.Run(ctx, s, nil); again.Digest != o.Digest {
			o.Failure = cmp.Or(o.Failure, again.Failure, "a second run had the digest "+again.Digest)
		}
	}
	return o
}

func (w *wholeFlags) print(seed uint64, o whole.Outcome) {
	if w.seeds == 1 {
		fmt.Fprint(w.out, o.Summary)
	}
	fmt.Fprintf(w.out, "seed %d: %d faults in %v, for %.1f CPU-s; digest %s\n", seed, len(o.Faults), o.Lasted.Round(time.Second), o.CPU.Seconds(), o.Digest)
	if o.Failure != "" {
		fmt.Fprintln(w.out, "  FAILED:", o.Failure)
	}
	said := map[history.Promise]bool{}
	for _, v := range o.Violations {
		if !said[v.Promise] {
			fmt.Fprintf(w.out, "  BROKEN %s: %s\n", v.Promise, v.Detail)
		}
		said[v.Promise] = true
	}
	if o.Failed() {
		fmt.Fprintln(w.out, "  replay:", w.command(seed, w.choices.Only))
	}
}

func (w *wholeFlags) command(seed uint64, only []int) string {
	if only == nil {
		return fmt.Sprintf("%s --seed=%d", w.replay, seed)
	}
	var numbers []string
	for _, n := range only {
		numbers = append(numbers, strconv.Itoa(n))
	}
	return fmt.Sprintf("%s --seed=%d --only=%s", w.replay, seed, cmp.Or(strings.Join(numbers, ","), "0"))
}

func (w *wholeFlags) sumUp(outcomes []whole.Outcome, took time.Duration) error {
	var failed []uint64
	var lasted time.Duration
	judged := map[history.Promise]int{}
	for i, o := range outcomes {
		if lasted += o.Lasted; o.Failed() {
			failed = append(failed, w.seed+uint64(i))
		}
		for promise, cases := range o.Judged {
			judged[promise] += cases
		}
	}
	if w.seeds > 1 {
		fmt.Fprintf(w.out, "%d seeds, %v of virtual time in %v; cases judged, by promise: %v\n", w.seeds, lasted.Round(time.Minute), took.Round(time.Second), judged)
	}
	if len(failed) > 0 {
		return fmt.Errorf("%d of %d seeds failed: %v", len(failed), w.seeds, failed)
	}
	// One seed has too few faults to try every promise, but this many have enough.
	const manySeeds = 50
	maps.DeleteFunc(judged, func(_ history.Promise, cases int) bool { return cases > 0 })
	if w.seeds >= manySeeds && w.choices.Faults == nil && len(judged) > 0 {
		return fmt.Errorf("nothing in these seeds could have broken %v", slices.Sorted(maps.Keys(judged)))
	}
	return nil
}

func (w *wholeFlags) shrinkFaults(ctx context.Context, seed uint64, failure whole.Outcome) {
	kinds := map[int]string{}
	for _, f := range failure.Faults {
		if f.Number > 0 {
			kinds[f.Number] = fmt.Sprint(f.Kind, " at ", strings.Join(f.Nodes, ","))
		}
	}
	if len(kinds) == 0 {
		return
	}
	fmt.Fprintf(w.out, "shrinking the %d faults of seed %d\n", len(kinds), seed)
	fewest := whole.Shrink(slices.Sorted(maps.Keys(kinds)), func(faults []int) bool {
		w.cores <- struct{}{}
		defer func() { <-w.cores }()
		s := w.choices.Draw(seed)
		s.Cluster.Only = faults
		return w.simulator.Run(ctx, s, nil).FailsLike(failure) && ctx.Err() == nil
	})
	for _, n := range fewest {
		fmt.Fprintf(w.out, "  fault %d: %s\n", n, kinds[n])
	}
	fmt.Fprintln(w.out, "  replay:", w.command(seed, fewest))
}
