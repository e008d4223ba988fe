package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// Conditions keep a ruling from being recorded after its author's view has gone stale.
type Conditions struct {
	// Seen is how many rulings the author knew of. A later one on the same subject refuses this one.
	Seen *uint64 `json:"seen,omitempty"`
	// Expires is when the author stops waiting for the answer, by the hubs' clock.
	Expires time.Time `json:"expires,omitzero"`
	// SeenIncident is the version of a closed event's incident that the author read, or 0 for none. A later handling refuses the closing.
	SeenIncident *int `json:"seen_incident,omitempty"`
	// GivesLastChange means that a LastChange of 0 is the author's own, who knew of no announcement.
	GivesLastChange bool `json:"-"`
}

// Conflict is the error for a ruling whose Conditions are not met.
type Conflict struct{ Reason string }

func (c *Conflict) Error() string { return c.Reason }

var errExpired = &Conflict{"the ruling did not reach the hubs in time, and was not recorded; make it again"}

func (c Conditions) expiredAt(at time.Time) bool { return !c.Expires.IsZero() && at.After(c.Expires) }

func (m *memory) checkConditions(r rules.Ruling, c Conditions) error {
	if c.expiredAt(r.At) {
		return errExpired
	}
	if c.Seen == nil {
		return nil
	}
	all, sameSubject := m.newest().rules.Rulings, m.sameSubjectAs(r)
	for _, other := range slices.Backward(all[min(*c.Seen, uint64(len(all))):]) {
		if sameSubject(other) {
			return &Conflict{fmt.Sprintf("%s has just ruled on this too (ruling %d, %s), so yours was not recorded; look again, and repeat it if it is still right",
				other.By, other.Seq, other.Action)}
		}
	}
	return nil
}

// checkIncident refuses a closing whose author has not read all that people have said of its incident.
// Otherwise it returns what this hub has read of that, so that a handling which it lacks refuses the closing too.
func (l *Ledger) checkIncident(r rules.Ruling, key string, c Conditions) (*handlingsRead, error) {
	newest, _ := l.NewestRules()
	closed := closedBy(r, newest.Rulings)
	if c.SeenIncident == nil || len(closed) != 1 {
		return nil, nil
	}
	l.mu.RLock()
	isRetry, read := l.mem.keys[key] != nil, &handlingsRead{l.mem.withWaitingMerges(closed[0]), l.mem.incidents.handlings.Len()}
	l.mu.RUnlock()
	if isRetry {
		return nil, nil
	}
	own, _ := l.Incident(closed[0])
	for _, event := range slices.Clone(read.Events) {
		in, _ := l.Incident(event)
		read.Events = append(read.Events, in.Events...)
		if in.ID != own.ID && in.Status != incident.Closed && in.HandledSince(0) != nil {
			return nil, &Conflict{fmt.Sprintf("%s is about to be merged with it, and someone has that incident in hand, so your ruling was not recorded; "+
				"read and close that incident first, or wait for the next ranking", in.ID)}
		}
	}
	if unseen := own.HandledSince(*c.SeenIncident); unseen != nil {
		return nil, &Conflict{fmt.Sprintf("%s has updated this incident since you read it, so your ruling was not recorded; read it again, and repeat the ruling if it is still right",
			cmp.Or(unseen.By, "someone"))}
	}
	return read, nil
}

// closedBy returns the events of a closing, or of the closing that an undo puts in force again.
func closedBy(r rules.Ruling, earlier []rules.Ruling) []string {
	isUndone := false
	for r.Action == rules.Undo && 0 < r.Undoes && r.Undoes <= uint64(len(earlier)) {
		r, isUndone = earlier[r.Undoes-1], !isUndone
	}
	if isUndone || !r.Action.Closes() {
		return nil
	}
	return r.Events
}

