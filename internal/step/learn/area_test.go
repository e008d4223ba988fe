package learn

import (
	"math"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
)

const eightKinds = "roof gone|need insulin|no power|house flooded|need drinking water|tree on the car|trapped upstairs|gas leak"

func flood(event string, n int, middle *geo.Point, sideM float64) crowd {
	return crowd{event: event, n: n, text: "street is flooded", at: middle, squareM: sideM}
}

func river(n int, bends ...*geo.Point) (crowds []crowd) {
	for i := range len(bends) - 1 {
		crowds = append(crowds, crowd{event: "flood", n: n, text: "street is flooded", at: bends[i], to: bends[i+1], scatterM: 80})
	}
	return crowds
}

// streetByStreet returns a flood over a 3 km square whose reports give their addresses.
func streetByStreet() (crowds []crowd) {
	for i, name := range strings.Fields("Oak Elm Dupree Landry Tarpon Galvez Marlin Pecan Sumner Ibis Alder Birch Cedar Dogwood Fulton Grant Hickory Juniper Kessler Laurel") {
		offset := int64(i/2)*330 - 1500
		from, to := at(-1500, offset), at(1500, offset)
		if i%2 == 1 {
			from, to = at(offset, -1500), at(offset, 1500)
		}
		crowds = append(crowds, crowd{event: "flood", n: 50, text: "flooded at %d " + name + " Street", at: from, to: to, scatterM: 25})
	}
	return crowds
}

var (
	schoolFire  = crowd{event: "fire", n: 30, text: "fire at Cypress School", at: at(300, 200), scatterM: 30}
	wardFlood   = crowd{event: "ward", n: 120, text: "flooding at Mercy Hospital", at: at(-600, 500), scatterM: 30}
	cityHomes   = crowd{event: "?", n: 6000, text: eightKinds, at: at(0, 0), squareM: 30_000}
	areaStories = []struct {
		name   string
		stride uint64
		// groundKm2 is the true area of the event "flood".
		groundKm2 float64
		crowds    []crowd
	}{
		{"a town", 2, 9, []crowd{flood("flood", 3000, at(0, 0), 3000), schoolFire, wardFlood}},
		{"a thin sample of a town", 100, 9, []crowd{flood("flood", 120, at(0, 0), 3000), schoolFire}},
		{"a few blocks", 1, 1.5, []crowd{flood("flood", 600, at(0, 0), 1200), schoolFire}},
		{"a city", 20, 100, []crowd{flood("flood", 5000, at(0, 0), 10_000), schoolFire, wardFlood}},
		{"a region", 100, 6400, []crowd{flood("flood", 3000, at(0, 0), 80_000), schoolFire}},
		{"two towns", 5, 9, []crowd{flood("flood", 600, at(0, 0), 3000), flood("other", 400, at(5000, 500), 3000)}},
		{"a winding river", 5, 12, river(250, at(0, 0), at(6000, 2000), at(7000, 8000), at(1000, 9000), at(-3000, 14_000))},
		{"thinning towards its edge", 5, 40, []crowd{{event: "flood", n: 2000, text: "street is flooded", at: at(0, 0), scatterM: 1200}}},
		{"street by street", 3, 9, streetByStreet()},
		{"with an outage", 5, 9, []crowd{flood("flood", 800, at(0, 0), 3000), {event: "outage", n: 700, text: "no power", at: at(500, 0), squareM: 3000}}},
		{"with other troubles in its wake", 3, 9, []crowd{
			flood("flood", 1200, at(0, 0), 3000), {event: "?", n: 900, text: "no power|trapped upstairs|need insulin", at: at(0, 0), squareM: 3000},
		}},
		{"among households", 50, 9, []crowd{flood("flood", 150, at(0, 0), 3000), cityHomes, schoolFire}},
		{"households alone", 50, 0, []crowd{cityHomes, schoolFire}},
		{"a town of households", 1, 0, []crowd{{event: "?", n: 2000, text: eightKinds, at: at(0, 0), scatterM: 1500}, schoolFire}},
		{"households with one commonest need", 20, 0, []crowd{{event: "?", n: 3000, text: "no power|no power|" + eightKinds, at: at(0, 0), squareM: 12_000}}},
	}
)

