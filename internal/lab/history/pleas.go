package history

import (
	"slices"
	"time"
)

// PossiblePlea is a Report.Aside that is no call, but may be a plea.
const PossiblePlea = "I feel dizzy"

// TickTime is how long a call whose sender ticked the box for danger may take from its receipt to the board.
const TickTime = 5 * time.Second

// Arrival says whether any hub showed a tick, when asked TickTime after its receipt.
type Arrival struct {
	Cloudlet string
	Seq      uint64
	Asked    time.Time
	Shown    bool
}

// checkArrivals holds a tick to its deadline if neither its cloudlet nor a hub has had a fault lately. The least budget has room for too few.
func (j *judge) checkArrivals() {
	for _, a := range j.Arrivals {
		from := a.Asked.Add(-TickTime - j.Rejoin())
		isThin := slices.ContainsFunc(j.Traffic, func(t Traffic) bool { return t.Cloudlet == a.Cloudlet && t.Budget <= leastBudget })
		if isThin || j.Slack > 0 || j.faulty(append([]string{a.Cloudlet}, j.Hubs...), from, a.Asked) > 0 {
			continue
		}
		if j.verdict.Ticks++; !a.Shown {
			j.fail(OnTime, "no hub showed the tick %d of %s at %s, %v after its receipt", a.Seq, a.Cloudlet, clock(a.Asked), TickTime)
		}
	}
}

const leastBudget = 12_000

// checkPossiblePleas wants each in one row of the doubtful list, and its sender's next word in that row, wherever that was sent.
func (j *judge) checkPossiblePleas(r Reading[CallList]) {
	rows, pleas := rowsOf(r.Value.Doubtful), map[string][][]CallPast{}
	for at, s := range j.settledWords {
		if s.Aside != PossiblePlea {
			continue
		}
		j.verdict.PossiblePleas++
		if pleas[s.Reporter] = rows[at]; len(rows[at]) != 1 {
			j.fail(Called, "%s has the possible plea %d of %s in %d rows", r.Hub, at.seq, at.cloudlet, len(rows[at]))
		}
	}
	for at, s := range j.settledWords {
		isIt := func(p CallPast) bool { return p.Producer == at.cloudlet && p.Seq == at.seq }
		if own := pleas[s.Reporter]; len(own) == 1 && !slices.ContainsFunc(own[0], isIt) {
			j.fail(Called, "%s lacks the word %d of %s in the row of its sender's possible plea", r.Hub, at.seq, at.cloudlet)
		}
	}
}
