package rulings

import (
	"cmp"
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// carryWithSite is carry, with copies that are read as from their first cloudlet's site.
func (s *story) carryWithSite() *story {
	for i := range s.logs["p0"] {
		r := &s.logs["p0"][i]
		r.FormerSite, r.Origin.ID = (*report.Site)(s.rules.Site("p0")), report.OriginID{Producer: "p0", Counter: uint64(i + 1)}
	}
	return s.carry()
}

func TestCarriedClosedReportsCountForNoNeighbourThatGrows(t *testing.T) {
	t.Parallel()
	s, other := withNeighbour(t, downBridge, 5000, downBridge.text)
	s.rule(rules.Resolve, "E-2")
	s.next()
	s.carryWithSite().next().want(rows{"E-1": 45})

	s, _ = withNeighbour(t, downBridge, 5000, downBridge.text)
	s.rule(rules.Resolve, "E-1")
	s.next()
	s.tell(other.named("more", 100)).next()
	s.next().want(rows{"E-2": 103})
	var wrong error
	if got := s.carryWithSite().next().rows(); got["E-2"] != 103 || len(got) != 1 {
		wrong = fmt.Errorf("it ranks %v", got)
	}
	knownbug.Always(t, "neighbour-takes-carried-closed-reports", wrong)
}

func TestEarlierReportersAreNotNewAtACarrier(t *testing.T) {
	t.Parallel()
	s := resolvedSchool(t, 3)
	for range 4 {
		s.next()
	}
	s.tell(school).next().want(rows{})
	s.carry()
	for i := range school.people { // Their first reports have lapsed.
		lapsed := &s.logs["p1"][i].Report
		lapsed.CountedElsewhere = true
		*lapsed = *cmp.Or(s.rules.Standing("p1", lapsed), &report.Report{})
	}
	var wrong error
	if b := s.next(); len(b.rows()) > 0 {
		wrong = fmt.Errorf("it is back: %v", b)
	}
	knownbug.Always(t, "carry-lifts-resolve", wrong)
}

func TestLapsedCopiesTeachNothing(t *testing.T) {
	t.Parallel()
	s := newStory(t, 3).tell(market.named("long ago", 3000)).carry()
	for i := range s.logs["p1"] {
		lapsed := &s.logs["p1"][i].Report
		lapsed.CountedElsewhere = true
		*lapsed = *cmp.Or(s.rules.Standing("p1", lapsed), &report.Report{PhotosOnly: true, Corrects: 1}) // which is no vote
	}
	s.next()
	if state := s.fold.State(); state.Mass > 0 || len(state.Catalog.Events) > 0 {
		t.Errorf("they weigh %d, make the stride %d, and have founded %d events", state.Mass, state.Stride, len(state.Catalog.Events))
	}
}
