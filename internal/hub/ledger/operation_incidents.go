package ledger

import (
	"math"
	"slices"
	"time"

	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// A switch that carries the calls also carries the incidents that people have in hand. The next operation begins with their
// handlings, and remembers their events as faded ones, so that each gets its ID and its team back if it is reported again.

// CarriedIncidents are those of a Beginning.
type CarriedIncidents struct {
	Handlings []incident.Handling `json:"handlings,omitempty"`
	Events    []catalog.Event     `json:"events,omitempty"`
	// Seen counts the handlings that they were worked out from.
	Seen int `json:"seen"`
}

// IncidentsInHand returns those that a person has acted on, and has not closed.
func (l *Ledger) IncidentsInHand(now time.Time) *CarriedIncidents {
	carried := &CarriedIncidents{Seen: l.Handlings()}
	if carried.Seen == 0 {
		return carried
	}
	known, inForce := l.Catalog()
	describer := known.Describer(inForce)
	open := incident.Query{Statuses: []incident.Status{incident.Open, incident.Assigned, incident.OnScene}, Limit: math.MaxInt32}
	for _, in := range l.Incidents(open).Incidents {
		if !slices.ContainsFunc(in.History, func(s incident.Step) bool { return s.What == incident.Handled }) {
			continue
		}
		for _, event := range eventsApart(&in, known) {
			about := incident.Subject{Description: ranking.Description{Title: event}}
			if in.About != nil {
				about = *in.About
			}
			if id, err := catalog.ParseID(event); err == nil {
				if d, isKnown := describer.Describe(id); isKnown {
					about.Description = d
				}
				if e := known.Lookup(id); e != nil {
					carried.Events = append(carried.Events, *e)
				}
			}
			carried.Handlings = append(carried.Handlings, in.Retold(event, about, now)...)
		}
	}
	return carried
}

// eventsApart returns an incident's ID, and those of its parts that only a ruling holds to it. That ends with the operation, so each needs the teams.
func eventsApart(in *incident.Incident, known *catalog.Catalog) []string {
	all := []string{in.ID}
	for _, part := range in.Events {
		if id, err := catalog.ParseID(part); err == nil && !slices.Contains(all, known.Heir(id).String()) && known.Lookup(known.Heir(id)) != nil {
			all = append(all, known.Heir(id).String())
		}
	}
	return all
}

// takeIncidents has the next operation remember their events.
func (m *memory) takeIncidents(carried *CarriedIncidents, e *effect) error {
	if carried == nil {
		return nil
	}
	if carried.Seen != m.incidents.handlings.Len() {
		return ErrDecisionInDoubt
	}
	e.fact.Began.Events = step.Remembered{}.Join(step.Remembered{Events: carried.Events})
	e.state = step.Remember(e.state, e.fact.Began.Events)
	return nil
}
