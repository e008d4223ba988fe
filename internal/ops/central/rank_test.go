package central

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/workload"
)

func line(producer, id, reporter, received string, seq int) string {
	return fmt.Sprintf(`{"producer": %q, "id": %q, "reporter": %q, "received": "2027-01-05T%sZ", "seq": %d,`+
		` "text": "Pelican Bridge is down", "location": {"lat": 29.3141, "lon": -89.9265}}`+"\n", producer, id, reporter, received, seq)
}

func fileOf(lines ...string) *File {
	return &File{KeepIDs: true, Read: func(each func(workload.Line) error) error {
		return workload.ReadLines(strings.NewReader(strings.Join(lines, "")), each)
	}}
}

func rulesOf(t *testing.T, window string) *rules.Rules {
	r, err := rules.Sources{Epoch: 5 * time.Minute, Window: window, K: 25}.Assemble()
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// summary gives each ranking as "minute of its end: score/reporters".
func summary(all *[]string) func(*Outcome) error {
	return func(o *Outcome) error {
		text := o.Ranking.EndsAt.Format("04:")
		for _, e := range o.Ranking.Events {
			text += fmt.Sprintf(" %s %d/%d", e.ID, e.Score, e.Reporters)
		}
		*all = append(*all, text)
		return nil
	}
}

var story = []string{
	line("p1", "1", "ana", "10:00:00", 1),
	line("p2", "1", "ana", "10:04:59.999", 1), // the same phone at another cloudlet is another pair
	line("p1", "2", "ana", "10:05:00", 2),     // her newer report replaces her vote
	line("p1", "3", "", "10:06:00", 3),
	line("p1", "3", "", "10:11:00", 3), // a retry
	line("p2", "2", "bo", "10:25:00", 2),
}

func TestRankScoresAsTheContractSays(t *testing.T) {
	for window, want := range map[string][]string{
		"2":   {"05: E-1 4/2", "10: E-1 5/3", "15: E-1 2/2", "20:", "25:", "30: E-1 2/1"},
		"all": {"05: E-1 2/2", "10: E-1 3/3", "15: E-1 3/3", "20: E-1 3/3", "25: E-1 3/3", "30: E-1 4/4"},
	} {
		var got []string
		if err := Rank(fileOf(story...), rulesOf(t, window), nil, summary(&got)); err != nil || !slices.Equal(got, want) {
			t.Errorf("window %s: got %q, %v; want %q", window, got, err, want)
		}
	}
}

func TestLabelsNameEachCountedReport(t *testing.T) {
	var out strings.Builder
	file, labels := fileOf(story[:3]...), csv.NewWriter(&out)
	err := Rank(file, rulesOf(t, "1"), nil, func(o *Outcome) error { return file.WriteLabels(labels, o) })
	labels.Flush()
	if want := "5997144,p1,1,E-1\n5997144,p2,1,E-1\n5997145,p1,2,E-1\n"; err != nil || out.String() != want {
		t.Errorf("got %q, %v", out.String(), err)
	}
}

func TestFollowCountsOnlyAStepsProducersAndCuts(t *testing.T) {
	r := rulesOf(t, "all")
	producer := func(id string, cut uint64) ranking.StepProducer {
		return ranking.StepProducer{ID: id, Cuts: ranking.Cuts{Cut: cut}}
	}
	steps := &ranking.Steps{Rules: map[string]*rules.Rules{"v": r}, Steps: []ranking.Step{
		{Epoch: 5997144, Rules: "v", Producers: []ranking.StepProducer{producer("p1", 3)}},
		{Epoch: 5997144, Rules: "v", Producers: []ranking.StepProducer{producer("p1", 3), producer("p2", 1)}},
	}}
	shuffled := slices.Clone(story)
	slices.Reverse(shuffled)
	file := fileOf(shuffled...)
	file.Numbered = true
	var got []string
	if err := Follow(file, steps, summary(&got)); err != nil || !slices.Equal(got, []string{"05: E-1 2/2", "05: E-1 3/3"}) {
		t.Errorf("got %q, %v", got, err)
	}

	short := fileOf(story[:3]...)
	short.Numbered = true
	if err := Follow(short, steps, summary(&got)); err != nil || len(short.Lacking) != 1 || short.Lacking["p1"] != 1 {
		t.Errorf("a file without p1's third report lacks %v, %v", short.Lacking, err)
	}
}

func TestRankNamesWhatIsWrongWithAFile(t *testing.T) {
	unnumbered := fileOf(line("p1", "1", "", "10:00:00", 0))
	unnumbered.Numbered = true
	for want, file := range map[string]*File{
		"no reports":     fileOf(),
		"line 2":         fileOf(story[0], "{"),
		"has no seq":     unnumbered,
		"longer --epoch": fileOf(story[0], strings.Replace(story[1], "2027", "2037", 1)),
	} {
		if err := Rank(file, rulesOf(t, "6"), nil, summary(new([]string))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

// What a cloudlet takes, with its receipt added, is all that --steps needs.
func TestFollowReadsReportsAsACloudletDoes(t *testing.T) {
	file := fileOf(`{"producer": "p1", "seq": 1, "time": 12, "text": "Pelican Bridge is down", "location": {"lat": 29.3141, "lon": null}}`)
	file.Numbered = true
	steps := &ranking.Steps{Rules: map[string]*rules.Rules{"v": rulesOf(t, "all")}, Steps: []ranking.Step{
		{Epoch: 5997144, Rules: "v", Producers: []ranking.StepProducer{{ID: "p1", Cuts: ranking.Cuts{Cut: 1}}}},
	}}
	var events []ranking.Event
	err := Follow(file, steps, func(o *Outcome) error { events = o.Ranking.Events; return nil })
	if err != nil || len(events) != 1 || events[0].Location != nil {
		t.Errorf("want one event with no place; got %+v, %v", events, err)
	}
}

// The file is read ahead, forgotten behind and numbered afterwards, and none of that may show.
func TestRankGivesTheSameInAnyOrderOfLines(t *testing.T) {
	var lines []string
	for i := range 900 {
		text := line(fmt.Sprint("p", i%3), fmt.Sprint(i), fmt.Sprint("r", i%200), fmt.Sprintf("10:%02d:%02d", i*i/15000, i%60), 0)
		if i%7 == 0 {
			text = strings.Replace(text, "Pelican Bridge is down", "we are trapped at Pelican Bridge", 1)
		}
		lines = append(lines, text)
	}
	run := func() (rankings []string) {
		var out strings.Builder
		file, calls := fileOf(lines...), csv.NewWriter(&out)
		if err := cmp.Or(Rank(file, rulesOf(t, "2"), nil, summary(&rankings)), file.WriteCalls(calls)); err != nil {
			t.Fatal(err)
		}
		if calls.Flush(); strings.Count(out.String(), "\n") != 129 {
			t.Errorf("want 129 calls, got %q", out.String())
		}
		return append(rankings, out.String())
	}
	want := run()
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	if got := run(); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// A clone answered for p1 in the third epoch. Its own log, whose cut is higher, brings a revision later.
func TestFollowRevisesACompleteRankingLongAfterIt(t *testing.T) {
	file := fileOf(line("p1", "1", "ana", "10:00:00", 1), line("p1", "2", "bo", "10:10:00", 2), line("p1", "3", "cy", "10:11:00", 3))
	file.Numbered = true
	steps := &ranking.Steps{Rules: map[string]*rules.Rules{"v": rulesOf(t, "all")}}
	for _, s := range [][3]int{{0, 1, 1}, {1, 1, 1}, {2, 1, 2}, {3, 1, 3}, {2, 2, 3}} {
		producers := []ranking.StepProducer{{ID: "p1", Cuts: ranking.Cuts{Cut: uint64(s[2])}}}
		steps.Steps = append(steps.Steps, ranking.Step{Epoch: 5997144 + int64(s[0]), Revision: s[1], Rules: "v", Producers: producers})
	}
	var last ranking.Ranking
	err := Follow(file, steps, func(o *Outcome) error { last = o.Ranking; return nil })
	if err != nil || len(last.Events) != 1 || last.Events[0].Trend != ranking.Rising {
		t.Errorf("the revision has %+v, %v; want one rising event", last.Events, err)
	}
}

// The gazetteer reaches the cloudlet only after the Learn, and the next ranking is too late to have its own.
func TestALearnGivesEventsTheirNamesUnderRulesThatNoCloudletHasYet(t *testing.T) {
	var lines []string
	for i := range 12 {
		lines = append(lines, strings.Replace(line("p1", fmt.Sprint(i), fmt.Sprint("phone ", i), "10:00:00", i+1), "Pelican Bridge is down", "Fire at Zorblat", 1))
	}
	file, old, loaded := fileOf(lines...), rulesOf(t, "all"), rulesOf(t, "all")
	file.Numbered = true
	loaded.Places = []rules.Place{{Name: "Cypress Hall", Aliases: []string{"Zorblat"}, At: geo.FromDegrees(29.3141, -89.9265)}}
	fold := NewFold(file, map[string]*rules.Rules{"old": old, "loaded": loaded})
	for i, version := range []string{"old", "loaded"} {
		producers := []ranking.StepProducer{{ID: "p1", Vocabulary: "old", Cuts: ranking.Cuts{Cut: 12, LearnCut: 12}}}
		if _, err := fold.Next(&ranking.Step{Epoch: 5997144 + int64(i), Revision: 1, Rules: version, Producers: producers}); err != nil {
			t.Fatal(err)
		}
	}
	scheme, err := fold.State().Scheme(loaded)
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range []*rules.Rules{old, loaded} {
		unpinned := feature.NewExtractor(r).Extract(&report.Report{Text: "Fire at Zorblat"}, nil)
		if scheme.Match(&unpinned, nil) < 0 {
			t.Errorf("a report of %q is of no event", unpinned.Phrases[0].Text)
		}
	}
}
