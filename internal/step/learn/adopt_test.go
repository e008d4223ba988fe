package learn

import (
	"slices"
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// town is a few events, each told in several ways.
var town = []crowd{
	{event: "bridge", n: 5, text: "Pigeon Bridge washed out|the bridge is gone|green bridge collapsed|Pigeon Bridge is down|Pigeon Bridge fell", at: at(0, 0), scatterM: 20},
	{event: "fire", n: 4, text: "fire at Mabolo Market|the market is burning|Mabolo Market on fire|fire at the fish stalls", at: at(1500, 0), scatterM: 20},
	{event: "home", n: 4, text: "no power at Maple Manor|no electricity at Maple Manor|power is out on Orchard Road", at: at(0, 1500), scatterM: 20},
	{event: "tree", n: 3, text: "tree down on Tank Road|fallen tree on Tank Road|tree fell by Zorka", at: at(-900, -900), scatterM: 20},
	{event: "crash", n: 3, text: "car crash at Elm Street and Salinas Road", at: at(2500, 2500), scatterM: 20},
	{event: "flood", n: 3, text: "Coral Street is flooded|flooding in the house|Coral Street flooded", at: at(0, -2500), scatterM: 60},
}

func TestOneMoreReportInASmallScene(t *testing.T) {
	for _, c := range []crowd{
		{event: "bridge", text: "the bridge by the bait shop is gone"},
		{event: "bridge", text: "the one lane bridge going to Hatchers is washed away"},
		{event: "fire", text: "Mabolo public market is burning"},
		{event: "fire", text: "fire near the mabollo terminal"},
		{event: "home", text: "Maple Manor Nursing Center has no power"},
		{event: "bridge", text: "the bridge on Route 57 is washed out"},
		{event: "fire", text: "fire on Pelican Court"},
		{event: "home", text: "Maple Senior Apartments needs diesel"},
		{event: "flood", text: "Tarpon Street is under water"},
		{event: "flood", text: "Marlin Street is flooded", at: at(600, -2500)},
		{event: "flood", text: "the levee broke", at: at(250, -2500), accuracyM: 1500},

		{event: "own", text: "kitchen fire at 58 Poplar Drive"},
		{event: "own", text: "my house is on fire", at: at(3000, -1000)},
		{event: "own", text: "fire at Heron School"},
		{event: "own", text: "Heron Bridge collapsed"},
		{event: "own", text: "need insulin at 712 Orchard Road"},
		{event: "own", text: "no power at the Hendersons"},
		{event: "own", text: "need insulin at 14 Birch Street", at: at(170, 1500)},
		{event: "own", text: "a tree fell on my garage on Juniper Way"},
		{event: "own", text: "car crash at Elm Street and Dupree Avenue"},
		{event: "own", text: "the bridge by the bait shop is gone", at: at(30_000, 0), accuracyM: 900},
		{event: "own", text: "my house is flooded", at: at(4000, -2500)},
	} {
		t.Run(c.text, func(t *testing.T) {
			for seed := range uint64(3) {
				c.n = 1
				w := newWorld(t, seed).tell(append(slices.Clip(town), c)...)
				w.wantReview()
				labels := w.labels()
				last := len(labels) - 1
				if first := slices.Index(labels, labels[last]); labels[last] == 0 || w.truth[first] != c.event {
					t.Fatalf("seed %d: it is in %v with %q, want it with %q", seed, labels[last], w.truth[first], c.event)
				}
				w.wantReview()
			}
		})
	}
}

func TestOtherTalkOfAPlaceDoesNotHideItsOneReport(t *testing.T) {
	for _, place := range []string{"Zork Mall", "Zork"} {
		for n := 1; n <= 3; n++ {
			w := newWorld(t, 1).tell(crowd{event: "fire", n: 1, text: "fire at " + place}, crowd{n: n, text: "come to " + place + " quick"})
			for range 2 {
				if w.wantReview(); w.labels()[0] == 0 {
					t.Errorf("the fire at %s is in no event, beside %d reports of no kind", place, n)
				}
			}
		}
	}
}

// A guess must not hide a second event once that has reports enough.
func TestAGuessIsTakenBack(t *testing.T) {
	second := crowd{event: "bridge", n: 1, text: "heron bridge collapsed"}
	w := newWorld(t, 1).tell(append(slices.Clip(town), second)...)
	w.wantReview()
	if labels := w.labels(); labels[len(labels)-1] != labels[0] {
		t.Fatal("the lone report was not taken for the first bridge")
	}
	second.event, second.n = "second", fewestSampled
	if said := w.tell(append(slices.Clip(town), second)...).review(); len(said) != 1 {
		t.Errorf("announced %q, want one split", said)
	}
	if labels := w.labels(); labels[len(labels)-1] == labels[0] || labels[len(labels)-1] == 0 {
		t.Errorf("the second bridge is in %v, and the first in %v", labels[len(labels)-1], labels[0])
	}
}

func TestAnEventLeavesAPinThatProvesToBeAPlaceholder(t *testing.T) {
	mill := rules.Place{Name: "Mill Bridge", At: *at(0, 5000)}
	w := newWorld(t, 1, mill, rules.Place{Name: "Cypress School", At: *at(5000, 0)})
	gas := crowd{event: "gas", n: 1, text: "gas leak at Mill Bridge", at: at(0, 0)}
	w.tell(gas).wantReview()
	gas.n = 6
	w.tell(gas, crowd{event: "fire", n: 3, text: "fire at Cypress School", at: at(0, 0)}).wantReview()
	if got := w.catalog.Events[0].Shape; len(got) != 1 || got[0].Centre != mill.At {
		t.Errorf("the leak is at %v, want %v", got, mill.At)
	}
}

func TestTroublesNearOneLandmarkStayApartInAnyOrder(t *testing.T) {
	mill := rules.Place{Name: "Mill Bridge", At: *at(0, 0)}
	lat, lon := mill.At.Degrees()
	texts := append(slices.Repeat([]string{"we need insulin"}, 3), slices.Repeat([]string{"a house is on fire"}, 4)...)
	for range 2 {
		slices.Reverse(texts)
		w := newWorld(t, 1, mill)
		for i, text := range texts {
			r := report.Report{Text: text, Landmark: &report.Landmark{Name: mill.Name, Lat: lat, Lon: lon}}
			w.evidence = append(w.evidence, Evidence{Features: w.extractor.Extract(&r, shelter), Site: shelter, Reporter: uint64(i), Value: 1, Weight: 1})
			w.truth = append(w.truth, text)
			w.wantReview()
			w.wantIDs(nil)
		}
	}
}
