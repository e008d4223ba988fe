package outage

import (
	"testing"

	"crest/internal/model/ranking"
)

func TestUnchangedEventsHaveNoTrend(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(r *rig, ids []string){
		"a cut": func(r *rig, _ []string) { r.miss(cut, far, 3) },
		"one cut after another": func(r *rig, _ []string) {
			heal := cut(r, far)
			r.without(far)
			heal()
			r.miss(cut, near, 2)
		},
		"a merge that is undone": func(r *rig, ids []string) {
			merge := r.rule("merge", ids[0], ids[1])
			r.settled()
			r.rule("undo", merge)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, plan{window: "all"})
			r.tell(near, market, 20)
			r.tell(far, market, 20)
			r.tell(far, library, 30)
			r.tell(third, depot, 10)
			ids := r.ranked(market, library)
			before := r.settled()
			disturb(r, ids)
			r.settled()
			last := r.settled()
			for _, p := range r.history(before.Epoch) {
				for _, e := range p.Events {
					if e.Trend != ranking.Steady && e.Trend != ranking.Unknown {
						t.Fatalf("%s is %q in %v", e.ID, e.Trend, p)
					}
				}
			}
			r.await("the trend is known again", func(p published) bool { return p.Epoch > last.Epoch && p.at(library).Trend == ranking.Steady })
		})
	}
}
