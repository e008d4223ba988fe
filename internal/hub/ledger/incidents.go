package ledger

import (
	"maps"
	"slices"

	"crest/internal/model/incident"
)

// ErrHandledSince refuses a word on an incident by someone who has not seen all of it.
var ErrHandledSince = &Conflict{"this incident has changed since you read it, so nothing was recorded; read it again"}

// handleCommand records a commander's word on an incident.
type handleCommand struct {
	incident.Handling
	// Known, unless nil, is how many handlings its author knew of. It is refused if a later one names one of its events.
	Known *int `json:"known,omitempty"`
}

type incidentMemory struct {
	handlings []incident.Handling
	sightings map[string]incident.Sighting
}

// Handle records a handling. The error is ErrHandledSince if known is set, and a later handling than those is of the same incident.
func (l *Ledger) Handle(h incident.Handling, known *int) error {
	_, err := l.submit(command{Handle: &handleCommand{h, known}})
	return err
}

// Handlings counts them.
func (l *Ledger) Handlings() int { return len(l.view().incidents.handlings) }

// Incidents returns what they are made from. It does not read the disk.
func (l *Ledger) Incidents() *incident.Record {
	l.mu.RLock()
	m, sightings := l.mem, maps.Clone(l.mem.incidents.sightings)
	l.mu.RUnlock()
	newest, lapsed := m.newest().rules, l.Lapsed()
	r := &incident.Record{
		Sightings: sightings, Handlings: m.incidents.handlings, Changes: m.changes, Settings: newest.Settings,
		PresentID: func(event string) string { return m.currentID(event).String() },
	}
	for _, ruling := range newest.InForce() {
		if ruling.Action.Closes() && !lapsed[ruling.Seq] {
			r.Closings = append(r.Closings, ruling)
		}
	}
	return r
}

func (m *memory) decideHandling(c handleCommand) (effect, error) {
	if handlings := m.incidents.handlings; c.Known != nil {
		for _, later := range handlings[min(*c.Known, len(handlings)):] {
			if slices.ContainsFunc(later.Events, func(event string) bool { return slices.Contains(c.Events, event) }) {
				return effect{}, ErrHandledSince
			}
		}
	}
	return effect{fact: fact{Handled: &c.Handling}}, checkAuthor(c.By)
}

// absorbIncidents must see a step before its events are dropped from memory.
func (m *memory) absorbIncidents(f fact) {
	in := &m.incidents
	if f.Handled != nil {
		in.handlings = append(in.handlings, *f.Handled)
	}
	if f.Published == nil {
		return
	}
	if in.sightings == nil {
		in.sightings = map[string]incident.Sighting{}
	}
	for _, event := range f.Published.Events {
		in.sightings[event] = in.sightings[event].And(f.Published.Epoch, f.Published.At, m.newest().rules.Settings.Window)
	}
}

// translateHandling gives a parted ledger's handling the kept ledger's IDs.
func (p *parting) translateHandling(h incident.Handling, d *lostDecision) error {
	d.Handle = &handleCommand{Handling: h}
	d.Handle.Events = nil
	for _, event := range h.Events {
		twin, err := p.twin(event)
		if err != nil {
			return err
		} else if twin != "" {
			d.Handle.Events = append(d.Handle.Events, twin)
		}
	}
	d.Unmatched = len(d.Handle.Events) == 0
	return nil
}
