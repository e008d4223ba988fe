package ledger

import (
	"math"
	"slices"
	"time"

	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// A switch that carries the calls also carries the incidents that people have in hand. The next operation begins with their
// handlings, and remembers their events as faded ones, so that each gets its ID and its team back if it is reported again.

// CarriedIncidents are those of a Beginning.
type CarriedIncidents struct {
	Handlings []incident.Handling `json:"handlings,omitempty"`
	Events    []catalog.Event     `json:"events,omitempty"`
	// Merged is as in a step.Remembered. Merges are the Events that rulings have joined, which the next operation rules again.
	Merged map[catalog.ID]catalog.ID `json:"merged,omitempty"`
	Merges [][]string                `json:"merges,omitempty"`
	// Seen counts the handlings that they were worked out from.
	Seen int `json:"seen"`
}

// IncidentsInHand returns those that a person has acted on, and has not closed.
func (l *Ledger) IncidentsInHand(now time.Time) *CarriedIncidents {
	carried := &CarriedIncidents{Seen: l.Handlings(), Merged: map[catalog.ID]catalog.ID{}}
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
		about := incident.Subject{Description: ranking.Description{Title: in.ID}}
		if in.About != nil {
			about = *in.About
		}
		if d, isKnown := describer.Describe(numberOf(in.ID)); isKnown {
			about.Description = d
		}
		carried.Handlings = append(carried.Handlings, in.Retold(carried.addEvents(&in, known), about, now)...)
	}
	carried.addUnheardMerges(known, new(l.view()).newest().rules)
	return carried
}

// addEvents returns the IDs that the next operation knows an incident by.
func (c *CarriedIncidents) addEvents(in *incident.Incident, known *catalog.Catalog) []string {
	ids, entries := []string{in.ID}, []string{}
	for _, name := range slices.Concat(ids, in.Events) {
		id, err := catalog.ParseID(name)
		heir := known.Heir(id)
		entry := known.Lookup(heir)
		if err != nil || entry == nil {
			continue
		}
		if !slices.Contains(entries, heir.String()) {
			entries, c.Events = append(entries, heir.String()), append(c.Events, *entry)
		}
		if id != heir {
			c.Merged[id] = heir
		}
		for _, own := range []string{heir.String(), name} {
			if !slices.Contains(ids, own) {
				ids = append(ids, own)
			}
		}
	}
	if len(entries) > 1 {
		c.Merges = append(c.Merges, entries)
	}
	return ids
}

// addUnheardMerges adds the rulings that no step has carried out yet, such as those of the last switch.
func (c *CarriedIncidents) addUnheardMerges(known *catalog.Catalog, newest *rules.Rules) {
	staysBehind := func(name string) bool {
		return !slices.ContainsFunc(c.Events, func(e catalog.Event) bool { return e.ID == known.Heir(numberOf(name)) })
	}
	for _, r := range newest.InForce() {
		if r.Action == rules.Merge && !slices.Contains(known.Heard, r.Seq) && !slices.ContainsFunc(r.Events, staysBehind) {
			events := make([]string, len(r.Events))
			for i, name := range r.Events {
				events[i] = known.Heir(numberOf(name)).String()
			}
			c.Merges = append(c.Merges, events)
		}
	}
}

// takeIncidents has the next operation remember their events.
func (m *memory) takeIncidents(carried *CarriedIncidents, e *effect) error {
	if carried == nil {
		return nil
	}
	if carried.Seen != m.incidents.handlings.Len() {
		return ErrDecisionInDoubt
	}
	f := e.fact.Began
	f.Events = step.Remembered{}.Join(step.Remembered{Events: carried.Events, Merged: carried.Merged})
	e.state = step.Remember(e.state, f.Events)
	for _, events := range carried.Merges {
		f.Places = append(f.Places, rules.Ruling{
			Seq: uint64(len(f.Places) + 1), At: f.Operations.Running().ID.Time(), Action: rules.Merge, Events: events,
			By: "crest", Note: "They were one event when the last operation ended.",
		})
	}
	return nil
}
