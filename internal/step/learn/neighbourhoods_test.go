package learn

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// drawRegion returns the crowds of a few towns, eastM from origin. All regions draw their names from the same few.
func drawRegion(t *rapid.T, eastM int64) (crowds []crowd) {
	towns := rapid.Int64Range(1, 4).Draw(t, "towns")
	site := func(label string) *geo.Point { return at(eastM+rapid.Int64Range(0, towns-1).Draw(t, label)*35_000, 0) }
	for range rapid.IntRange(1, 8).Draw(t, "events") {
		text := rapid.SampledFrom([]string{"fire at ", "gas leak at ", "flooding at "}).Draw(t, "trouble") +
			rapid.SampledFrom([]string{"Cypress School", "Heron Market", "Main Street", "Rusty Swing"}).Draw(t, "name")
		home := site("home")
		scene := home.Move(rapid.Int64Range(-3000, 3000).Draw(t, "east"), rapid.Int64Range(1000, 3000).Draw(t, "north"))
		size := rapid.SampledFrom([]int{0, 1, 2, 5, 40})
		shelter := site("shelter")
		crowds = append(crowds,
			crowd{n: size.Draw(t, "witnesses"), text: text, site: home, at: &scene, scatterM: 30},
			crowd{n: size.Draw(t, "unpinned"), text: text, site: home},
			crowd{n: size.Draw(t, "from home"), text: text, site: home, at: home, scatterM: 1500},
			crowd{n: size.Draw(t, "evacuees"), text: text, site: shelter, at: shelter, scatterM: 20})
	}
	return crowds
}

// groupsOf numbers the groups of the first n pieces of evidence, in order of appearance. Zero is no group.
func groupsOf(w *world, n int) []int {
	in := w.input()
	for i := range in.Evidence {
		in.Evidence[i].Seq = uint64(i)
	}
	numbers, known := make([]int, n), map[*group]int{}
	for _, it := range findGroups(in, fitMixture).items {
		if it.Seq < uint64(n) && !it.loose() {
			if known[it.group] == 0 {
				known[it.group] = len(known) + 1
			}
			numbers[it.Seq] = known[it.group]
		}
	}
	return numbers
}

func TestAFarRegionChangesNoGroupHere(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		here, far := drawRegion(rt, 0), drawRegion(rt, rapid.Int64Range(500_000, 2_000_000).Draw(rt, "gap"))
		alone := newWorld(t, 1).tell(here...)
		want := groupsOf(alone, len(alone.evidence))
		if got := groupsOf(newWorld(t, 1).tell(slices.Concat(here, far)...), len(want)); !slices.Equal(got, want) {
			rt.Fatalf("the groups are %v beside a far region, and %v alone", got, want)
		}
	})
}

// floodAcross has two neighbourhoods hear of one flood, and returns what is wrong with its events.
func floodAcross(t *testing.T, edge int64, seed uint64) error {
	flood := crowd{event: "flood", n: 100, text: "flooding|the street is flooded", at: at(-3000, 0), to: at(3000, 0), scatterM: 150}
	west, east := flood, flood
	west.site, east.site = at(edge-10_000, 0), at(edge+10_000, 0)
	// Each of those is the nearest of a row of cloudlets, so the two are in different neighbourhoods.
	w := newWorld(t, seed)
	w.rules.Sites = map[string]geo.Point{}
	for i := range int64(5) {
		w.rules.Sites[fmt.Sprint("w", i)], w.rules.Sites[fmt.Sprint("e", i)] = west.site.Move(-4000*i, 0), east.site.Move(4000*i, 0)
	}
	w.tell(west, east).review()
	if _, faults := w.judge(); len(faults) > 0 {
		return fmt.Errorf("%v", faults)
	}
	return nil
}

func TestAFloodIsOneEventWhereverTheEdgeFalls(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		if err := floodAcross(t, rapid.Int64Range(-4000, 4000).Draw(rt, "edge"), rapid.Uint64().Draw(rt, "seed")); err != nil {
			rt.Fatal(err)
		}
	})
}

// One draw in 3,000 leaves a gap like this one's, of 470 m.
func TestAFloodIsOneEventHoweverItsPinsFall(t *testing.T) {
	if err := floodAcross(t, 0, 0x420); err != nil {
		t.Error(err)
	}
}

func TestABridgeThat400CloudletsNameInTenWaysIsOneEvent(t *testing.T) {
	const names = "Pelican Bridge|Puente Pelicano|Rusty Swing|Old Pelican|Gator Span|Big Hank|Lazy Gus|Mudback Crossing|Tinville Bridge|Route Nine Bridge"
	var texts []string
	for name := range strings.SplitSeq(names, "|") {
		texts = append(texts, "bridge is down at "+name)
	}
	crowds := []crowd{{event: "bridge", n: 60, text: strings.Join(texts, "|"), at: at(0, 0), scatterM: 30}}
	for i := range int64(400) {
		site := at((i%20-10)*20_000, (i/20-10)*20_000)
		// One in ten has come from the bridge, and pins it.
		if crowds = append(crowds, crowd{event: "bridge", n: 2, text: texts[i%10], site: site}); i%10 == i/40 {
			crowds = append(crowds, crowd{event: "bridge", n: 1, text: texts[i%10], site: site, at: at(0, 0), scatterM: 30})
		}
	}
	w := newWorld(t, 1).tell(crowds...)
	w.wantReview()
	if w.wantIDs(ids{"bridge": 1}); len(w.catalog.Events) != 1 {
		t.Errorf("the catalog has %d events", len(w.catalog.Events))
	}
}

func TestAReportFromAfarJoinsTheNamesakeInTheTownThatItGives(t *testing.T) {
	const text = "fire at Cypress School"
	// Two towns are called Garza. One has such a fire, and so has Belmar.
	garza, belmar, shelter := at(0, 0), at(200_000, 0), at(100_000, 60_000)
	w := newWorld(t, 1, rules.Place{Name: "Garza", At: *garza}, rules.Place{Name: "Garza", At: *at(100_000, 100_000)}, rules.Place{Name: "Belmar", At: *belmar})
	scenes := map[string]*geo.Point{"garza": at(1000, 1000), "belmar": at(201_000, 1000)}
	w.tell(
		crowd{event: "garza", n: 6, text: text, site: garza, at: scenes["garza"], scatterM: 30},
		crowd{event: "belmar", n: 60, text: text, site: belmar, at: scenes["belmar"], scatterM: 30},
		crowd{event: "garza", n: 20, text: text + " in Garza", site: shelter, at: shelter, scatterM: 20},
		crowd{event: "belmar", n: 20, text: text + " in Belmar", site: shelter, at: shelter, scatterM: 20},
	).wantReview()
	w.wantIDs(ids{"belmar": 1, "garza": 2})
	found, _ := w.judge()
	for truth, id := range found {
		if drawn := catalog.Outline(w.catalog.Find(id).Shape); !drawn.Holds(*scenes[truth], 0) || drawn.RadiusM > 300 {
			t.Errorf("the fire in %s is drawn as %v", truth, drawn)
		}
	}
}
