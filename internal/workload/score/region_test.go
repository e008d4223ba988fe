package score

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/district"
	"crest/internal/model/report"
	"crest/internal/workload"
)

// know gives the run facts: each true event's scene, in km north of the equator, and each report's links.
func (r *run) know(kmNorth map[string]float64, links func(report int) []string) {
	var facts strings.Builder
	for i, l := range r.lines {
		if l.Truth != "" {
			writeJSON(&facts, workload.Facts{Producer: l.Producer, ID: l.ID, Lat: kmNorth[l.Truth] / 111, Lon: 1, Links: links(i)})
		}
	}
	r.Facts = strings.NewReader(facts.String())
}

func pinned(int) []string { return []string{workload.Ground} }

func TestRowsThatJoinFarScenes(t *testing.T) {
	type takes = map[string]int
	for name, c := range map[string]struct {
		takes takes
		want  string
	}{
		"a neighbour":            {takes{"main": all, "near": all}, "far_rows=0"},
		"strays":                 {takes{"main": all, "far": 4, "": all}, "far_rows=0"},
		"a fifth from afar":      {takes{"main": all, "far": 10}, "far_rows=1"},
		"a small event, whole":   {takes{"main": all, "small": all}, "far_rows=1"},
		"two phones of a few":    {takes{"main": 3, "far": 2}, "far_rows=0"},
		"far scenes, in chatter": {takes{"": all, "main": 9, "far": 8}, "far_rows=1"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRun(1, 6)
			for truth, n := range map[string]int{"main": 40, "near": 30, "far": 30, "small": 5, "": 10} {
				r.send(1, truth, n, "")
			}
			r.publish(1, nil, shown{"1", c.takes})
			r.know(map[string]float64{"near": 19, "far": 21, "small": 200}, pinned)
			r.expect(t, c.want)
		})
	}
}

func TestWithoutFactsAScenesPinsPlaceIt(t *testing.T) {
	for lat, want := range map[float64]string{1.1: "far_rows=0", 2: "far_rows=1"} {
		r := newRun(1, 6)
		r.send(1, "a", 5, "")
		r.send(1, "b", 5, "")
		r.reports.Reset()
		for i, lat := range []float64{1, 1, 1, 40, 50, lat, lat, lat, 1, 1} {
			r.lines[i].Location = &report.Location{Lat: lat, Lon: 1}
			writeJSON(&r.reports, r.lines[i])
		}
		r.publish(1, nil, shown{"1", map[string]int{"a": all, "b": all}})
		r.expect(t, want)
	}
}

func TestAnIDTurnsOnlyOnceItsOldEventHasLeftItsRow(t *testing.T) {
	r := newRun(2, 1)
	for i, sent := range []struct{ a, b int }{{20, 0}, {8, 12}, {12, 8}, {0, 4}, {2, 18}, {0, 20}} {
		epoch := int64(i + 1)
		r.send(epoch, "a", sent.a, "")
		r.send(epoch, "b", sent.b, "")
		r.publish(epoch, nil, shown{"1", map[string]int{"a": all, "b": all}})
	}
	result, err := r.score()
	if err != nil {
		t.Fatal(err)
	}
	var turned []int
	for i := range result.Epochs {
		turned = append(turned, result.inEpoch(i).TurnedIDs)
	}
	if !slices.Equal(turned, []int{0, 0, 0, 0, 1, 0}) || result.FollowedIDs != 1 {
		t.Errorf("of %d IDs, these turned in each epoch: %v", result.FollowedIDs, turned)
	}
}

// With one true event, the ceiling holds the reports that a plain search finds linked.
func TestTheCeilingHoldsTheLargestLinkedGroup(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		links := rapid.SliceOfN(rapid.SliceOfN(rapid.StringMatching("[a-h]"), 0, 2), 1, 14).Draw(t, "links")
		largest := 0
		for _, first := range links {
			names, size := slices.Clone(first), 0
			for range links {
				size = 0
				for _, other := range links {
					if slices.ContainsFunc(other, func(name string) bool { return slices.Contains(names, name) }) {
						names, size = append(names, other...), size+1
					}
				}
			}
			largest = max(largest, size)
		}
		r := newRun(3, 6)
		r.send(1, "a", len(links), "")
		r.know(nil, func(i int) []string { return links[i] })
		result, err := r.score()
		if err != nil {
			t.Fatal(err)
		}
		if l := result.Linked; l.Right != largest || (l.ShownOnce == 1) != (2*largest >= len(links)) {
			t.Fatalf("the largest group has %d of %d reports, but the ceiling holds %d and shows %d once", largest, len(links), l.Right, l.ShownOnce)
		}
	})
}

func TestTheCeilingKeepsNamesakesApartAndLearnsNoLinkEarly(t *testing.T) {
	r := newRun(2, 6)
	r.send(1, "a", 6, "")
	r.send(1, "b", 6, "")
	r.send(2, "a", 1, "")
	var err error
	r.DistrictK = 10
	r.Districts, err = district.Parse("districts", []byte(`{"type": "FeatureCollection", "features": [{"type": "Feature", "properties": {"id": "d", "name": "D"},
		"geometry": {"type": "Polygon", "coordinates": [[[0, -0.5], [2, -0.5], [2, 0.5], [0, 0.5], [0, -0.5]]]}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	r.know(map[string]float64{"b": 100}, func(i int) []string {
		return [][]string{{"x"}, {"x"}, {"y"}, {"y"}, {"z"}, nil, {"x"}, {"x"}, {"x"}, {"x"}, {"x"}, {"x"}, {"x", "y"}}[i]
	})
	r.expect(t, "linked_shown_once_first=1 linked_shown_once_mean=1.50 district_leaders=2 linked_district_shown_once=0.5000 linked_district_shown_once_first=0.0000")
}

func TestRefusesTheFactsOfAnotherWorkload(t *testing.T) {
	r := newRun(1, 6)
	r.send(1, "a", 1, "")
	r.Facts = strings.NewReader(`{"producer": "p2", "id": "0"}`)
	if _, err := r.score(); err == nil || !strings.Contains(err.Error(), "facts: line 1") {
		t.Errorf("error %v, want one that names the line", err)
	}
}
