package score

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/workload"
)

// run is a hand-made workload with a ranker's output for it.
type run struct {
	Options
	lines                     []trueLine
	reports, rankings, labels strings.Builder
}

func newRun(k, window int) *run {
	r := &run{Options: Options{Epoch: time.Hour, Window: window, K: k}}
	r.labels.WriteString("epoch,producer,id,event\n")
	return r
}

func writeJSON(b *strings.Builder, value any) {
	if err := json.NewEncoder(b).Encode(value); err != nil {
		panic(err)
	}
}

// send adds n reports of a true event. Without a reporter, each is its own.
func (r *run) send(epoch int64, truth string, n int, reporter string) {
	for range n {
		l := trueLine{Truth: truth, Line: workload.Line{
			Report:   report.Report{ID: fmt.Sprint(len(r.lines)), Reporter: reporter, Text: "about " + truth},
			Producer: "p1",
			Received: time.Unix(epoch*3600+1, 0),
		}}
		r.lines = append(r.lines, l)
		writeJSON(&r.reports, l)
	}
}

// shown is a ranked event, and how many reports it takes from each true event.
type shown struct {
	id    string
	takes map[string]int
}

const all = math.MaxInt

func whole(id, truth string) shown { return shown{id, map[string]int{truth: all}} }

func (r *run) publish(epoch int64, changes []ranking.Change, events ...shown) {
	out := ranking.Ranking{Epoch: epoch, EndsAt: time.Unix((epoch+1)*3600, 0), Changes: changes}
	taken := map[string]bool{}
	for i, e := range events {
		out.Events = append(out.Events, ranking.Event{Rank: i + 1, ID: e.id})
		for _, l := range r.lines {
			if e.takes[l.Truth] > 0 && !taken[l.ID] && r.value(epoch-l.Received.Unix()/3600) > 0 {
				e.takes[l.Truth]--
				taken[l.ID] = true
				fmt.Fprintf(&r.labels, "%d,p1,%s,%s\n", epoch, l.ID, e.id)
			}
		}
	}
	writeJSON(&r.rankings, out)
}

func (r *run) score() (*Result, error) {
	return Score(strings.NewReader(r.reports.String()), strings.NewReader(r.rankings.String()), strings.NewReader(r.labels.String()), r.Options)
}

// expect checks the given name=value lines, and returns the explanations.
func (r *run) expect(t *testing.T, measures string) string {
	t.Helper()
	result, err := r.score()
	if err != nil {
		t.Fatal(err)
	}
	for measure := range strings.FieldsSeq(measures) {
		if !strings.Contains("\n"+result.String(), "\n"+measure+"\n") {
			t.Errorf("want %s in:\n%v", measure, result)
		}
	}
	var explained strings.Builder
	if err := result.Explain(&explained, strings.NewReader(r.reports.String())); err != nil {
		t.Fatal(err)
	}
	return explained.String()
}

