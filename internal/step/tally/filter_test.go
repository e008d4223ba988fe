package tally

import (
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

func filtered(t interface{ Fatal(...any) }, s *Scheme, f Filter) *Scheme {
	narrow, err := ParseScheme(reader.Rules, append(slices.Clone(s.Entries), filterEntry+f.encode()))
	if err != nil {
		t.Fatal(err)
	}
	return narrow
}

func TestAKindCountsAsIfTheOtherTroubleHadNotBeenSent(t *testing.T) {
	known, kinds := twoEventsUnder(t), catalog.NewKinds(reader.Rules)
	rescue := feature.KindSet(1) << kinds.Number("rescue")
	whole, narrow := filtered(t, known, Filter{}), filtered(t, known, Filter{Kinds: rescue})
	rapid.Check(t, func(t *rapid.T) {
		w := drawWindow(t)
		for i := range w.Votes {
			if rapid.Bool().Draw(t, "rescue") {
				w.Votes[i].Kinds |= rescue
			}
		}
		// An aside says nothing, but still replaces what it corrects.
		others := *w
		others.Votes = slices.Clone(w.Votes)
		for i, v := range others.Votes {
			if v.Stance == feature.Happening && v.Kinds&rescue == 0 {
				others.Votes[i].Stance = feature.Aside
			}
		}
		want, got, all := others.Count(whole), w.Count(narrow), w.Count(whole)
		for i := range whole.Events {
			changeSum(want, i, func(s *Sum) { s.Disputed = all.Events[i].Disputed })
		}
		if diff := cmp.Diff(want, got, butLatest); diff != "" {
			t.Fatal(diff)
		}
	})
}

func TestAReportLiesWhereItsEventDoes(t *testing.T) {
	known := twoEvents(t)
	box := func(west, south, east, north float64) *Scheme {
		return filtered(t, known, Filter{SouthWest: geo.FromDegrees(south, west), NorthEast: geo.FromDegrees(north, east)})
	}
	first, second, dateLine := box(-89.2, 29.1, -89.1, 29.15), box(-89.2, 29.2, -89.1, 29.35), box(179, -18, -179, -16)
	at := func(lat, lon float64) report.Report {
		return report.Report{Text: "our house is flooded", Location: &report.Location{Lat: lat, Lon: lon}}
	}
	for name, c := range map[string]struct {
		report report.Report
		in     *Scheme
	}{
		"pinned at an event":      {spot(0), first},
		"naming an event":         {report.Report{Text: spot(0).Text}, first},
		"in no event":             {spot(2), second},
		"with no place":           {report.Report{Text: spot(2).Text}, nil},
		"west of the date line":   {at(-17.1234, 179.5123), dateLine},
		"east of the date line":   {at(-17.1234, -179.5123), dateLine},
		"across the world, alike": {at(-17.1234, 10.5123), nil},
	} {
		features := reader.Extractor.Extract(&c.report, nil)
		for i, s := range []*Scheme{first, second, dateLine} {
			if got := s.Admits(&features, nil); got != (s == c.in) {
				t.Errorf("a report %s: box %d admits it: %v", name, i, got)
			}
		}
	}
}

func TestAnEventKnownByNameLiesWhereItsMergedPartDoes(t *testing.T) {
	known := twoEvents(t)
	merged := known.Events[0]
	merged.Shape, merged.Parts = nil, known.Events[1:]
	entries := []string{filterEntry + (&Filter{SouthWest: geo.FromDegrees(29.2, -89.2), NorthEast: geo.FromDegrees(29.35, -89.1)}).encode()}
	for _, entry := range (&catalog.View{Events: []catalog.ViewEvent{merged}}).Entries() {
		entries = append(entries, catalogEntry+entry)
	}
	slices.Sort(entries)
	s, err := ParseScheme(reader.Rules, entries)
	if err != nil {
		t.Fatal(err)
	}
	features := reader.Extractor.Extract(&report.Report{Text: spot(0).Text}, nil)
	if s.Match(&features, nil) != 0 || !s.Admits(&features, nil) {
		t.Error("a report that names the survivor is not counted in the area of the merged event")
	}
}

func TestAFilterChangesNothingOfWhatARulingClosed(t *testing.T) {
	known := twoEvents(t)
	rescue := feature.KindSet(1) << catalog.NewKinds(reader.Rules).Number("rescue")
	whole, narrow := filtered(t, known, Filter{}), filtered(t, known, Filter{Kinds: rescue})
	rapid.Check(t, func(t *rapid.T) {
		w := drawWindow(t)
		others := *w
		others.Votes = slices.Clone(w.Votes)
		for i, v := range w.Votes {
			if rapid.Bool().Draw(t, "rescue") {
				w.Votes[i].Kinds |= rescue
				others.Votes[i].Kinds |= rescue
			} else if v.Stance == feature.Happening && !whole.Place(&v.Features, nil, w.closedUnder(whole).appendHeld(nil, &v)).Closed {
				others.Votes[i].Stance = feature.Aside
			}
		}
		want, got, all := others.Count(whole), w.Count(narrow), w.Count(whole)
		for i := range whole.Events {
			changeSum(want, i, func(s *Sum) { s.Disputed = all.Events[i].Disputed })
		}
		if diff := cmp.Diff(want, got, butLatest, cmpopts.IgnoreFields(Sums{}, "Totals", "Closed")); diff != "" {
			t.Fatal(diff)
		}
	})
}

func TestAFilterKeepsAClosedForward(t *testing.T) {
	known, forward := twoEvents(t), spot(1)
	rescue := feature.KindSet(1) << catalog.NewKinds(reader.Rules).Number("rescue")
	forward.Text = "Fwd: " + forward.Text
	vote, _ := reader.Vote("p", nil, 1, &forward)
	w := &Window{Votes: []Vote{vote}, Cuts: ranking.Cuts{Cut: 1, LearnCut: 1, Closed: map[uint64]uint64{closing: 1}}}
	if whole := w.Count(known).Events[1]; whole.Closed != 1 {
		t.Fatalf("with no filter the sum is %+v", whole)
	}
	if narrow := w.Count(filtered(t, known, Filter{Kinds: rescue})).Events[1]; narrow.Closed != 1 {
		t.Errorf("with a filter the sum is %+v", narrow)
	}
}
