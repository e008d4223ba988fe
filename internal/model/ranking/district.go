package ranking

import "slices"

// District is what a step finds for one district, beside its Ranking.
type District struct {
	ID        string      `json:"id"`
	Events    []Event     `json:"events"`
	LastKnown []LastKnown `json:"last_known,omitempty"`
	// Missing are the missing cloudlets that stand in it.
	Missing []string `json:"missing,omitempty"`
	// Changes are those of the ranking's that name an event of the district, or none. Moved are the moves into Events.
	Changes    []Change     `json:"changes"`
	Moved      []Move       `json:"moved"`
	Reaching   []Reaching   `json:"reaching,omitempty"`
	Unresolved []Unresolved `json:"unresolved,omitempty"`
}

// Reaching points from a district to a ranked event that has its home elsewhere, and some of its ground there.
type Reaching struct {
	ID       string `json:"id"`
	Title    string `json:"title"`
	Score    uint64 `json:"score"`
	District string `json:"district,omitempty"`
}

// Of returns a district's ranking of the same revision. Its own missing cloudlets come first.
func (r *Ranking) Of(d District) *Ranking {
	return &Ranking{
		District: d.ID, Epoch: r.Epoch, Revision: r.Revision, EndsAt: r.EndsAt, PublishedAt: r.PublishedAt,
		Complete: r.Complete, Provisional: r.Provisional, Producers: r.Producers, Missing: withFirst(r.Missing, d.Missing), MovedWithout: r.MovedWithout,
		InTransit: r.InTransit, Events: d.Events, LastKnown: d.LastKnown, Changes: d.Changes, Moved: d.Moved, Reaching: d.Reaching, Unresolved: d.Unresolved,
	}
}

// withFirst returns the missing cloudlets, beginning with those that have one of some IDs. It is never nil.
func withFirst(missing []Missing, ids []string) []Missing {
	if len(ids) == 0 && missing != nil {
		return slices.Clip(missing)
	}
	own, all := 0, make([]Missing, 0, len(missing))
	for _, m := range missing {
		if slices.Contains(ids, m.ID) {
			all, own = slices.Insert(all, own, m), own+1
		} else {
			all = append(all, m)
		}
	}
	return all
}

// OfDistrict is Of for one of r's Districts. It returns nil if r has none with that ID.
func (r *Ranking) OfDistrict(id string) *Ranking {
	if i := slices.IndexFunc(r.Districts, func(d District) bool { return d.ID == id }); i >= 0 {
		return r.Of(r.Districts[i])
	}
	return nil
}

// Listed returns r's events, and then those that only its Districts rank.
func (r *Ranking) Listed() []Event {
	events := slices.Clone(r.Events)
	for _, d := range r.Districts {
		for _, e := range d.Events {
			if find(r.Events, e.ID) == nil {
				events = append(events, e)
			}
		}
	}
	return events
}

// Find returns one of the Listed events, or nil. If its rank is that in a district, it names the district.
func (r *Ranking) Find(id string) (e *Event, rankIn string) {
	e = find(r.Events, id)
	for i := 0; e == nil && i < len(r.Districts); i++ {
		if e = find(r.Districts[i].Events, id); e != nil {
			rankIn = r.Districts[i].ID
		}
	}
	return e, rankIn
}

func find(events []Event, id string) *Event {
	for i := range events {
		if events[i].ID == id {
			return &events[i]
		}
	}
	return nil
}