func TestOneEpoch(t *testing.T) {
	type takes = map[string]int
	for name, c := range map[string]struct {
		events              []shown
		measures, explained string
	}{
		"perfect": {
			[]shown{whole("1", "a"), whole("2", "b"), whole("3", "c")},
			"shown_once_mean=3.00 shown_once_worst=3 top3_absent=0 fragments_per_event=1.000 fused_mean=0.00 phantoms_mean=0.00 f1=1.0000 five_phones_shown_once=1.000 chatter_rows=0.000", "",
		},
		"split": { // 60 + 60 right, of 160 labelled and 200 relevant
			[]shown{{"1", takes{"a": 60}}, whole("2", "b"), whole("3", "a")},
			"shown_once_mean=1.00 top3_absent=1 fragments_per_event=1.500 precision=0.7500 recall=0.6000 f1=0.6667", "40% of it is in 3",
		},
		"fused": {
			[]shown{{"1", takes{"a": all, "b": all}}, whole("2", "c"), whole("3", "d")},
			"shown_once_mean=1.00 top3_absent=1 fused_mean=1.00 precision=0.7273", "fused: b (true rank 2, score 360)",
		},
		"fused, though pure enough": {
			[]shown{{"1", takes{"a": all, "c": 25}}, whole("2", "b")},
			"shown_once_mean=1.00 fused_mean=1.00", "fused: c",
		},
		"a little of a neighbour": {
			[]shown{{"1", takes{"a": all, "b": 15}}, whole("2", "b"), whole("3", "c")},
			"shown_once_mean=3.00 fused_mean=0.00 f1=0.9250", "shown once, loosely: b",
		},
		"mostly unranked": {
			[]shown{whole("1", "b"), {"2", takes{"a": 45}}, whole("3", "c")},
			"shown_once_mean=2.00 top3_absent=0 precision=1.0000 recall=0.7250", `"about a"`,
		},
		"phantom of chatter": {
			[]shown{whole("1", "a"), {"2", takes{"": all, "d": 5}}, whole("3", "b")},
			"shown_once_mean=2.00 phantoms_mean=1.00 fused_mean=0.00 five_phones_shown_once=0.667 chatter_rows=0.333", "phantom: 2",
		},
		"phantom of households": {
			[]shown{whole("1", "a"), whole("2", "b"), {"3", takes{"h0": 1, "h1": 1, "h2": 1, "h3": 1, "h4": 1, "h5": 1}}},
			"shown_once_mean=2.00 phantoms_mean=1.00 chatter_rows=0.000", "3 lesser parts",
		},
		"too light": {
			[]shown{whole("1", "a"), whole("2", "b"), whole("3", "d")},
			"shown_once_mean=2.00 precision=1.0000 recall=0.8182", "too light: 3",
		},
		"nothing": {nil, "shown_once_mean=0.00 top3_absent=3 f1=0.0000", "absent: a"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRun(3, 6)
			for truth, n := range (takes{"a": 100, "b": 60, "c": 40, "d": 20, "": 70, "h0": 1, "h1": 1, "h2": 1, "h3": 1, "h4": 1, "h5": 1}) {
				r.send(9, truth, n, "")
			}
			r.publish(9, nil, c.events...)
			if got := r.expect(t, c.measures); !strings.Contains(got, c.explained) || (got == "") != (c.explained == "") {
				t.Errorf("want %q in the explanation:\n%s", c.explained, got)
			}
		})
	}
}

func TestTiesCountEitherWay(t *testing.T) {
	for second, want := range map[string]string{"b": "2.00", "tied": "2.00", "below": "1.00"} {
		r := newRun(2, 6)
		r.send(1, "a", 200, "")
		r.send(1, "b", 100, "")
		r.send(1, "tied", 97, "")
		r.send(1, "below", 96, "")
		r.publish(1, nil, whole("1", "a"), whole("2", second))
		r.expect(t, "shown_once_mean="+want)
	}
	r := newRun(2, 6)
	r.send(1, "a", 200, "")
	r.send(1, "b", 100, "")
	r.send(1, "tied", 100, "")
	r.publish(1, nil, whole("1", "b"), whole("2", "tied"))
	r.expect(t, "shown_once_mean=1.00 top3_absent=1") // two tied events cannot stand in for a sure one
}

func TestTrueScores(t *testing.T) {
	for window, want := range map[int]string{
		3: "absent: a (true rank 1, score 10)", // 2×1 + 2 + 2×3
		0: "absent: a (true rank 1, score 9)",  // 4 + 2 + 1 + 2
	} {
		r := newRun(2, window)
		r.send(1, "a", 4, "")
		r.send(2, "a", 2, "")
		r.send(2, "a", 5, "twice")
		r.send(3, "a", 1, "twice")
		r.send(4, "a", 2, "")
		r.send(4, "spammed", 500, "twice")
		if got := r.expect(t, "epochs=4"); !strings.Contains(got, "epoch 4: "+want) {
			t.Errorf("window %d: want %q in:\n%s", window, want, got)
		}
	}
}

func TestRetryCountsOnce(t *testing.T) {
	r := newRun(1, 6)
	r.send(1, "a", 1, "phone")
	retry := r.lines[0]
	retry.Received = retry.Received.Add(time.Hour)
	writeJSON(&r.reports, retry)
	r.publish(1, nil, whole("1", "a"))
	r.publish(2, nil, whole("1", "a"))
	r.expect(t, "epochs=2 recall=1.0000")
}