// withWaitingMerges returns an event, and those that rulings join to it which no ranking follows yet.
func (m *memory) withWaitingMerges(event string) []string {
	overlay, events := m.catalog().Overlay(), []string{event}
	merges := slices.DeleteFunc(slices.Clone(m.newest().rules.InForce()), func(r rules.Ruling) bool {
		return r.Action != rules.Merge || m.latest != nil && r.FromEpoch <= m.latest.Epoch
	})
	for i := 0; i < len(events); i++ {
		isIt := func(other string) bool { return overlay.Shown(numberOf(other)) == overlay.Shown(numberOf(events[i])) }
		for j, r := range merges {
			if slices.ContainsFunc(r.Events, isIt) {
				events, merges[j].Events = append(events, r.Events...), nil
			}
		}
	}
	return events
}

// checkRenumbered refuses an author once after a restore, if Seen covers another's later ruling on the same subject.
// A restore gives the numbers of lost rulings out again, so the author may have seen a lost one.
func (l *Ledger) checkRenumbered(r rules.Ruling, key string, c Conditions) error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	m := &l.mem
	undoesNothing := r.Action == rules.Undo && r.Undoes == 0
	if c.Seen == nil || m.rebornAt.IsZero() || m.keys[key] != nil || undoesNothing {
		return nil
	}
	sameSubject := m.sameSubjectAs(r)
	for _, other := range m.newest().rules.Rulings {
		if other.Seq > *c.Seen || other.At.Before(m.rebornAt) || other.By == r.By || !sameSubject(other) {
			continue
		}
		if told, _ := l.toldOfRestore.Swap(r.By, m.rebornAt.UnixNano()); told == m.rebornAt.UnixNano() {
			return nil
		}
		return &Conflict{fmt.Sprintf("the hubs were restored, and ruling %d is now a %s by %s, so yours was not recorded; look again, and repeat it if it is still right",
			other.Seq, other.Action, other.By)}
	}
	return nil
}

// repeatedBy returns the ruling in force to which r would add nothing, or nil.
// Only the newest on its subject can be: after any other, the same words may
// mean something new.
func (m *memory) repeatedBy(r rules.Ruling) *rules.Ruling {
	sameSubject := m.sameSubjectAs(r)
	for _, last := range slices.Backward(m.newest().rules.InForce()) {
		if !sameSubject(last) {
			continue
		}
		if !sameDecision(last, r) || m.noted()[last.Seq] || m.cameBackSince(last) {
			return nil
		}
		return &last
	}
	return nil
}

// sameDecision leaves out who ruled and why, and the order of the events.
func sameDecision(a, b rules.Ruling) bool {
	b.By, b.Note = a.By, a.Note
	a.Events, b.Events = slices.Sorted(slices.Values(a.Events)), slices.Sorted(slices.Values(b.Events))
	return sameRequest(a, b)
}

// cameBackSince reports whether an event that r took off the board is on it again.
func (m *memory) cameBackSince(r rules.Ruling) bool {
	return r.Action.ClearsLate() && slices.ContainsFunc(r.Events, func(event string) bool {
		id := m.catalog().Overlay().Shown(numberOf(event))
		ranked := r.Action.Closes() && m.latest != nil && m.latest.Epoch >= r.FromEpoch &&
			slices.ContainsFunc(m.latest.Events, func(e ranking.Event) bool { return e.ID == id.String() })
		return ranked || m.announcedLate(id, r.LastChange)
	})
}

// sameSubjectAs returns a function that reports whether another ruling concerns the same event, sender or place.
func (m *memory) sameSubjectAs(a rules.Ruling) func(rules.Ruling) bool {
	now, overlay := m.newest().rules, m.catalog().Overlay()
	a = now.Original(a)
	return func(b rules.Ruling) bool {
		if b = now.Original(b); len(a.Events) == 0 && len(b.Events) == 0 {
			return a.Reporter == b.Reporter && a.Name == b.Name
		}
		return slices.ContainsFunc(a.Events, func(x string) bool {
			return slices.ContainsFunc(b.Events, func(y string) bool { return overlay.Shown(numberOf(x)) == overlay.Shown(numberOf(y)) })
		})
	}
}
