package whole

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"crest/internal/lab/bench"
	"crest/internal/lab/torture"
)

// Bench is bench.Run for the source in the current folder, in a simulation.
func Bench(ctx context.Context, o bench.Options, out, progress io.Writer) error {
	if o.HubCores > 0 || o.PhotoDir != "" {
		return errors.New("--hub-cores and --photos need real processes; leave out --virtual")
	}
	dir, err := os.MkdirTemp("", "crest-whole-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	simulator, err := Build(ctx, dir)
	if err != nil {
		return err
	}
	s := Scenario{Bench: &o, Load: torture.Load{Seed: o.Seed}}
	if o.Keep {
		if s.Keep, err = os.MkdirTemp("", "crest-bench-"); err != nil {
			return err
		}
		defer fmt.Fprintln(progress, "The simulation's files are copied to", s.Keep)
	}
	outcome := simulator.Run(ctx, s, progress)
	if _, err = fmt.Fprintf(out, "%ssimulation_cpu_s=%.0f\n", outcome.Summary, outcome.CPU.Seconds()); outcome.Failure != "" {
		return errors.New(outcome.Failure)
	}
	return err
}