func TestChangesOfIdentity(t *testing.T) {
	merge := func(from, to string) []ranking.Change {
		return []ranking.Change{{Type: ranking.Merge, From: []string{from, to}, To: []string{to}}}
	}
	r := newRun(2, 1)
	for epoch := range int64(10) {
		r.send(epoch, "a", 10, "")
	}
	r.publish(0, nil, whole("1", "a"))
	r.publish(1, nil, whole("2", "a")) // flaps
	r.publish(2, nil, whole("1", "a")) // and back
	r.publish(3, nil)
	r.publish(4, nil, whole("1", "a")) // returns as it was
	r.publish(5, nil)
	r.publish(6, nil, whole("3", "a"))             // returns under a new ID
	r.publish(7, merge("3", "4"), whole("4", "a")) // one change, not two
	r.publish(8, merge("8", "9"), whole("4", "a")) // out of sight
	r.publish(9, []ranking.Change{{Type: ranking.Split, From: []string{"4"}, To: []string{"4", "5"}}, {Type: ranking.Ruling, From: []string{"4"}}}, whole("4", "a"))
	r.expect(t, "id_changes_per_hour=0.30 merges_per_hour=0.10 splits_per_hour=0.10 needless_changes_per_hour=0.50 shown_once_mean=0.80 shown_once_worst=0")
}

func TestRefusesOutputThatDoesNotFit(t *testing.T) {
	for cause, spoil := range map[string]func(*run){
		"--epoch":              func(r *run) { r.Epoch = time.Minute },
		"--k":                  func(r *run) { r.K = 1 },
		"--window":             func(r *run) { r.Window = 1 },
		"repeats epoch":        func(r *run) { r.publish(2, nil) },
		"no header":            func(r *run) { r.labels.Reset() },
		"has no ranking":       func(r *run) { r.labels.WriteString("7,p1,0,1\n") },
		"is not ranked":        func(r *run) { r.labels.WriteString("2,p1,0,9\n") },
		"has no report":        func(r *run) { r.labels.WriteString("2,p2,0,1\n") },
		"in both":              func(r *run) { r.labels.WriteString("2,p1,0,2\n") },
		"several reports":      func(r *run) { writeJSON(&r.reports, r.lines[0]) },
		`has a "truth"`:        func(r *run) { r.reports.Reset() },
		"output of crest rank": func(r *run) { r.rankings.WriteString("oops") },
	} {
		r := newRun(2, 6)
		r.send(1, "a", 2, "")
		r.send(2, "b", 1, "")
		r.publish(2, nil, whole("1", "a"), whole("2", "b"))
		spoil(r)
		if _, err := r.score(); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error %v, want %q", err, cause)
		}
	}
}

func FuzzScore(f *testing.F) {
	r := newRun(2, 6)
	r.send(1, "a", 3, "")
	r.send(1, "", 2, "x")
	r.publish(1, nil, whole("1", "a"), whole("2", ""))
	f.Add(r.rankings.String(), r.labels.String())
	f.Fuzz(func(t *testing.T, rankings, labels string) {
		result, err := Score(strings.NewReader(r.reports.String()), strings.NewReader(rankings), strings.NewReader(labels), r.Options)
		if err == nil && (result.ShownOnce > result.Wanted || result.Precision() > 1 || result.Recall() > 1) {
			t.Errorf("impossible measures:\n%v", result)
		}
	})
}

func TestEpochsArePlacedByTheirEnds(t *testing.T) {
	r := newRun(1, 1)
	r.send(4, "a", 1, "")
	writeJSON(&r.rankings, ranking.Ranking{Epoch: 5, EndsAt: time.Unix(5*3600, 0), Events: []ranking.Event{{ID: "1"}}})
	r.labels.WriteString("5,p1,0,1\n")
	r.expect(t, "epochs=1 f1=1.0000")
}

// trueLine is a line of reports.jsonl with its ground truth.
type trueLine struct {
	workload.Line
	Truth string `json:"truth"`
}
