package ranking

// District is what a step finds for one district, beside its Ranking.
type District struct {
	ID        string      `json:"id"`
	Events    []Event     `json:"events"`
	LastKnown []LastKnown `json:"last_known,omitempty"`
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

// Of returns a district's ranking of the same revision.
func (r *Ranking) Of(d District) *Ranking {
	return &Ranking{
		District: d.ID, Epoch: r.Epoch, Revision: r.Revision, EndsAt: r.EndsAt, PublishedAt: r.PublishedAt,
		Complete: r.Complete, Producers: r.Producers, Missing: r.Missing, MovedWithout: r.MovedWithout,
		Events: d.Events, LastKnown: d.LastKnown, Changes: d.Changes, Moved: d.Moved, Reaching: d.Reaching, Unresolved: d.Unresolved,
	}
}
