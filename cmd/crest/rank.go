package main

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"crest/internal/base/heap"
	"crest/internal/base/jsonfile"
	"crest/internal/model/fleet"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/ops/importer"
	"crest/internal/step"
)

type rankFlags struct {
	rules.Sources
	file                                 importer.Options
	fleet, labels, calls, matches, steps string
	// kind, bbox and top ask for rankings on demand, which lack the producers in without.
	kind, bbox, top string
	without         []string
}

func init() { root.AddCommand(rankCommand()) }

func rankCommand() *cobra.Command {
	var flags rankFlags
	cmd := &cobra.Command{
		Use:   "rank FILE",
		Short: "Rank a file of reports centrally: one ranking a line, an epoch each",
		Long: `Rank a file of reports centrally: one ranking a line, an epoch each. The file is any
that crest import takes, or - for standard input. If it has no "received" column,
all its reports count in one epoch, as they would if it were imported.`,
		Example: `  crest rank calls.xlsx
  crest rank storm/reports.jsonl --fleet storm/fleet.json --places storm/places.csv
  crest rank acknowledged.jsonl --steps steps.json
  crest rank storm/reports.jsonl --kind flood --bbox -90.1,29.2,-89.8,29.4 --top 100`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return flags.run(cmd, args[0]) },
	}
	f := cmd.Flags()
	f.StringVar(&flags.fleet, "fleet", "", "fleet.json, for the cloudlets' sites and budgets")
	f.StringVar(&flags.PlacesFile, "places", "", "the gazetteer, as CSV")
	f.StringVar(&flags.RulesFile, "rules", "", "a rules file, in place of the built-in one")
	f.DurationVar(&flags.Epoch, "epoch", 5*time.Minute, "length of an epoch")
	f.StringVar(&flags.Window, "window", "6", `epochs that a report counts for, or "all"`)
	f.IntVar(&flags.K, "k", 25, "length of a ranking")
	f.StringVar(&flags.DistrictsFile, "districts", "", "districts, as GeoJSON: print each one's ranking after the epoch's")
	f.IntVar(&flags.DistrictK, "district-k", rules.DefaultDistrictK, "length of a district's ranking")
	f.StringVar(&flags.labels, "labels", "", "write the event of each ranked report to this CSV file")
	f.StringVar(&flags.calls, "calls", "", "write each report that is read as a life-safety call, ranked or not, to this CSV file")
	f.StringVar(&flags.matches, "matches", "", "write every known event and its reports to this JSON Lines file, for a count of your own")
	f.StringVar(&flags.steps, "steps", "", "follow a cluster's steps and their rules, as saved from /v1/steps")
	f.StringVar(&flags.kind, "kind", "", "print rankings on demand, as a hub gives them: of the reports that mention this kind")
	f.StringVar(&flags.bbox, "bbox", "", "the same, of the reports in an area: `W,S,E,N` in degrees")
	f.StringVar(&flags.top, "top", "", "the same, of `N` events")
	f.StringSliceVar(&flags.without, "without", nil, "the `cloudlets` that a ranking on demand lacked")
	addFileFlags(cmd, &flags.file.Options)
	return cmd
}

