package gallery

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/photo"
	"crest/internal/step/tally"
)

const (
	// An event holds out for previews that look different until it has seen all that are listed,
	// and every holder has had its say or the newest ranking has waited choosyFor.
	choosyFor = 2 * time.Second
	maxProbes = 64
	// maxFetched ends a search, for an epoch, whose photos keep turning out hidden or muted.
	maxFetched = 4 * photo.PerEvent
)

// need is an event's want of photos: in its search's ranking, or ahead of the next one. It lasts for one pass.
type need struct {
	*search
	ahead  bool
	places int
	// takesGuesses is false for a district's row that is unlikely to reach the board. Its photos would hold up those on their way to the other hubs.
	takesGuesses bool
	// picks are the previews that the event has or will get.
	picks []photo.Offer
}

func (p *plan) need(s *search, ahead bool, places int) *need {
	n, shown := &need{search: s, ahead: ahead, places: places, takesGuesses: !s.photosOnly || p.likely[s.event]}, s.shown.photos
	if ahead {
		shown = s.shown.lasting
	}
	for _, item := range shown {
		n.picks = append(n.picks, *item.Photo)
	}
	// The ledger judges what was fetched, unless the ranking ends before it.
	for _, item := range s.fetched {
		o := offer{Offer: *item.Photo, holder: p.holders[item.Cloudlet]}
		if (slices.Contains(p.batch, item) || item.Seq > s.cuts(item.Cloudlet).Cut) && n.admits(o) && n.likeness(o) != photo.Same {
			n.picks = append(n.picks, o.Offer)
		}
	}
	return n
}

// admits tells whether a photo's report lies in the window.
func (n *need) admits(o offer) bool {
	cuts := n.cuts(o.holder.id)
	if n.ahead {
		isGuess := o.holder.scheme == 0 && o.Seq > cuts.Cut // as a quiet cloudlet is sent before the cut
		return o.Seq > fadesThrough(cuts) && (n.takesGuesses || !isGuess)
	}
	return tally.Start(cuts) < o.Seq && o.Seq <= cuts.Cut
}

// likeness takes a photo that the hub has not seen for different, unless it is the same file.
func (n *need) likeness(o offer) (likeness photo.Likeness) {
	for _, pick := range n.picks {
		if pick.Digest == o.Digest {
			return photo.Same
		}
		if o.seen() && pick.Size > 0 {
			likeness = max(likeness, o.Among([]photo.Shot{pick.Shot}))
		}
	}
	return likeness
}

func (o offer) seen() bool { return o.Size > 0 }

func unseen(o photo.Offer) bool { return o.Size == 0 }

// pick gives each event its first preview, in order, then its second and its
// third. A pick whose holder is busy only takes a place in that holder's queue,
// and the next pass may choose otherwise.
func (p *plan) pick(now time.Time, needs []*need) {
	for _, n := range needs {
		for _, t := range p.transfers.byEvent[n.event] {
			t.needed = t.needed || t.lags(now) && len(n.picks) < n.places && n.admits(t.offer)
		}
	}
	for level := range photo.PerEvent {
		for _, n := range needs {
			if len(n.picks) == level && level < n.places && len(n.fetched) < maxFetched {
				p.pickOne(now, n)
			}
		}
	}
	// An event whose previews keep looking alike looks at up to maxProbes more at once.
	for _, n := range needs {
		if n.described-len(n.fetched) <= photo.PerEvent || !slices.ContainsFunc(n.picks, unseen) {
			continue
		}
		for range maxProbes {
			had := len(n.picks)
			if p.pickOne(now, n); len(n.picks) == had {
				break
			}
		}
	}
}

func (p *plan) pickOne(now time.Time, n *need) {
	var own []offer
	for _, t := range p.transfers.byEvent[n.event] {
		if !t.lags(now) {
			own = append(own, t.offer)
		}
	}
	if nothingIsOffered := len(own)+len(p.stock[n.event])+len(n.photoVisits) == 0; nothingIsOffered {
		return
	}
	bestUpTo := func(worst photo.Likeness) *choice {
		if best := p.best(now, n, slices.Values(own), worst); best != nil {
			return best
		}
		return p.best(now, n, p.offers(n.search), worst)
	}
	best := bestUpTo(photo.Different)
	waited := n.current && !n.ahead && now.Sub(n.since) >= choosyFor
	if best == nil && len(n.picks) < n.places && !slices.ContainsFunc(n.picks, unseen) {
		if alike := bestUpTo(photo.Alike); alike != nil && (waited || n.searchedOut()) {
			best = alike
		}
	}
	if best == nil {
		return
	}
	first := n.current && !n.ahead && len(n.picks) == 0
	n.picks, n.asleepUntil = append(n.picks, best.Offer), time.Time{}
	if t := best.underWay; t != nil {
		t.needed = true
		return
	}
	h, size := best.holder, p.remaining(best.offer)
	// A link sends the shortest reply first, so any other must be asked for after an event's first has begun.
	overtakes := !first && h.awaitsFirst
	if h.hasRoom(size) && !overtakes && !p.pause.holdsStart(now, best.wait) {
		p.start(now, n.event, best.offer, first)
	}
	h.queued += size
}

// choice is an offer and what speaks for it.
type choice struct {
	offer
	underWay *transfer
	// untouched is 1 unless some of its bytes are here. The others go first, so that none are wasted.
	untouched int
	wait      time.Duration
}

// best gives the offer that will arrive soonest, or nil.
func (p *plan) best(now time.Time, n *need, offers iter.Seq[offer], worst photo.Likeness) (best *choice) {
	for o := range offers {
		if !n.admits(o) || n.likeness(o) > worst || n.tried(o) || o.seen() && o.Among(p.hidden) != photo.Different {
			continue
		}
		c := choice{offer: o}
		if t := p.transfers.byDigest[o.Digest]; t != nil && !t.lags(now) {
			return &choice{offer: t.offer, underWay: t}
		} else if !o.holder.usable(now) {
			continue
		}
		if !o.seen() || p.held(o.ID) == 0 {
			c.untouched = 1
		}
		if !o.seen() || o.Target > o.holder.target && p.remaining(o) > 0 {
			c.Shot, c.Size, c.Target = photo.Shot{}, 0, p.target(n, o.holder)
		}
		c.wait = o.holder.wait(p.remaining(c.offer))
		if best == nil || cmp.Or(c.untouched-best.untouched, cmp.Compare(c.wait, best.wait), cmp.Compare(o.holder.id, best.holder.id)) < 0 {
			best = new(c)
		}
	}
	return best
}

// target is small for a preview that the board waits for.
func (p *plan) target(n *need, h *holder) int {
	if n.current && !n.ahead && !p.hiddenByID {
		return photo.SmallBytes
	}
	return h.target
}

// tried tells whether the search has fetched a photo in this epoch, or its holder could not send it.
func (s *search) tried(o offer) bool {
	return s.absent[o.key()] || slices.ContainsFunc(s.fetched, func(item *ledger.Item) bool {
		return item.Cloudlet == o.holder.id && item.Seq == o.Seq && item.Photo.Index == o.Index
	})
}

func (p *plan) remaining(o offer) int {
	if !o.seen() {
		return o.Target
	}
	return max(0, o.Size-p.held(o.ID))
}
