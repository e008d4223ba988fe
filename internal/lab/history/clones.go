package history

import (
	"slices"
	"time"
)

// NoticeClone is how long a hub may take to notice a clone. Each of the two
// processes must have connected after the other.
const NoticeClone = 10 * time.Second

// checkClones checks that a cloudlet is not counted from when its clone must have
// been noticed until its loss is accepted, even if the clone has stopped: neither
// log holds all that was acknowledged.
func (j *judge) checkClones() {
	for _, clone := range j.Forks {
		noticed := clone.At.Add(NoticeClone)
		if clone.Clone && j.obscured(clone, noticed) || !slices.ContainsFunc(j.ledger, func(e entry) bool { return e.EndsAt.After(clone.At) }) {
			continue
		}
		if j.verdict.Forks++; !clone.Clone {
			continue
		}
		j.verdict.Clones++
		for _, e := range j.ledger {
			if e.EndsAt.After(noticed) && e.Counts(clone.Cloudlet) && j.lastAccepted(clone.Cloudlet, e.PublishedAt).Before(clone.At) {
				j.fail(Lost, "%v, which ended at %s, counts %s, which was cloned at %s", e.Edition, clock(e.EndsAt), clone.Cloudlet, clock(clone.At))
			}
		}
	}
}

// obscured reports whether another fault may have kept one leader from hearing
// both processes by the time until.
func (j *judge) obscured(clone Fork, until time.Time) bool {
	from := clone.At.Add(-j.Rejoin())
	return j.leadWasShaken(from, until) || slices.ContainsFunc(j.Faults, func(f Fault) bool {
		return f.Kind != CloneFault && f.strikes(clone.Cloudlet, from, until)
	})
}
