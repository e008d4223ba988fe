package ranker

import (
	"crest/internal/hub/gallery"
	"crest/internal/rounds"
)

// wantPhotos tells the gallery of a committed ranking, and of the next cut.
func (r *Ranker) wantPhotos(p *rounds.Proposal) {
	r.gallery.Want(&p.Ranking, p.Scheme, wanted(p.Holders()))
	settings := p.Rules.Settings
	r.gallery.Pause(settings.End(r.ledger.Latest().Epoch+1).Sub(r.clock.Now()), settings.Epoch())
}

// expectPhotos has the gallery fetch ahead for the events that are likely to be ranked next.
func (r *Ranker) expectPhotos() {
	var events []uint64
	for _, event := range r.coordinator.Likely() {
		events = append(events, uint64(event))
	}
	if events != nil {
		r.gallery.Expect(events)
	}
}

func wanted(holders []rounds.Holders) (events []gallery.Wanted) {
	for _, h := range holders {
		events = append(events, gallery.Wanted{Event: uint64(h.Event), Holders: h.Cloudlets})
	}
	return events
}
