package link

import "time"

// SearchGap is more than the time between two hellos of one search.
const SearchGap = 30 * time.Second

// Hearing is how a hub's port has heard a cloudlet's hellos and visits.
type Hearing struct {
	// Ago is the time since the last one.
	Ago time.Duration `json:"ago"`
	// Searched is for how long the cloudlet had been looking for a leader by then. It is zero after a visit.
	Searched time.Duration `json:"searched,omitempty"`
}

// hearing is what a Hearing is made from.
type hearing struct{ last, searchingSince time.Time }

func (h *hearing) note(k kind, now time.Time) {
	switch {
	case k == kindVisit:
		h.searchingSince = time.Time{}
	case h.searchingSince.IsZero() || now.Sub(h.last) > SearchGap:
		h.searchingSince = now
	}
	h.last = now
}

// Hearings returns how each cloudlet was last heard, whether or not the hub led, by its public key.
func (p *Port) Hearings() map[string]Hearing {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := map[string]Hearing{}
	for _, v := range p.visitors {
		v.mu.Lock()
		heard := v.heard
		v.mu.Unlock()
		switch {
		case !heard.searchingSince.IsZero():
			all[v.keyText] = Hearing{time.Since(heard.last), heard.last.Sub(heard.searchingSince)}
		case !heard.last.IsZero():
			all[v.keyText] = Hearing{Ago: time.Since(heard.last)}
		}
	}
	return all
}
