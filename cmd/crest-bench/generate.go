package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"crest/internal/workload/generate"
	"crest/internal/workload/hostile"
	"crest/internal/workload/stranger"
)

func init() {
	o := generate.Daily()
	var with map[string]int
	var startFromCase func() error
	cmd := &cobra.Command{
		Use:   "generate DIR",
		Short: "Write a seeded workload folder with ground truth",
		Example: `  crest-bench generate daily
  crest-bench generate peak --case state
  crest-bench generate lull --case region --phase lull --duration 3h
  crest-bench generate small --cloudlets 5 --reports-per-hour 2000 --world highlands --shape split
  crest-bench generate city --world hostile --shape city
  crest-bench generate mixed --shape surge --reports-per-hour 1400000 --with city=400000,wide=200000`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := startFromCase(); err != nil {
				return err
			}
			if err := writeWorkload(args[0], o); err != nil {
				return err
			}
			return addShapes(args[0], o, with)
		},
	}
	startFromCase = addWorkloadFlags(cmd.Flags(), &o)
	cmd.Flags().StringToIntVar(&with, "with", nil, "hostile shapes to mix in, each with its reports an hour")
	root.AddCommand(cmd)
}

// addWorkloadFlags returns what completes o once the flags have been parsed.
func addWorkloadFlags(flags *pflag.FlagSet, o *generate.Options) func() error {
	named := flags.String("case", "daily", "what the other flags start from: daily, state, the state's night, or region")
	flags.StringVar(&o.Phase, "phase", "", "of the region case: an hour of its peak (the default) or of a lull, or a whole day")
	flags.Uint64Var(&o.Seed, "seed", o.Seed, "the same seed and flags give the same files")
	flags.StringVar(&o.World, "world", o.World, "words, geography and noise: gulf, highlands, hostile, or a stranger's: "+strings.Join(stranger.Styles(), ", "))
	flags.StringVar(&o.Shape, "shape", o.Shape, "the events' scores: ordinary, flat, split or surge; in the hostile world: "+strings.Join(hostile.Shapes(), ", "))
	flags.IntVar(&o.Cloudlets, "cloudlets", o.Cloudlets, "number of cloudlets")
	flags.IntVar(&o.ReportsPerHour, "reports-per-hour", o.ReportsPerHour, "reports an hour, over all cloudlets")
	flags.DurationVar(&o.Duration, "duration", o.Duration, "length of the workload")
	flags.TimeVar(&o.Start, "start", o.Start, []string{time.RFC3339}, "when the workload begins (RFC 3339)")
	flags.DurationVar(&o.Epoch, "epoch", o.Epoch, "the epoch it will be ranked with, which paces events, surges and faults")
	flags.DurationVar(&o.RoundTrip, "rtt", o.RoundTrip, "round trip of every link")
	flags.Float64Var(&o.Loss, "loss", o.Loss, "fraction of packets lost, each way")
	flags.Float64Var(&o.Faulty, "faulty", o.Faulty, "fraction of cloudlets that are cut, slowed, killed or paused")
	flags.IntVar(&o.Districts, "districts", 0, "number of districts, whose loads differ a hundredfold")
	flags.Float64Var(&o.Meshed, "meshed", 0, "fraction of cloudlets in meshes of up to 20 behind one terminal")
	flags.Float64Var(&o.Slow, "slow", 0, "fraction of cloudlets on links of 22 kbps that stall")
	flags.Float64Var(&o.Fitful, "fitful", 0, "fraction of cloudlets whose link is up for 30 s in ten minutes")
	flags.Float64Var(&o.HubLine.InKbps, "hub-in-kbps", 0, "rate of each hub's line, inward")
	flags.Float64Var(&o.HubLine.OutKbps, "hub-out-kbps", 0, "rate of each hub's line, outward")
	flags.IntVar(&o.HubLine.QueueBytes, "hub-queue-bytes", 0, "what may wait for each hub's line (default: 262144 in the state and the region)")
	flags.Float64Var(&o.Relatives, "relatives", 0, "fraction of an event's reporters whose pin is 15 to 150 km away")
	flags.Float64Var(&o.WildFixes, "wild-fixes", 0, "fraction of pins with an accuracy of 20 to 120 km")
	flags.Float64Var(&o.Chatter, "chatter", 0, "fraction of reports that are chatter, beside the usual share of the rest")
	flags.Float64Var(&o.Dark, "dark", 0, "fraction of cloudlets that go dark by whole districts, for 1 to 72 hours or for ever")
	flags.Float64Var(&o.Pleas, "pleas", 0, "fraction of the region case's reports that are pleas for life")
	return func() error { return startFrom(*named, o, flags) }
}

// startFrom makes o the named case, but for the flags that were given.
func startFrom(name string, o *generate.Options, flags *pflag.FlagSet) (err error) {
	named, ok := map[string]generate.Options{
		"daily": generate.Daily(), "state": generate.State(), "night": generate.Night(), "region": generate.Region(cmp.Or(o.Phase, generate.Peak)),
	}[name]
	if !ok {
		return fmt.Errorf("unknown case %q: use daily, state, night or region", name)
	}
	if o.Phase != "" && name != "region" {
		return errors.New("--phase is for the region case: add --case region")
	}
	given := map[pflag.Value]string{}
	flags.Visit(func(f *pflag.Flag) {
		if f.Name != "with" { // which is no part of o
			given[f.Value] = f.Value.String()
		}
	})
	*o = named
	for value, text := range given {
		err = errors.Join(err, value.Set(text))
	}
	return err
}

// writeWorkload calls the generator that has the world o names.
func writeWorkload(dir string, o generate.Options) error {
	if o.World != generate.Gulf && o.World != generate.Highlands && o.Hardships != (generate.Hardships{}) {
		return fmt.Errorf("the world %s has no districts, shared lines, relatives or added chatter: use gulf or highlands", o.World)
	}
	if o.World == "hostile" {
		world, err := hostileWorld(o)
		if err != nil {
			return err
		}
		return world.Write(dir)
	}
	if !slices.Contains(stranger.Styles(), o.World) {
		return generate.Write(dir, o)
	}
	if o.Faulty != 0 || o.Shape != "ordinary" && o.Shape != "flat" {
		return fmt.Errorf("the world %s has no faults, and only the shapes ordinary and flat: for the others, use gulf or highlands", o.World)
	}
	return stranger.Write(dir, stranger.Options{
		Style: o.World, Seed: o.Seed, Flat: o.Shape == "flat", Cloudlets: o.Cloudlets, ReportsPerHour: o.ReportsPerHour,
		Start: o.Start, Duration: o.Duration, RoundTrip: o.RoundTrip, Loss: o.Loss,
	})
}

func hostileWorld(o generate.Options) (*hostile.World, error) {
	return hostile.New(hostile.Options{
		Shape: o.Shape, Seed: o.Seed, Cloudlets: o.Cloudlets, ReportsPerHour: o.ReportsPerHour,
		Start: o.Start, Duration: o.Duration, Epoch: o.Epoch, RoundTrip: o.RoundTrip, Loss: o.Loss,
	})
}

// addShapes mixes hostile shapes into a workload, given each one's reports an hour.
func addShapes(dir string, o generate.Options, rates map[string]int) error {
	for _, shape := range slices.Sorted(maps.Keys(rates)) {
		o.Shape, o.ReportsPerHour = shape, rates[shape]
		o.Seed++ // or two shapes would have the same reporters
		world, err := hostileWorld(o)
		if err != nil {
			return err
		}
		if err := world.AddTo(dir); err != nil {
			return err
		}
	}
	return nil
}
