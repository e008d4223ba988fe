package learn

import (
	"fmt"
	"slices"
	"testing"
)

// clusterByChains is the usual rival, single linkage: pins of one kind within a
// scene of each other are one event. To score it on a workload, give it to
// findGroups in Review and Grow.
func clusterByChains(s *sample, _ [][]*item, _ []claim) (groups []*group) {
	for _, spots := range s.spotsOfKind {
		for _, p := range spots.all {
			groups = append(groups, gatherGroup(p.value.pins))
		}
		for _, p := range spots.all {
			spots.near(p.at, s.sceneM, func(q *spot, _ int64) {
				if a, b := p.value.pins[0].group, q.pins[0].group; a != b {
					a.take(b)
				}
			})
		}
	}
	return s.join(remaining(groups), s.related)
}

func TestMixtureBeatsChains(t *testing.T) {
	failures := func(cluster method) (failed []string) {
		for _, s := range slices.Concat(mustMerge, mustStayApart) {
			w := newWorld(t, 0, s.places...).tell(s.crowds...)
			d := newDraft(nil, w.input())
			d.reconcile(findGroups(w.input(), cluster))
			w.catalog = d.finish()
			if _, faults := w.judge(); len(faults) > 0 {
				failed = append(failed, s.name)
			}
		}
		return failed
	}
	mixture, chains := failures(fitMixture), failures(clusterByChains)
	t.Logf("of %d scenarios, the mixture fails %q and chains fail %q", len(mustMerge)+len(mustStayApart), mixture, chains)
	if len(mixture) >= len(chains) {
		t.Error("the simpler method does as well")
	}
}

// BenchmarkReview shows how the work grows, also on inputs that are hard for an index.
func BenchmarkReview(b *testing.B) {
	for _, n := range []int{12_000, 100_000} {
		for _, c := range []struct {
			name   string
			crowds []crowd
		}{
			{"events", scattered(n/40, 40)},
			{"one point", []crowd{{n: n, text: "fire at Cypress School|" + troubles, at: at(0, 0)}}},
			{"one scene", []crowd{{n: n, text: "fire at Lot %d", at: at(0, 0), scatterM: 100}}},
			{"one name", []crowd{{n: n, text: "fire at Cypress School", at: at(0, 0), scatterM: 20_000}}},
			{"one town", []crowd{{n: n, text: "fire at Cypress School|" + troubles, at: at(0, 0), scatterM: 2000}}},
			{"no pins", []crowd{{n: n, text: "fire at Cypress School|fire at Lot %d"}}},
		} {
			b.Run(fmt.Sprint(c.name, "/", n), func(b *testing.B) {
				w := newWorld(b, 0).tell(c.crowds...)
				w.review()
				for b.Loop() {
					Review(w.catalog, w.input())
				}
			})
		}
	}
}
