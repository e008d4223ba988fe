package rounds

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

// A fleet's votes would overflow the hub's line if they all left at the learning cut, and most would be sent again. So each quiet cloudlet
// has its turn, which the hub knows too. The turns take a part of the lead that the fleet's size and its hub's line have added.
const turnsShare, longestTurn = 16, 2500 * time.Millisecond

// turnOf returns how long after a cut a quiet cloudlet affirms it.
func turnOf(id string, at tally.Moment, s rules.Settings) time.Duration {
	turns := min(min(s.FleetLead, s.Lead())/turnsShare, longestTurn)
	if at != tally.Early || turns <= 0 || s.Lead() < urgentWithin {
		return 0
	}
	return time.Duration(xxhash.Sum64String(id) % uint64(turns))
}

// Turn returns how long after its cut a cloudlet waits before it answers the task.
func (t *Task) Turn(id string) time.Duration {
	if !t.IsStanding() {
		return 0
	}
	return turnOf(id, t.At(), t.Rules.Settings)
}