// Each epoch draws its reports anew, which is harder than the overlapping samples of a cluster.
func TestAreas(t *testing.T) {
	for _, story := range areaStories {
		t.Run(story.name, func(t *testing.T) {
			for seed := range uint64(2) {
				w := newWorld(t, seed)
				w.stride = story.stride
				var ids map[string]catalog.ID
				for range 3 {
					w.tell(story.crowds...).wantReview()
					w.wantIDs(ids)
					ids, _ = w.judge()
				}
				if story.groundKm2 == 0 {
					continue
				}
				shape := w.catalog.Find(ids["flood"]).Shape
				if km2 := groundKm2(shape); km2 > 2*story.groundKm2 {
					t.Errorf("seed %d: %d discs cover %.1f km², for an event of %.1f", seed, len(shape), km2, story.groundKm2)
				}
			}
		})
	}
}

// groundKm2 measures the union of discs on a lattice.
func groundKm2(shape []catalog.Disc) float64 {
	const steps = 100
	all, inside := catalog.Outline(shape), 0
	for i := range int64(steps * steps) {
		p := all.Centre.Move(all.RadiusM*(2*(i%steps)-steps)/steps, all.RadiusM*(2*(i/steps)-steps)/steps)
		if slices.ContainsFunc(shape, func(d catalog.Disc) bool { return d.Holds(p, 0) }) {
			inside++
		}
	}
	return float64(inside) * math.Pow(float64(2*all.RadiusM)/steps/1000, 2)
}

// A trouble that befalls one home at a time makes no area, even where nothing else is reported.
func TestHouseholdsOfOneKind(t *testing.T) {
	for seed := range uint64(4) {
		for _, households := range [][]crowd{
			append(streets(), crowd{event: "?", n: 150, text: "roof torn off", at: at(0, 0), scatterM: 1500}),
			{{event: "?", n: 1500, text: "need insulin", at: at(0, 0), squareM: 20_000}},
		} {
			w := newWorld(t, seed).tell(append(households, bridge)...)
			w.wantReview()
			w.wantIDs(nil)
		}
		w := newWorld(t, seed).tell(bridge, crowd{event: "razed", n: 500, text: "our house collapsed", at: at(3000, 3000), squareM: 2000})
		w.wantReview()
		w.wantIDs(nil)
	}
}

func TestAHouseThatIsToldOfFromAllOverTown(t *testing.T) {
	w := newWorld(t, 1).tell(bridge, crowd{event: "house", n: 40, text: "house on fire at 12 Oak Street", at: at(3000, 0), scatterM: 900})
	w.wantReview()
	w.wantIDs(nil)
}

// Each cell that has a pin of a kind has at least that one, so chance alone gives a kind two fifths of its own cells.
func TestThinHouseholdsOfManyKindsMakeNoArea(t *testing.T) {
	const texts = "we have no power|our roof collapsed|we need food|a tree fell on our car|we smell a gas leak|we need insulin"
	for seed := range uint64(60) {
		w := newWorld(t, seed).tell(bridge, crowd{event: "?", n: 320, text: texts, at: at(0, 0), squareM: 20_000})
		w.wantReview()
		for _, e := range w.catalog.Events {
			if w.gathered(e.ID) > 25 && e.Kind != "bridge" {
				t.Errorf("with seed %d, %d households are one event of the kind %s", seed, w.gathered(e.ID), e.Kind)
			}
		}
	}
}

func (w *world) gathered(id catalog.ID) int {
	return count(w.labels(), func(label catalog.ID) bool { return label == id })
}
