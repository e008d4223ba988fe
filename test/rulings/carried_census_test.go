package rulings

import (
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// carryAsExported is carry, with copies that are read as from their first cloudlet's site. Those that have left the window have lapsed.
func (s *story) carryAsExported() *story {
	timing, from := s.rules.Settings, len(s.logs["p1"])
	s.carry()
	for i := range s.logs["p0"] {
		r := &s.logs["p1"][from+i].Report
		r.FormerSite, r.Origin.ID = (*report.Site)(s.rules.Site("p0")), report.OriginID{Producer: "p0", Counter: uint64(i + 1)}
		r.CountedElsewhere = timing.EpochOf(r.Origin.Latest)+int64(timing.Window) <= s.epoch
	}
	s.rules.Carried = []rules.Carried{{Run: report.Run{First: report.OriginID{Producer: "p0", Counter: 1}, Count: uint64(len(s.logs["p0"]))}, CountedBy: "p1"}}
	return s
}

func TestCarriedClosedReportsCountForNoNeighbourThatGrows(t *testing.T) {
	t.Parallel()
	s, _ := withNeighbour(t, downBridge, 5000, downBridge.text)
	s.rule(rules.Resolve, "E-2")
	s.next()
	s.carryAsExported().next().want(rows{"E-1": 45})

	s, other := withNeighbour(t, downBridge, 5000, downBridge.text)
	s.rule(rules.Resolve, "E-1")
	s.next()
	s.tell(other.named("more", 100)).next()
	s.next().want(rows{"E-2": 103})
	s.carryAsExported().next().want(rows{"E-2": 103})
}

func TestEarlierReportersAreNotNewAtACarrier(t *testing.T) {
	t.Parallel()
	s := resolvedSchool(t, 3)
	for range 4 {
		s.next()
	}
	s.tell(school).next().want(rows{})
	s.carryAsExported().next().want(rows{})
}

func TestLapsedCopiesTeachNothing(t *testing.T) {
	t.Parallel()
	s := newStory(t, 3).tell(market.named("long ago", 3000))
	for range 3 {
		s.miss()
	}
	s.carryAsExported().next()
	if state := s.fold.State(); state.Mass > 0 || len(state.Catalog.Events) > 0 {
		t.Errorf("they weigh %d, make the stride %d, and have founded %d events", state.Mass, state.Stride, len(state.Catalog.Events))
	}
}
