package gallery

import (
	"iter"

	"crest/internal/photo"
)

// budgetPerListed bytes of a link's budget allow its holder to list one photo, which takes about 9.
const budgetPerListed = 100

// stock is the photos that holders have listed, by event.
type stock map[uint64]map[*holder][]photo.Original

// offer is a listed photo. Its Shot, Target and Size are zero until the hub has seen a preview of it.
type offer struct {
	photo.Offer
	holder *holder
	// countsAt is the cut of the count that it was listed from.
	countsAt uint64
}

func (h *holder) mostListed() int {
	return int(min(h.uplink.BudgetBytes/budgetPerListed, photo.MaxStock))
}

// update takes in a holder's changes, and reports whether its lists are still within bounds.
func (s stock) update(h *holder, news photo.Stock) bool {
	h.stocked, h.scheme, h.through = true, news.Scheme, news.Through
	for _, c := range news.Changes {
		s.set(c.Event, h, c.Apply(s[c.Event][h]))
	}
	return h.listed <= photo.MaxStock
}

func (s stock) set(event uint64, h *holder, list []photo.Original) {
	if s[event] == nil {
		s[event] = map[*holder][]photo.Original{}
	}
	h.listed += len(list) - len(s[event][h])
	if s[event][h], h.events[event] = list, true; len(list) == 0 {
		delete(s[event], h)
		delete(h.events, event)
	}
	if len(s[event]) == 0 {
		delete(s, event)
	}
}

func (s stock) forget(h *holder) {
	for event := range h.events {
		s.set(event, h, nil)
	}
	h.scheme, h.through = 0, 0
}

// offers yields an event's listed photos. A list from before the ranking's
// cut is passed over, since a later report may have withdrawn some.
func (p *plan) offers(s *search) iter.Seq[offer] {
	return func(yield func(offer) bool) {
		all := func(h *holder, list []photo.Original, cut uint64) bool {
			for _, o := range list {
				known, _ := p.seen.Peek(o.Digest)
				if known.Seq, known.Index, known.Digest = o.Seq, o.Index, o.Digest; !yield(offer{known, h, cut}) {
					return false
				}
			}
			return true
		}
		for h, list := range p.stock[s.event] {
			if h.through >= s.cuts(h.id).Cut && !all(h, list, h.through) {
				return
			}
		}
		for h, v := range s.photoVisits {
			if len(v.photos) > 0 && !s.due(v, h) && !all(h, v.photos, v.cuts(h.id).Cut) {
				return
			}
		}
	}
}
