package custody

import (
	"maps"
	"slices"

	"crest/internal/hub/ledger"
	"crest/internal/model/report"
)

// withReadyCarriers gives each Until of a decision that is zero. Copies that a carrier cannot make ready count as if
// it did not hold them, so another carrier gets them, and no other run waits. That carrier is asked again next time.
func (s situation) withReadyCarriers(settled, next []ledger.Custody, makeReady func(carrier string, runs report.Runs) (until int64, _ error)) []ledger.Custody {
	s.fleet = maps.Clone(s.fleet)
	for {
		unready := runsBy(slices.DeleteFunc(slices.Clone(next), func(c ledger.Custody) bool { return c.Until != 0 }), func(c ledger.Custody) string { return c.Carrier })
		allAreReady := true
		for _, id := range slices.Sorted(maps.Keys(unready)) {
			until, err := makeReady(id, unready[id])
			if err != nil {
				carrier := s.fleet[id]
				carrier.held = carrier.held.Without(unready[id])
				s.fleet[id], allAreReady = carrier, false
			}
			for i, c := range next {
				if c.Until == 0 && c.Carrier == id {
					next[i].Until = until
				}
			}
		}
		if allAreReady {
			return next
		}
		next = s.decide(settled)
	}
}
