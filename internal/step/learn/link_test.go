package learn

import (
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
)

// noisyTowns returns fires that are each pinned at the scene and from homes all over town, which makes a crowd noisy.
func noisyTowns() (crowds []crowd) {
	for i, name := range []string{"Heron Market", "Alder Clinic", "Tamsin Wharf", "Quill Library", "Osprey Stadium", "Juniper Church"} {
		town := at(int64(i)*30_000, -90_000)
		crowds = append(crowds,
			crowd{event: name, n: 20, text: "fire at " + name, site: town, at: new(town.Move(0, 2000)), scatterM: 30},
			crowd{event: name, n: 6, text: "fire at " + name, site: town, at: town, squareM: 9000})
	}
	return crowds
}

func TestReportsFromAfarNeverBridgeMoveOrCopyAScene(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		const text = "fire at Cypress School"
		var crowds []crowd
		scenes := []*geo.Point{at(0, 2000), at(rapid.Int64Range(30_000, 200_000).Draw(rt, "gap"), 2000)}
		for _, scene := range scenes {
			crowds = append(crowds, crowd{n: rapid.IntRange(4, 60).Draw(rt, "witnesses"), text: text, site: new(scene.Move(0, -2000)), at: scene, scatterM: 30})
		}
		for range rapid.IntRange(1, 6).Draw(rt, "shelters") {
			shelter := at(rapid.Int64Range(0, 10).Draw(rt, "east")*20_000, rapid.Int64Range(2, 6).Draw(rt, "north")*20_000)
			tellers := crowd{n: rapid.IntRange(1, 30).Draw(rt, "tellers"), text: text, site: shelter}
			if rapid.Bool().Draw(rt, "pinned") {
				tellers.at, tellers.scatterM = shelter, 20
			}
			crowds = append(crowds, tellers)
		}
		if rapid.Bool().Draw(rt, "noisy") {
			crowds = append(crowds, noisyTowns()...)
		}
		w := newWorld(t, rapid.Uint64().Draw(rt, "seed")).tell(crowds...)
		w.review()
		found := make([]int, len(scenes))
		for _, e := range filter(w.catalog.Events, func(e catalog.Event) bool { return len(e.Shape) > 0 && e.Called == "Cypress School" }) {
			drawn := catalog.Outline(e.Shape)
			i := 0
			if drawn.Holds(*scenes[1], 0) {
				i = 1
			}
			if found[i]++; !drawn.Holds(*scenes[i], 0) || drawn.RadiusM > 300 {
				rt.Fatalf("%v is drawn as %v", e.ID, drawn)
			}
		}
		if found[0] != 1 || found[1] != 1 {
			rt.Fatalf("the scenes have %v events", found)
		}
	})
}

func TestASceneTooLightToRankKeepsItsWitnessesFromAFarNamesake(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		const text = "fire at Cypress School"
		town := at(rapid.Int64Range(60_000, 200_000).Draw(rt, "gap"), 0)
		w := newWorld(t, rapid.Uint64().Draw(rt, "seed"))
		w.rules.Settings.K = 1
		w.tell(
			crowd{event: "light", n: rapid.IntRange(3, 8).Draw(rt, "witnesses"), text: text, site: town, at: new(town.Move(0, 2000)), scatterM: 30},
			crowd{event: "heavy", n: 150, text: text, site: at(0, 0), at: at(0, 2000), scatterM: 30},
			crowd{event: "heavy", n: 40, text: text, site: at(0, 250_000)})
		for epoch := range 2 {
			w.review()
			labels := w.labels()
			for i, truth := range w.truth {
				if truth == "light" && labels[i] == labels[len(labels)-41] {
					rt.Fatalf("epoch %d: report %d counts for the far fire", epoch, i)
				}
			}
		}
	})
}

func TestCountsAgreeWithAMap(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		var got counts[int]
		want, keys := map[int]int{}, rapid.SliceOfN(rapid.IntRange(0, 80), 0, 300).Draw(rt, "keys")
		for _, key := range keys {
			got.add(key)
			want[key]++
		}
		for key := range 81 {
			if got.of(key) != want[key] || got.total != len(keys) {
				rt.Fatalf("%d is counted %d times", key, got.of(key))
			}
		}
	})
}

func TestTwoLightTroublesAtOneBuildingStayApartInANoisyCrowd(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		crowds := noisyTowns()
		for i := range crowds {
			crowds[i].event = ""
		}
		size := rapid.IntRange(2, 5)
		crowds = append(crowds,
			crowd{event: "bridge", n: size.Draw(rt, "bridge"), text: "bridge is down at Fox Bridge", at: at(0, 0), scatterM: 30},
			crowd{event: "gas", n: size.Draw(rt, "gas"), text: "gas leak at Fox Bridge", at: at(0, 0), scatterM: 30})
		w := newWorld(t, rapid.Uint64().Draw(rt, "seed")).tell(crowds...)
		w.review()
		kindOf := map[catalog.ID]string{}
		for i, id := range w.labels() {
			if truth := w.truth[i]; truth != "" {
				if other, seen := kindOf[id]; id == 0 || seen && other != truth {
					rt.Fatalf("a report of the %s counts for %v, with those of the %s", truth, id, other)
				}
				kindOf[id] = truth
			}
		}
	})
}
