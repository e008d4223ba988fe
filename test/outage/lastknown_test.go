package outage

import (
	"reflect"
	"slices"
	"testing"

	"crest/internal/model/ranking"
)

func TestAnEventAtAMissingCloudletStaysAsLastKnown(t *testing.T) {
	r := start(t, plan{hubs: 3})
	r.tell(far, market, 6)
	r.tell(third, depot, 4)
	id := r.ranked(market, depot)[0]
	heal := cut(r, far)
	shown := func() {
		t.Helper()
		p := r.without(far)
		if len(p.LastKnown) != 1 || len(p.Events) != 1 || !slices.Equal(p.LastKnown[0].Missing, []string{p.Missing[0].ID}) {
			t.Fatalf("%v has as last known %+v", p, p.LastKnown)
		}
		known := p.LastKnown[0]
		if known.ID != id || !slices.ContainsFunc(r.history(known.Epoch-1), func(then published) bool {
			row := then.at(market)
			row.Trend = ranking.Unknown
			return then.Epoch == known.Epoch && then.EndsAt.Equal(known.EndsAt) && reflect.DeepEqual(row, known.Event)
		}) {
			t.Fatalf("%s was never ranked as %+v", id, known)
		}
	}
	shown()

	leader := r.nodes.Hubs[r.leader()]
	r.kill(leader)
	leader.Revive()
	shown()

	resolved := r.rule("resolve", id)
	r.await("the resolved event is not shown", func(p published) bool { return len(p.LastKnown) == 0 })
	r.rule("undo", resolved)
	r.await("the undo shows it again", func(p published) bool { return len(p.LastKnown) > 0 && p.LastKnown[0].ID == id })
	shown()

	heal()
	if p := r.settled(); len(p.LastKnown) > 0 || p.at(market).ID != id {
		t.Fatalf("%v has as last known %+v", p, p.LastKnown)
	}
}
