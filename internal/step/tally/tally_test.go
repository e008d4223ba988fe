package tally

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
)

var reader = NewReader(rules.Default())

func spot(n int) report.Report {
	return report.Report{Text: fmt.Sprintf("fire at Pier %d", n+1), Location: &report.Location{Lat: 29.1234 + float64(n)/10, Lon: -89.1234}}
}

// twoEvents knows the fires at the first two spots.
func twoEvents(t *testing.T) *Scheme {
	in := learn.Input{Rules: reader.Rules, Epoch: 1}
	for i := range 10 {
		r := spot(i % 2)
		in.Evidence = append(in.Evidence, learn.Evidence{Features: reader.Extractor.Extract(&r, nil), Reporter: uint64(i), Value: 1, Weight: 1})
	}
	known, _ := learn.Review(&catalog.Catalog{}, in)
	scheme, err := NewScheme(reader.Rules, known, nil)
	if err != nil || len(scheme.Events) != 2 {
		t.Fatalf("got %+v, %v", scheme, err)
	}
	return scheme
}

// drawWindow has reports from a few phones about four spots, some outside the cuts.
func drawWindow(t *rapid.T) *Window {
	w := &Window{}
	size := rapid.Uint64Range(0, 200).Draw(t, "reports")
	for seq := range size {
		r := spot(rapid.IntRange(0, 3).Draw(t, "spot"))
		r.Reporter = rapid.SampledFrom([]string{"", "", "a", "b", "c"}).Draw(t, "reporter")
		vote, _ := reader.Vote("p", nil, seq+1, &r)
		w.Votes = append(w.Votes, vote)
	}
	cuts := rapid.SliceOfN(rapid.Uint64Range(0, size), 2, 8).Draw(t, "cuts")
	slices.Sort(cuts)
	slices.Reverse(cuts)
	w.Cuts = ranking.Cuts{Cut: cuts[0], LearnCut: cuts[1], Earlier: cuts[2:]}
	return w
}

// value is the contract's definition: the window less the report's age in epochs.
func value(cuts ranking.Cuts, seq uint64) uint64 {
	if seq > cuts.Cut {
		return 0
	}
	window, age := len(cuts.Earlier), 0
	for _, cut := range cuts.Earlier {
		if seq <= cut {
			age++
		}
	}
	if window == rules.WindowAll {
		return 1
	}
	return uint64(window - age)
}

func TestCountFollowsTheContract(t *testing.T) {
	scheme := twoEvents(t)
	rapid.Check(t, func(t *rapid.T) {
		w := drawWindow(t)
		type ballot struct {
			event    int
			key      guard.Key
			reporter uint64
		}
		newest := map[ballot]uint64{}
		for _, vote := range w.Votes {
			v := value(w.Cuts, vote.Seq)
			if event := scheme.Match(&vote.Features, nil); v > 0 && event >= 0 {
				newest[ballot{event: event, reporter: vote.Reporter}] = v
			} else if v > 0 {
				for _, key := range scheme.divided.Keys(nil, &vote.Features) {
					newest[ballot{-1, key, vote.Reporter}] = v
				}
			}
		}
		events, guards := make([]Sum, 2), map[guard.Key]uint64{}
		for b, v := range newest {
			if b.event >= 0 {
				events[b.event] = Sum{Score: events[b.event].Score + v, Reporters: events[b.event].Reporters + 1}
			} else {
				guards[b.key] += v
			}
		}
		if got := w.Count(scheme); !slices.Equal(got.Events, events) || !maps.Equal(got.Guards, guards) || got.All != w.Load(Final) {
			t.Fatalf("got %+v, want %v and %v", got, events, guards)
		}
	})
}

func TestCountingOnEqualsCountingAfresh(t *testing.T) {
	scheme := twoEvents(t)
	rapid.Check(t, func(t *rapid.T) {
		w := drawWindow(t)
		earlier := *w
		earlier.Cuts.Cut = rapid.Uint64Range(w.Cuts.LearnCut, w.Cuts.Cut).Draw(t, "through")
		sums := earlier.Count(scheme)
		w.CountOn(scheme, sums, earlier.Cuts.Cut)
		if diff := cmp.Diff(w.Count(scheme), sums); diff != "" {
			t.Fatal(diff)
		}
	})
}

func TestASampleCanBeRebuiltFromAnyPartThatHoldsIt(t *testing.T) {
	scheme := twoEvents(t)
	rapid.Check(t, func(t *rapid.T) {
		w, limit := drawWindow(t), rapid.IntRange(0, 100).Draw(t, "limit")
		q := Query{At: Moment(rapid.IntRange(0, 1).Draw(t, "at")), Stride: rapid.Uint64Range(1, 20).Draw(t, "stride")}
		if rapid.Bool().Draw(t, "unmatched") {
			q.Unmatched = scheme
		}
		want, floor := w.Sample(q, limit)
		part := *w
		part.Votes = slices.DeleteFunc(slices.Clone(w.Votes), func(v Vote) bool {
			return !slices.ContainsFunc(want, func(d Drawn) bool { return d.Seq == v.Seq }) && rapid.Bool().Draw(t, "drop")
		})
		if diff := cmp.Diff(want, part.SampleFrom(q, floor)); diff != "" || len(want) > limit {
			t.Fatalf("%d votes were drawn\n%s", len(want), diff)
		}
	})
}

func TestASampleStandsForItsWindow(t *testing.T) {
	const reports, stride = 60_000, 40
	w := &Window{Cuts: ranking.Cuts{Cut: reports, Earlier: []uint64{40_000, 20_000, 0}}}
	for seq := range uint64(reports) {
		r := spot(0)
		vote, _ := reader.Vote("p", nil, seq+1, &r)
		w.Votes = append(w.Votes, vote)
	}
	var estimate uint64
	for _, d := range w.SampleFrom(Query{At: Final, Stride: stride}, 1) {
		estimate += d.Weight
	}
	if mass := w.Load(Final).Mass; estimate < mass*94/100 || estimate > mass*106/100 {
		t.Errorf("the sample stands for %d of %d", estimate, mass)
	}
}

func TestAMutedReporterHasNoVote(t *testing.T) {
	muting := *reader.Rules
	muting.Rulings = []rules.Ruling{{Seq: 1, By: "commander", Action: rules.Mute, Reporter: "spam"}}
	for reporter, want := range map[string]bool{"spam": false, "other": true, "": true} {
		if _, counts := NewReader(&muting).Vote("p", nil, 1, &report.Report{Reporter: reporter, Text: "dam burst"}); counts != want {
			t.Errorf("reporter %q counts: %v", reporter, counts)
		}
	}
}
