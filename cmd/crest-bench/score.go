package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/model/district"
	"crest/internal/workload"
	"crest/internal/workload/score"
)

// scoreFlags holds the flags of `crest-bench score`.
type scoreFlags struct {
	score.Options
	window           string
	crest, rules     string
	rankings, labels string
	verbose, byEpoch bool
}

func init() {
	var f scoreFlags
	cmd := &cobra.Command{
		Use:   "score DIR",
		Short: "Measure crest's events against a workload's ground truth",
		Example: `  crest-bench score daily --crest ./crest --verbose
  crest-bench score daily --rankings rankings.jsonl --labels labels.csv`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.crest, "crest", "", "rank the workload with this crest `binary`")
	flags.StringVar(&f.rules, "rules", "", "a rules `file` to pass to crest rank")
	flags.StringVar(&f.rankings, "rankings", "", "score this `file`, the standard output of crest rank, instead")
	flags.StringVar(&f.labels, "labels", "", "the `file` that crest rank --labels wrote in the same run")
	flags.DurationVar(&f.Epoch, "epoch", 5*time.Minute, "length of an epoch")
	flags.StringVar(&f.window, "window", "6", "epochs that a report counts for, or all")
	flags.IntVar(&f.K, "k", 25, "events in a ranking")
	flags.IntVar(&f.DistrictK, "district-k", 10, "events in the ranking of each district of the workload, or 0 to leave those out")
	flags.BoolVarP(&f.verbose, "verbose", "v", false, "first explain each miss, with sample reports")
	flags.BoolVar(&f.byEpoch, "by-epoch", false, "first print the main measures of each epoch")
	cmd.MarkFlagsOneRequired("crest", "rankings")
	cmd.MarkFlagsMutuallyExclusive("crest", "rankings")
	cmd.MarkFlagsMutuallyExclusive("rules", "rankings")
	cmd.MarkFlagsRequiredTogether("rankings", "labels")
	root.AddCommand(cmd)
}

func (f scoreFlags) run(cmd *cobra.Command, dir string) (err error) {
	if f.window != "all" {
		if f.Window, err = strconv.Atoi(f.window); err != nil || f.Window < 1 {
			return fmt.Errorf("--window %q: give a number of epochs, or all", f.window)
		}
	}
	if _, err := os.Stat(filepath.Join(dir, workload.DistrictsFile)); err == nil && f.DistrictK != 0 {
		if f.Districts, err = district.Read(filepath.Join(dir, workload.DistrictsFile)); err != nil {
			return err
		}
	}
	if f.crest != "" {
		scratch, err := os.MkdirTemp("", "crest-score-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(scratch)
		f.rankings, f.labels = filepath.Join(scratch, "rankings.jsonl"), filepath.Join(scratch, "labels.csv")
		if err := f.rank(cmd, dir); err != nil {
			return err
		}
	}
	return f.print(cmd.OutOrStdout(), dir)
}

// rank runs `crest rank`, to write f.rankings and f.labels.
func (f scoreFlags) rank(cmd *cobra.Command, dir string) error {
	args := []string{
		"rank", filepath.Join(dir, workload.ReportsFile), "--labels", f.labels,
		"--epoch", f.Epoch.String(), "--window", f.window, "--k", strconv.Itoa(f.K),
	}
	for flag, name := range map[string]string{"--fleet": workload.FleetFile, "--places": workload.PlacesFile} {
		if _, err := os.Stat(filepath.Join(dir, name)); !errors.Is(err, os.ErrNotExist) {
			args = append(args, flag, filepath.Join(dir, name))
		}
	}
	if f.Districts != nil {
		args = append(args, "--districts", filepath.Join(dir, workload.DistrictsFile), "--district-k", strconv.Itoa(f.DistrictK))
	}
	if f.rules != "" {
		args = append(args, "--rules", f.rules)
	}
	out, err := os.Create(f.rankings)
	if err != nil {
		return err
	}
	rank := exec.CommandContext(cmd.Context(), f.crest, args...)
	rank.Stdout, rank.Stderr = out, cmd.ErrOrStderr()
	if err := errors.Join(rank.Run(), out.Close()); err != nil {
		return fmt.Errorf("%s rank: %w", f.crest, err)
	}
	return nil
}

func (f scoreFlags) print(w io.Writer, dir string) error {
	var files []*os.File
	for _, path := range []string{filepath.Join(dir, workload.ReportsFile), f.rankings, f.labels} {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		files = append(files, file)
	}
	switch facts, err := os.Open(filepath.Join(dir, workload.FactsFile)); {
	case err == nil:
		defer facts.Close()
		f.Facts = facts
	case !errors.Is(err, os.ErrNotExist):
		return err
	}
	reports := files[0]
	result, err := score.Score(reports, files[1], files[2], f.Options)
	if err != nil {
		return err
	}
	if f.verbose {
		if _, err := reports.Seek(0, io.SeekStart); err != nil {
			return err
		}
		if err := result.Explain(w, reports); err != nil {
			return err
		}
	}
	if f.byEpoch {
		if err := result.WriteEpochs(w); err != nil {
			return err
		}
	}
	_, err = fmt.Fprint(w, result)
	return err
}
