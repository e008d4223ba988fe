package history

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// Move is how many reports a ranking counts for one event that the last ranking to count them had for another.
type Move struct {
	From    string `json:"from"`
	To      string `json:"to"`
	Reports int    `json:"reports"`
}

// member is a report that a ranked event counts.
type member struct {
	cloudlet string
	seq      uint64
	report   *Report
}

// label is the event that a step counted a report for.
type label struct {
	event string
	step  int
}

// labels follows the ledger, a ranking at a time.
type labels struct {
	last map[member]label
	// remembersFrom is by cloudlet, as its steps have said, and forgettings counts how often it rose.
	remembersFrom, forgettings map[string]int
	// unknownThrough is, by cloudlet, the highest cut of a ranking that could not be recomputed.
	unknownThrough map[string]uint64
}

func newLabels() labels {
	return labels{map[member]label{}, map[string]int{}, map[string]int{}, map[string]uint64{}}
}

// checkMoves checks a ranking's moves, and then labels its reports.
func (j *judge) checkMoves(l labels, e entry, c comparison) {
	if e.Moved == nil {
		if slices.ContainsFunc(j.ledger, func(other entry) bool { return other.Moved != nil && other.step.Index < e.step.Index }) {
			j.fail(IDs, "%v does not say which reports it moves", e.Edition)
		}
		return
	}
	known := true
	for _, p := range e.step.Producers {
		j.checkMemory(l, e, p)
		if !c.recomputed {
			l.unknownThrough[p.ID] = max(l.unknownThrough[p.ID], p.Cut)
		}
		known = known && p.value(l.unknownThrough[p.ID]) == 0
	}
	got, want := map[Move]int{}, map[Move]int{}
	for _, m := range e.Moved {
		got[Move{From: m.From, To: m.To}] += m.Reports
	}
	for _, d := range e.Districts {
		for _, m := range d.Moved {
			if move := (Move{From: m.From, To: m.To}); !e.ranks(m.To) {
				got[move] += m.Reports
			} else if got[move] != m.Reports {
				j.fail(IDs, "%v of %s gives the move %v, and the whole gives %v", e.Edition, d.District, m, e.Moved)
			}
		}
	}
	for event, members := range c.members {
		for _, m := range members {
			was, counted := l.last[m]
			if told := was.step >= l.remembersFrom[m.cloudlet] && !slices.Contains(e.MovedWithout, m.cloudlet); counted && told && was.event != event {
				want[Move{From: was.event, To: event}]++
			}
			l.last[m] = label{event, e.step.Index}
		}
	}
	if !known {
		return
	}
	if !maps.Equal(got, want) {
		j.fail(IDs, "%v gives the moves %v, and the receipts give %v", e.Edition, got, want)
	}
	for _, reports := range want {
		j.verdict.Moved += reports
	}
}

// checkMemory checks that only a fault keeps a cloudlet's moves out of a ranking.
func (j *judge) checkMemory(l labels, e entry, p Producer) {
	if !j.mayBeUnreachable(p.ID, e) {
		if j.verdict.Movers++; slices.Contains(e.MovedWithout, p.ID) {
			j.fail(IDs, "%v lacks the moves of %s, which no fault kept away", e.Edition, p.ID)
		}
	}
	if p.RemembersFrom == 0 {
		return
	}
	if before := l.remembersFrom[p.ID]; before != 0 && p.RemembersFrom > before {
		if l.forgettings[p.ID]++; l.forgettings[p.ID] > j.lossesOfMemory(p.ID, e.seen) {
			j.fail(IDs, "%v says that %s has forgotten the rankings before step %d, and nobody had touched its folder", e.Edition, p.ID, p.RemembersFrom)
		}
	}
	l.remembersFrom[p.ID] = p.RemembersFrom
}

// lossesOfMemory counts what may have made a cloudlet forget the rankings so far. Each excuses that once.
func (j *judge) lossesOfMemory(id string, until time.Time) (n int) {
	note := func(its bool, at time.Time) {
		if its && at.Before(until) {
			n++
		}
	}
	for _, f := range j.Forks {
		note(f.Cloudlet == id, f.At)
		note(f.Cloudlet == id && f.Clone, f.At) // The hubs may go from one process to the other, and back.
	}
	for _, b := range j.Bans {
		note(b.Kind == Retired && b.Subject == id, b.Begins.Sent)
	}
	for _, f := range j.Faults {
		// A mirror brings back the log, and nothing beside it.
		note(strings.HasPrefix(f.Kind, "mirrored-") && slices.Contains(f.Nodes, id), f.From)
	}
	for _, r := range j.Restores {
		note(true, r.At)
	}
	return n
}

// mayBeUnreachable reports whether anything kept a cloudlet from the hubs when a ranking was published, or shortly before.
func (j *judge) mayBeUnreachable(id string, e entry) bool {
	since := e.PublishedAt.Add(-j.Rejoin())
	touches := func(node string) bool { return node == id || slices.Contains(j.Hubs, node) }
	faulted := slices.ContainsFunc(j.Faults, func(f Fault) bool {
		return f.From.Before(e.seen) && f.To.After(since) && slices.ContainsFunc(f.Nodes, touches)
	})
	_, retired := j.banned(Retired, id, since, e.seen)
	return faulted || retired || j.Attached && j.wasSilent(id, since, e.PublishedAt)
}

// wasSilent reports whether a cloudlet left a report unanswered time after time, between two times. An attached run has no other sign of its faults.
func (j *judge) wasSilent(id string, from, to time.Time) bool {
	const inARow = 3 // An impatient sender hangs up on some tries itself.
	for _, r := range j.Reports {
		unanswered := 0
		for _, a := range r.Attempts {
			if r.Cloudlet != id || a.Status != 0 || a.Sent.Before(from) || a.Done.After(to) {
				unanswered = 0
			} else if unanswered++; unanswered == inARow {
				return true
			}
		}
	}
	return false
}
