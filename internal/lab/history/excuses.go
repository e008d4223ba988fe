package history

import (
	"slices"
	"time"
)

// faulty counts the nodes that had a fault at some time between from and to.
func (j *judge) faulty(nodes []string, from, to time.Time) (n int) {
	for _, id := range nodes {
		if slices.ContainsFunc(j.Faults, func(f Fault) bool { return f.strikes(id, from, to) }) {
			n++
		}
	}
	return n
}

// strikes reports whether the node had this fault at some time between from and to.
func (f Fault) strikes(id string, from, to time.Time) bool {
	return f.From.Before(to) && f.To.After(from) && slices.Contains(f.Nodes, id)
}

// hubStart is how long a hub may take to vote again after its fault.
const hubStart = 5 * time.Second

// lackedMajority reports whether half of the hubs were out at one moment between from and to.
func (j *judge) lackedMajority(from, to time.Time) bool {
	halfOutAt := func(t time.Time) bool {
		return !t.Before(from) && t.Before(to) && 2*j.faulty(j.Hubs, t.Add(-hubStart), t.Add(time.Nanosecond)) >= len(j.Hubs)
	}
	from = from.Add(hubStart) // A fault that was over by from excuses nothing.
	return halfOutAt(from) || slices.ContainsFunc(j.Faults, func(f Fault) bool { return halfOutAt(f.From) })
}

// leadWasShaken reports whether a hub that led had a fault between from and to, or the hubs lacked a majority.
func (j *judge) leadWasShaken(from, to time.Time) bool {
	return j.faulty(j.leaders(from, to), from, to) > 0 || j.lackedMajority(from, to)
}

// leaders returns the hubs that may have led between from and to. If the lead changed hands, any may have.
func (j *judge) leaders(from, to time.Time) []string {
	leaders := j.Hubs
	for _, r := range j.Leaders {
		if r.At.Before(from) {
			leaders = []string{r.Value}
		} else if r.At.Before(to.Add(Failover)) {
			return j.Hubs
		}
	}
	return leaders
}