func (f *rankFlags) run(cmd *cobra.Command, path string) (err error) {
	heap.UseHugePages(768 << 20)
	heap.CollectAt(200)
	heap.Within(860<<20, 50) // 2 million reports then take about 1 GB
	inputs := []string{path, f.fleet, f.steps, f.PlacesFile, f.RulesFile, f.DistrictsFile}
	for _, flag := range []string{"labels", "calls", "matches"} {
		output := cmd.Flag(flag).Value.String()
		if err := checkOutput("--"+flag, output, inputs); err != nil {
			return err
		}
		inputs = append(inputs, output)
	}
	query, err := ranking.ParseQuery(f.kind, f.bbox, f.top)
	if err != nil {
		return err
	}
	asks := query != ranking.Query{}
	if len(f.without) > 0 && !asks {
		return errors.New("--without goes with --kind, --bbox or --top")
	}
	if f.matches != "" && asks {
		return errors.New("--matches does not go with --kind, --bbox or --top")
	}
	if err := checkDistrictK(cmd); err != nil {
		return err
	}
	if f.fleet != "" && f.steps == "" {
		if f.Fleet, err = fleet.Read(f.fleet); err != nil {
			return err
		}
		f.file.To = importer.InFleet(f.Fleet)
	}
	in, err := openRereadable(cmd.Context(), path)
	if err != nil {
		return err
	}
	defer in.Close()
	f.file.Folder, f.file.Log = filepath.Dir(path), cmd.ErrOrStderr()
	reports, err := importer.Record(cmd.Context(), in, f.file)
	if err != nil {
		return err
	}
	file := &central.File{Read: reports.Lines, Numbered: f.steps != "", KeepIDs: f.labels != "" || f.calls != ""}
	labels, err := createTable(f.labels, central.LabelHeader)
	if err != nil {
		return err
	}
	defer labels.close(&err)
	calls, err := createTable(f.calls, central.CallHeader)
	if err != nil {
		return err
	}
	defer calls.close(&err)
	var matches *os.File
	if f.matches != "" {
		if matches, err = os.Create(f.matches); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, matches.Close()) }()
	}
	given := central.MatchesGiven{}

	stdout := bufio.NewWriter(cmd.OutOrStdout())
	rankings := json.NewEncoder(stdout)
	rankings.SetEscapeHTML(false)
	err = f.fold(cmd, file, func(o *central.Outcome) (err error) {
		if asks {
			if o, err = o.Ask(query, f.without); err != nil {
				return err
			}
		}
		if labels != nil {
			if err := file.WriteLabels(labels.Writer, o); err != nil {
				return err
			}
		}
		if matches != nil {
			err = json.NewEncoder(matches).Encode(given.Next(o))
		}
		err = cmp.Or(err, rankings.Encode(o.Ranking))
		for _, d := range o.Districts {
			err = cmp.Or(err, rankings.Encode(o.Ranking.Of(d)))
		}
		return cmp.Or(err, cmd.Context().Err())
	})
	for _, producer := range slices.Sorted(maps.Keys(file.Lacking)) {
		cmd.PrintErrf("crest: the file lacks %d of the reports that the steps count at %s, so rankings may differ from the cluster's\n", file.Lacking[producer], producer)
	}
	if err == nil && calls != nil {
		err = file.WriteCalls(calls.Writer)
	}
	return cmp.Or(err, stdout.Flush(), reports.Err())
}

// checkOutput refuses to write over one of the command's other files, by whatever name.
func checkOutput(flag, path string, others []string) error {
	out, _ := os.Stat(path)
	for _, other := range others {
		in, _ := os.Stat(other)
		if path != "" && (path == other || os.SameFile(in, out) && out.Mode().IsRegular()) {
			return fmt.Errorf("%s would overwrite %s, which this command also uses; name a new file", flag, other)
		}
	}
	return nil
}

// table is a CSV file that is being written. It is nil if none was asked for.
type table struct {
	*csv.Writer
	file *os.File
}

func createTable(path string, header []string) (t *table, err error) {
	if path == "" {
		return t, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	t = &table{csv.NewWriter(file), file}
	return t, t.Write(header)
}

// close adds any failure to *err.
func (t *table) close(err *error) {
	if t != nil {
		t.Flush()
		*err = errors.Join(cmp.Or(*err, t.Error()), t.file.Close())
	}
}

func (f *rankFlags) fold(cmd *cobra.Command, file *central.File, each func(*central.Outcome) error) (err error) {
	if f.steps != "" {
		steps, err := readSteps(f.steps)
		if err != nil {
			return err
		}
		if len(steps.Steps) > 0 && (steps.Version < step.Version || steps.Steps[0].Epoch < steps.VersionFrom) {
			cmd.PrintErrln("crest: an earlier version of crest made some of these steps, so rankings may differ from the cluster's")
		}
		return central.Follow(file, steps, each)
	}
	r, err := f.Assemble()
	if err != nil {
		return err
	}
	return central.Rank(file, r, f.Fleet, each)
}

func readSteps(path string) (*ranking.Steps, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var steps ranking.Steps
	if err := jsonfile.Decode(path, data, &steps); err != nil {
		return nil, fmt.Errorf("%w; save it from /v1/steps", err)
	}
	if steps.Version > step.Version {
		return nil, fmt.Errorf("%s has version %d, and this crest computes version %d; upgrade crest", path, steps.Version, step.Version)
	}
	if steps.Steps == nil {
		return nil, fmt.Errorf(`%s has no "steps"; save it from /v1/steps, with the token`, path)
	}
	for version, r := range steps.Rules {
		if r == nil {
			continue
		}
		if err := r.Validate(); err != nil {
			return nil, fmt.Errorf("%s: rules %s: %w", path, version, err)
		}
	}
	return &steps, nil
}
