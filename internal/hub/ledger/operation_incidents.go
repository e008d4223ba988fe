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
	// Merged is as in a step.Remembered. Merges are pairs of the Events that rulings have joined, which the next operation rules again.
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
	newest, _ := l.NewestRules()
	carried.Events = step.Remembered{}.Join(step.Remembered{Events: carried.Events}).Events // each once
	carried.addMerges(known, newest.InForce())
	return carried
}

// addEvents returns the IDs that the next operation knows an incident by.
func (c *CarriedIncidents) addEvents(in *incident.Incident, known *catalog.Catalog) []string {
	ids := []string{in.ID}
	names := slices.Concat(ids, in.Events)
	for _, part := range known.Overlay().Parts(numberOf(in.ID))[1:] { // Some may never have been ranked.
		names = append(names, part.String())
	}
	for _, name := range names {
		id, err := catalog.ParseID(name)
		heir := known.Heir(id)
		if entry := known.Lookup(heir); err == nil && entry != nil {
			if c.Events, ids = append(c.Events, *entry), append(ids, heir.String(), name); id != heir {
				c.Merged[id] = heir
			}
		}
	}
	return union(nil, ids, func(id string) string { return id })
}

// addMerges goes by the newest rulings, also those that no step has carried out yet. What one of those would part stays apart.
func (c *CarriedIncidents) addMerges(known *catalog.Catalog, inForce []rules.Ruling) {
	overlay, mayStayOne := known.Overlay(), map[catalog.ID]bool{}
	for _, e := range c.Events {
		mayStayOne[e.ID] = true
	}
	var joined [][]catalog.ID
	for _, r := range inForce {
		for _, o := range known.OrdersOf(r.Seq) {
			if o.Joins() {
				joined = append(joined, o.Events)
			}
		}
		if _, isHeard := slices.BinarySearch(known.Heard, r.Seq); isHeard && !slices.Contains(known.Waiting, r.Seq) {
			continue
		}
		var named []catalog.ID
		for _, event := range r.Events {
			named = append(named, numberOf(event))
		}
		switch r.Action {
		case rules.Merge:
			joined = append(joined, named)
		case rules.Split, rules.KeepApart:
			for _, part := range overlay.Parts(named[0]) {
				delete(mayStayOne, part)
			}
		}
	}
	for _, events := range joined {
		var first catalog.ID
		for _, id := range events {
			if id = known.Heir(id); mayStayOne[id] && first == 0 {
				first = id
			} else if mayStayOne[id] && id != first {
				c.Merges = append(c.Merges, []string{first.String(), id.String()})
			}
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
