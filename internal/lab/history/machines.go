package history

import (
	"slices"
	"strings"
	"time"
)

const (
	// bootTime is how long a node may take to open its log once its machine has power.
	bootTime = time.Second
	// stopTime is how long a hub may take to end after an error.
	stopTime = 2 * time.Second
)

// PowerCut is a time for which a node's machine was off.
type PowerCut struct {
	Node    string
	Off, On time.Time
}

// Crash is a node that ended unasked. Its Words begin with the node's ID.
type Crash struct {
	At    time.Time
	Words string
}

// isLastPlaced reports whether a cut is right for the last epoch's end that its cloudlet could place, of those up to end.
func (j *judge) isLastPlaced(l *log, cut uint64, end time.Time) bool {
	for j.rebootsMayHide(l, end) {
		end = end.Add(-j.Settings.Epoch())
		if _, by := l.misplaced(cut, end); by <= j.epsilon() {
			return true
		}
	}
	return false
}

// rebootsMayHide reports whether a cloudlet may be unable to tell which reports came before an epoch's end. That takes a boot that
// may have saved a report without hearing a hub: it lost power again. The power must first have failed before any report that was sent after
// the end had its receipt, and have last returned after the end. No ranking of an epoch that ended meanwhile may count the cloudlet.
func (j *judge) rebootsMayHide(l *log, end time.Time) bool {
	nextReceipt := j.Watched
	for _, s := range l.saved {
		if s.sent.After(end) && s.confirmed.Before(nextReceipt) {
			nextReceipt = s.confirmed
		}
	}
	cuts := slices.DeleteFunc(slices.Clone(j.PowerCuts), func(c PowerCut) bool { return c.Node != l.Cloudlet })
	last := slices.IndexFunc(cuts, func(c PowerCut) bool { return c.On.Add(bootTime).After(end) })
	for i := 0; i+1 < len(cuts) && last >= 0 && end.After(j.Began); i++ {
		off, on := cuts[i].Off, cuts[max(i+1, last)].On
		counts := func(e entry) bool {
			return e.Counts(l.Cloudlet) && (e.EndsAt.Equal(end) || e.EndsAt.After(off.Add(j.epsilon())) && e.EndsAt.Before(on))
		}
		if off.Before(nextReceipt) && j.tookReports(l.Cloudlet, cuts[i].On, cuts[i+1].Off) && !slices.ContainsFunc(j.ledger, counts) {
			return true
		}
	}
	return false
}

// tookReports reports whether a cloudlet may have saved a report between two times.
func (j *judge) tookReports(cloudlet string, from, to time.Time) bool {
	return slices.ContainsFunc(j.Reports, func(r *Report) bool {
		return r.Cloudlet == cloudlet && slices.ContainsFunc(r.Attempts, func(a Attempt) bool { return a.Sent.Before(to) && a.Done.After(from) })
	})
}

// stoppedForRoom reports whether a hub stopped while its own disk was full, and said that this was why. A panic has another status.
// A stop frees its reserve, on which it must then go on. So it may stop only once, unless an earlier fault has left it no time to take a reserve.
func (j *judge) stoppedForRoom(c Crash) bool {
	id, rest, _ := strings.Cut(c.Words, " ")
	wasFull := slices.ContainsFunc(j.Faults, func(f Fault) bool {
		isEarlier := func(other Crash) bool {
			return strings.HasPrefix(other.Words, id+" ") && other.At.After(f.From) && other.At.Before(c.At)
		}
		mayLackReserve := j.faulty([]string{id}, f.From.Add(-j.Rejoin()), f.From) > 0
		return f.FillsDisk && f.strikes(id, c.At.Add(-stopTime), c.At) && (mayLackReserve || !slices.ContainsFunc(j.Crashes, isEarlier))
	})
	return wasFull && slices.Contains(j.Hubs, id) && strings.HasPrefix(rest, "ended (exit status 1)") && strings.Contains(rest, "no space left on device")
}
