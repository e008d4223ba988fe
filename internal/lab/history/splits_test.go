package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// wantViolation checks that a record breaks a promise in some words, or breaks none if they are "".
func wantViolation(t *testing.T, r *Record, promise Promise, words string) {
	t.Helper()
	v := Judge(r)
	found := slices.ContainsFunc(v.Violations, func(v Violation) bool { return v.Promise == promise && strings.Contains(v.Detail, words) })
	if words == "" && (len(v.Violations) > 0 || v.Recomputed != v.Rankings) || words != "" && !found {
		t.Errorf("recomputed %d of %d rankings and found %v, want %s %q", v.Recomputed, v.Rankings, v.Violations, promise, words)
	}
}

// ruleSplit has a commander split Alpha from an epoch on. One of its 8 people is in the east.
func ruleSplit(r *Record, from int) {
	r.Scenes, r.Halves = append(r.Scenes, r.Scenes[0]), map[int]int{0: 3}
	for _, report := range r.Reports {
		report.East = strings.HasSuffix(report.Reporter, "-7")
	}
	r.Rulings = []Ruling{{Seq: 1, FromEpoch: firstEpoch + int64(from), Action: Split, Events: []string{"E-1"}, Lat: 1, Lon: 1.0003}}
	for epoch := from; epoch < epochs; epoch++ {
		r.Steps[epoch].Value.Rulings = r.Rulings
	}
}

// splitLeader carries the split out in the last ranking, and returns Alpha's western half there.
func splitLeader(r *Record) *Event {
	ruleSplit(r, epochs-1)
	announce(r, Change{Type: Split, From: []string{"E-1"}, To: []string{"E-1", "E-4"}, Ruling: 1})
	west := &ranked(r, epochs-1).Events[0]
	west.Score, west.Reporters, west.Location = 7*3*2, 7*2*2, &Location{1, 0.9997}
	return west
}

func TestASplitIsHeldToTheReceipts(t *testing.T) {
	for name, c := range map[string]struct {
		breaks Promise
		words  string
		doctor func(*Record)
	}{
		"as it is":                   {"", "", func(r *Record) { splitLeader(r) }},
		"a report on the wrong side": {Exact, "the receipts give", func(r *Record) { splitLeader(r); r.Reports[len(r.Reports)-2*perEpoch+1].East = true }},
		"the halves change places":   {Exact, "the receipts give", func(r *Record) { splitLeader(r).Location.Lon = 1.0003 }},
		"a half keeps the whole": {Exact, "the receipts give", func(r *Record) {
			west := splitLeader(r)
			west.Score, west.Reporters = 8*3*2, 8*2*2
		}},
		"an earlier epoch shows it": {Exact, "the receipts give", func(r *Record) { ranked(r, epochs-2).Events[0] = *splitLeader(r) }},
		"a half has another's ID":   {IDs, "gives a half", func(r *Record) { splitLeader(r).ID = "E-9" }},
		"the other half's photo": {Pictured, "shows a photo of", func(r *Record) {
			splitLeader(r)
			show(r, "a155")
			r.Showings[0].Value.Edition = ranked(r, epochs-1).Edition
		}},
		"it is never carried out": {Ruled, "has not carried out", func(r *Record) {
			ruleSplit(r, epochs-1)
			announce(r, Change{Type: "ruling", Ruling: 1})
		}},
		"it waits for nobody": {Ruled, "says of ruling 1", func(r *Record) {
			ruleSplit(r, epochs-1)
			announce(r, Change{Type: "ruling", Ruling: 1, Note: "not carried out yet"})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := sound()
			c.doctor(r)
			wantViolation(t, r, c.breaks, c.words)
		})
	}
}

func TestASplitMayWaitOnlyOnceItIsLateAndItsReportersAreFew(t *testing.T) {
	const last = epochs - 1
	for name, c := range map[string]struct {
		window, ruledIn, reporters int
		learns, may                bool
	}{
		"late and few":      {4, last - 2, fewForALateSplit - 1, true, true},
		"enough reporters":  {4, last - 2, fewForALateSplit, true, false},
		"not late yet":      {4, last - 1, 1, true, false},
		"an endless window": {0, 0, 1, true, false},
		"nothing is learnt": {4, last - 2, 1, false, false},
	} {
		taught := &log{saved: map[uint64]saved{}}
		for seq := range c.reporters {
			taught.saved[uint64(seq+1)] = saved{Report: &Report{ID: fmt.Sprint(seq)}}
		}
		edition := Edition{last, 1}
		step := Step{Edition: edition, Producers: []Producer{{ID: "a", Cut: uint64(c.reporters)}}}
		if c.learns {
			step.Type = "learn"
		}
		record := &Record{Settings: Settings{Window: c.window}, Scenes: []Scene{{"Alpha", Location{1, 1}}}, Steps: []Reading[Step]{{Value: step}}}
		j := &judge{Record: record, logs: map[string][]*log{"a": {taught}}}
		complete := entry{Ranking: &Ranking{Edition: edition, Complete: true, Producers: step.Producers}}
		if got := j.mayWait(Ruling{FromEpoch: int64(c.ruledIn), Lat: 1, Lon: 1}, complete); got != c.may {
			t.Errorf("%s: it may wait: %t", name, got)
		}
	}
}
