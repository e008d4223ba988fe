package rounds

import (
	"slices"
	"testing"
	"time"
)

func TestAnyLeaderKeepsADeadProducerWhoseVotesWereStored(t *testing.T) {
	for name, c := range map[string]struct {
		between func(*idleFleet)
		want    [][2]int
	}{
		"a new leader": {func(*idleFleet) {}, [][2]int{{2, 1}, {3, 0}}},
		"the record is damaged": {func(f *idleFleet) {
			record := f.ledger.KeptVotes(f.epoch(3))
			record[len(record)-1] ^= 1
		}, [][2]int{{2, 1}}},
		"the record is of another cut": {func(f *idleFleet) { f.ledger.KeepVotes(f.epoch(3), f.ledger.KeptVotes(f.epoch(2))) }, [][2]int{{2, 1}}},
		"another log has its place":    {func(f *idleFleet) { f.byID["p2"].mark.Log++ }, [][2]int{{2, 1}}},
	} {
		f := newIdleFleet(t, 3)
		f.config.Votes = f.ledger
		f.reportAt("p1", 25*time.Second, 35*time.Second)
		f.votes["p2"] = f.votes["p1"]
		f.runUntil(15 * time.Second)
		f.hangUp("p1")
		f.runUntil(201 * time.Second)
		f.succeed(202 * time.Second)
		c.between(f)
		f.call("p0")
		f.runUntil(251 * time.Second)
		f.call("p1")
		f.runUntil(301 * time.Second)
		if got := f.sizes(3); !slices.Equal(got, c.want) {
			t.Errorf("%s: the revisions have %v producers and missing, want %v", name, got, c.want)
		}
	}
}
