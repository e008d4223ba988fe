package gallery

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/photo"
)

const (
	// A preview that is expected later than this sends the event looking for a
	// quicker holder.
	firstSoonEnough = 4 * time.Second
	laterSoonEnough = 15 * time.Second
	// choosyFor is the longest that an event holds out for previews that look different.
	choosyFor = 20 * time.Second
)

// pick gives each event its first preview, in order, then its second and its
// third. A pick whose holder is busy only takes a place in that holder's queue,
// and the next pass may choose otherwise.
func (p *plan) pick(now time.Time, searches []*search) {
	for _, s := range searches {
		for _, o := range slices.Clone(s.offers) {
			if o.Among(p.hidden) != photo.Different {
				s.try(o.Shot)
			}
		}
		s.picks = s.have(p.batch)
		if s.timely = slices.Clone(s.picks); len(s.picks) >= photo.PerEvent || len(s.tried) >= maxTried {
			s.offers = nil
		}
	}
	for level := range photo.PerEvent {
		for _, s := range searches {
			if len(s.picks) == level && len(s.offers) > 0 {
				p.pickOne(now, s)
			}
		}
	}
}

// choice is an offer and what speaks for it.
type choice struct {
	offer
	likeness photo.Likeness
	stage    stage
	wait     time.Duration
}

// stage tells how far a preview has come. The further goes first, so that no
// bytes are wasted.
type stage int

const (
	underWay stage = iota
	begun
	untouched
)

func (p *plan) pickOne(now time.Time, s *search) {
	choices := p.choices(now, s)
	if len(choices) == 0 {
		return
	}
	best := slices.MinFunc(choices, func(a, b choice) int {
		return cmp.Or(cmp.Compare(a.likeness, b.likeness), cmp.Compare(a.stage, b.stage), cmp.Compare(a.wait, b.wait))
	})
	if best.wait <= firstSoonEnough || len(s.picks) > 0 && best.wait <= laterSoonEnough {
		s.timely = append(s.timely, best.Shot)
	}
	s.picks = append(s.picks, best.Shot)
	if best.stage == underWay {
		return
	}
	h, size := best.holder, p.remaining(best.offer)
	if h.hasRoom(size) && !p.pause.holdsStart(now, h.wait(size)) {
		p.start(now, best.offer)
	}
	h.queued += size
}

// choices leaves out previews that look like the event's others, until there is no hope of better.
func (p *plan) choices(now time.Time, s *search) []choice {
	differs := func(o offer) bool { return o.Among(s.picks) == photo.Different }
	lenient := now.Sub(s.since) >= choosyFor || !slices.ContainsFunc(s.offers, differs) && s.searchedOut()
	var choices []choice
	for _, o := range s.offers {
		c := choice{o, o.Among(s.picks), untouched, o.holder.wait(p.remaining(o))}
		switch t := p.transferOf(o.ID); {
		case c.likeness == photo.Same || c.likeness == photo.Alike && !lenient:
			continue
		case t != nil && !t.lags(now):
			c.stage, c.wait = underWay, 0
		case !o.holder.usable(now):
			continue
		case p.held(o.ID) > 0:
			c.stage = begun
		}
		choices = append(choices, c)
	}
	return choices
}

func (p *plan) remaining(o offer) int { return max(0, o.Size-p.held(o.ID)) }
