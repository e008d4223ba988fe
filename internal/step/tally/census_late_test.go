package tally

import (
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/base/wire"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// The model is the first cloudlet, whose census was taken at the ruling. A carrier gets the
// same reports after that, in any number of parts, and must count them alike.
func TestACarrierCountsUnderAClosingAsTheFirstCloudletDoes(t *testing.T) {
	const scope = 1
	settings := reader.Rules.Settings
	made := settings.End(5_000_000).Add(time.Minute)
	now := twoEvents(t)
	now.closings = []Closing{{Ruling: closing, At: made, Scope: catalog.ScopeID{Digest: scope}, Stands: true}}
	// At the ruling, the events' IDs were the other way round. So only a census tells which reports it closed.
	then := twoEventsUnder(t)
	swapped := *then.view
	swapped.Events = []catalog.ViewEvent{then.Events[1], then.Events[0]}
	swapped.Events[0].ID, swapped.Events[1].ID = 1, 2
	then.matcher = catalog.NewMatcher(&swapped, reader.Rules)
	judgement := Judgement{ruling: closing, closes: []catalog.ID{2}, before: then, after: then}

	rapid.Check(t, func(t *rapid.T) {
		size := rapid.Uint64Range(1, 30).Draw(t, "reports")
		through := rapid.Uint64Range(0, size).Draw(t, "before the ruling")
		faded := rapid.Uint64Range(0, size).Draw(t, "faded")
		home := &Window{Cuts: ranking.Cuts{Cut: size, LearnCut: size, Earlier: []uint64{faded}}}
		carrier, late := &Window{Cuts: ranking.Cuts{Cut: size, LearnCut: size, Earlier: []uint64{0}}}, &Window{}
		if through > faded {
			home.Cuts.Closed = map[uint64]uint64{closing: through}
		}
		for seq := uint64(1); seq <= size; seq++ {
			r := spot(rapid.IntRange(0, 2).Draw(t, "spot"))
			r.Reporter = rapid.SampledFrom([]string{"", "a", "b", "c", "d"}).Draw(t, "reporter")
			vote, _ := reader.Vote("p", nil, seq, &r)
			home.Votes = append(home.Votes, vote)
			r.Precedes, r.CountedElsewhere = 1, seq <= faded
			r.Origin = report.Origin{Latest: made.Add((time.Duration(seq) - time.Duration(through) - 1) * time.Second)}
			for w, by := range map[*Window]*Reader{carrier: reader, late: reader.OfLate()} {
				if standing := by.Standing("p", &r); standing != nil {
					vote, _ := by.Vote("p", nil, seq, standing)
					w.Votes = append(w.Votes, vote)
				}
			}
		}
		span := &Window{Cuts: ranking.Census{Through: through}.Cuts(), Votes: home.Votes}
		home.Censuses = Censuses{scope: TakeCensus(ranking.Census{Ruling: closing, Through: through}, judgement, size, span, span)}

		census := &Census{Census: ranking.Census{Ruling: closing}}
		parts := rapid.SliceOfN(rapid.Uint64Range(1, size), 0, 2).Draw(t, "parts")
		for _, reach := range append(slices.Sorted(slices.Values(parts)), size) {
			late.Cuts = ranking.Census{Through: reach}.Cuts()
			var w wire.Writer
			census.WithLate(ranking.LateCensus{Through: reach, Vocabulary: "v"}, judgement, late, late.SavedBefore(now.closings[0], settings)).Write(&w)
			in := wire.NewReader(w)
			if census = ReadCensus(in); in.End() != nil || !census.Whole() || census.Outline().Whole() != (len(census.late.list) == 0) {
				t.Fatalf("it comes back as %+v: %v", census, in.End())
			}
		}
		carrier.Censuses = Censuses{scope: census}
		got, want := carrier.Count(now), home.Count(now)
		if !maps.Equal(got.Events, want.Events) || !slices.Equal(got.Closed, want.Closed) {
			t.Fatalf("the carrier counts %+v with %v closed, and the first cloudlet %+v with %v", got.Events, got.Closed, want.Events, want.Closed)
		}
	})
}

func TestACensusGainsNoReportFromBeforeItsWindow(t *testing.T) {
	made := reader.Rules.Settings.End(5_000_000).Add(time.Minute)
	w := &Window{Cuts: ranking.Census{Through: 3}.Cuts()}
	for i, before := range []time.Duration{time.Hour, time.Second, -time.Second} {
		w.Votes = append(w.Votes, Vote{Seq: uint64(i + 1), Precedes: 1, CameMs: made.Add(-before).UnixMilli()})
	}
	for window, want := range map[int]int{6: 1, rules.WindowAll: 2} {
		settings := reader.Rules.Settings
		settings.Window = window
		if got := w.SavedBefore(Closing{At: made}, settings); len(got) != want || got[want-1].Seq != 2 {
			t.Errorf("with a window of %d it gains %d reports, want %d", window, len(got), want)
		}
	}
}

func TestCensusesThatShareTheirMatchesEqualThoseTakenAlone(t *testing.T) {
	before, after := twoEventsUnder(t), twoEvents(t)
	rapid.Check(t, func(t *rapid.T) {
		w, matches := drawWindow(t), Matches{}
		for ruling, closes := range []catalog.ID{1, 2, 1} {
			span, seen := ranking.Census{Ruling: uint64(ruling + 1), Through: rapid.Uint64Range(0, uint64(len(w.Votes))).Draw(t, "through")}, rapid.Uint64Range(0, 200).Draw(t, "seen")
			part, j := &Window{Cuts: span.Cuts(), Votes: w.Votes}, Judgement{span.Ruling, []catalog.ID{closes}, before, after}
			if got, want := matches.TakeCensus(span, j, seen, part, part), TakeCensus(span, j, seen, part, part); !reflect.DeepEqual(got, want) {
				t.Fatalf("the census is %+v, and alone it is %+v", got, want)
			}
		}
		if len(matches) != 2 || len(matches[matching{before, true, ""}]) > len(w.Votes) {
			t.Fatalf("it has matched under %d schemes", len(matches))
		}
	})
}
