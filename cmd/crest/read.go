package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/ops/importer"
	"crest/internal/step/feature"
)

type readFlags struct {
	rules.Sources
	importer.Options
	file string
	tags []string
}

func init() { root.AddCommand(readCommand()) }

func readCommand() *cobra.Command {
	flags := readFlags{Sources: rules.Sources{Epoch: time.Minute, Window: "all", K: 1}}
	cmd := &cobra.Command{
		Use:   "read (TEXT | --file F)",
		Short: "Show what crest makes of a text, or of each report in a file",
		Long: `Print each report's kinds, stance, danger to life, place and names, as JSON Lines.
Only a report whose stance is "happening" adds to a score. The file is any that
crest import takes, or - for standard input.`,
		Example: `  crest read "we are in the attic and the water is rising"
  crest read "Pelican Bridge is fine" --places places.csv
  crest read --file calls.csv --rules rules.yaml`,
		RunE: func(cmd *cobra.Command, words []string) error { return flags.run(cmd, words) },
	}
	f := cmd.Flags()
	f.StringVar(&flags.file, "file", "", "read each report in this file")
	f.StringArrayVar(&flags.tags, "tag", nil, "a tag that comes with TEXT")
	f.StringVar(&flags.PlacesFile, "places", "", "the gazetteer, as CSV")
	f.StringVar(&flags.RulesFile, "rules", "", "a rules file, in place of the built-in one")
	addFileFlags(cmd, &flags.Options.Options)
	cmd.MarkFlagsMutuallyExclusive("file", "tag")
	return cmd
}

func (f *readFlags) run(cmd *cobra.Command, words []string) error {
	if (len(words)+len(f.tags) > 0) == (f.file != "") {
		return errors.New(`give either a text, as in crest read "the bridge is down", or --file`)
	}
	r, err := f.Assemble()
	if err != nil {
		return err
	}
	out := bufio.NewWriter(cmd.OutOrStdout())
	lines, reader := json.NewEncoder(out), feature.NewExtractor(r)
	lines.SetEscapeHTML(false)
	show := func(s sentReport) error {
		line := readingOf(s, reader.Extract(&s.Report, nil), r)
		line.Language, line.ReadAs = reader.Gloss(s.Text)
		return lines.Encode(line)
	}
	if f.file == "" {
		err = show(sentReport{Report: report.Report{Text: strings.Join(words, " "), Tags: f.tags}})
	} else {
		err = f.eachReport(cmd, show)
	}
	return cmp.Or(err, out.Flush())
}

// sentReport is a line of importer.Preview.
type sentReport struct {
	report.Report
	Producer string `json:"producer"`
}

func (f *readFlags) eachReport(cmd *cobra.Command, each func(sentReport) error) error {
	file, err := openRereadable(cmd.Context(), f.file)
	if err != nil {
		return err
	}
	defer file.Close()
	f.Folder, f.Log, f.OnlyReads = filepath.Dir(f.file), cmd.ErrOrStderr(), true
	from, to := io.Pipe()
	var importing errgroup.Group
	importing.Go(func() error {
		defer to.Close()
		return importer.Preview(cmd.Context(), file, f.Options, to)
	})
	for lines := json.NewDecoder(from); err == nil && lines.More(); {
		var s sentReport
		if err = lines.Decode(&s); err == nil {
			err = each(s)
		}
	}
	_ = from.Close() // stops the import, if that has not ended
	return cmp.Or(err, importing.Wait())
}

// reading is a line of the output.
type reading struct {
	ID       string   `json:"id,omitempty"`
	Producer string   `json:"producer,omitempty"`
	Text     string   `json:"text"`
	Tags     []string `json:"tags,omitempty"`
	// Language and ReadAs are empty for English and Spanish, which are read as written.
	Language string `json:"language,omitempty"`
	ReadAs   string `json:"read_as,omitempty"`
	// Kinds starts with the main kind, which is also Kind.
	Kind    string     `json:"kind"`
	Kinds   []string   `json:"kinds"`
	Stance  string     `json:"stance"`
	Danger  bool       `json:"danger"`
	Forward bool       `json:"forward,omitempty"`
	Place   *readPlace `json:"place"`
	Names   []string   `json:"names"`
	// Urgency is in the points that order calls, and Why gives what it counts.
	Urgency int      `json:"urgency,omitempty"`
	Why     []string `json:"why,omitempty"`
	People  int32    `json:"people,omitempty"`
	Unread  bool     `json:"unread,omitempty"`
	// PleaChance is above 0 for a text that makes no call and may be a plea.
	PleaChance uint8 `json:"plea_chance,omitempty"`
}

type readPlace struct {
	Lat        float64 `json:"lat"`
	Lon        float64 `json:"lon"`
	PrecisionM int32   `json:"precision_m"`
	// Source is "pin" or "gazetteer".
	Source string `json:"source"`
}

func readingOf(s sentReport, f feature.Features, r *rules.Rules) reading {
	out := reading{
		ID: s.ID, Producer: s.Producer, Text: s.Text, Tags: s.Tags,
		Kinds: f.KindNames(&r.Lexicon), Stance: f.Stance.String(), Danger: f.Danger, Names: []string{},
		Urgency: f.Plight.Urgency(), Why: f.Plight.Reasons(), People: f.Plight.People, Unread: f.Unread, PleaChance: f.PleaChance,
	}
	if len(out.Kinds) > 0 {
		out.Kind = out.Kinds[0]
	}
	_, out.Forward = feature.Forward(s.Text)
	if f.Source != feature.Nowhere {
		out.Place = &readPlace{PrecisionM: f.PrecisionM, Source: "pin"}
		if out.Place.Lat, out.Place.Lon = f.Place.Degrees(); f.Source == feature.Gazetteer {
			out.Place.Source = "gazetteer"
		}
	}
	for _, p := range f.Phrases {
		out.Names = append(out.Names, p.Text)
	}
	return out
}
