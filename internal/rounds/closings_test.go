package rounds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/model/rules"
)

func TestAFleetThatIsBusyWithClosingsIsNotGivenUp(t *testing.T) {
	const events = 6
	f := newIdleFleet(t, 3, epochsOf(30*time.Second))
	for n := range events {
		f.tell(fmt.Sprint("p", n%3), "the house is on fire", 29+float64(n)/10, 5)
	}
	f.runUntil(35 * time.Second)
	f.amend(func(r *rules.Rules) {
		for _, e := range f.newest(0).Events {
			r.Rulings = append(slices.Clip(r.Rulings), rules.Ruling{
				Seq: uint64(len(r.Rulings) + 1), At: f.clock, FromEpoch: f.epoch(1), By: "ops", Action: rules.Resolve, Events: []string{e.ID},
			})
		}
	})
	f.deaf = func(string, int64) bool {
		return f.state.Learned == f.epoch(1) && f.clock.Before(benchStart.Add(68*time.Second))
	}
	f.runUntil(75 * time.Second)
	if got := f.sizes(1); len(f.state.Catalog.Orders) != events || !slices.Equal(got, [][2]int{{3, 0}}) {
		t.Errorf("after %d closings, the revisions have %v producers and missing", len(f.state.Catalog.Orders), got)
	}
}
