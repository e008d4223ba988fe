package gallery

import (
	"errors"
	"slices"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/photo"
)

// A transfer lags when it is silent for stallAfter, or takes that much longer
// than slowdown times what its link should need.
const (
	stallAfter = 3 * time.Second
	slowdown   = 3
)

// errAbsent means that a holder no longer has what it offered.
var errAbsent = errors.New("the cloudlet no longer has the photo")

// transfer is the fetching of one preview from one holder.
type transfer struct {
	offer
	// resumed is true if some bytes had arrived before the transfer started.
	resumed bool
	// load is what the holder had to send at the start, this preview included.
	load           int
	started, heard time.Time
}

func (t *transfer) lags(now time.Time) bool {
	return now.Sub(t.heard) > stallAfter || now.Sub(t.started) > stallAfter+slowdown*timeFor(t.load, t.holder.linkRate)
}

func (p *plan) transferOf(id photo.ID) *transfer {
	for _, t := range p.transfers {
		if t.ID == id {
			return t
		}
	}
	return nil
}

// reviewTransfers stops those that no event needs, or all at the cut, and sums up the rest by
// holder. One that lags goes on beside its stand-in, because a link that is out
// of budget delivers in a later epoch, and there may be no other holder.
func (p *plan) reviewTransfers(now time.Time) {
	for _, h := range p.holders {
		h.queued, h.stalled = 0, false
	}
	for _, t := range slices.Clone(p.transfers) {
		if len(p.awaiting(t.ID)) == 0 || p.pause.holdsLinks(now) {
			p.stop(t)
			continue
		}
		t.holder.queued += p.remaining(t.offer)
		if t.lags(now) {
			t.holder.stalled = true
			t.holder.lagged(t.load-p.remaining(t.offer), now.Sub(t.started))
		}
	}
}

// awaiting gives the searches that were offered a preview and lack it.
func (p *plan) awaiting(id photo.ID) []*search {
	return slices.DeleteFunc(p.searches(), func(s *search) bool { return !s.wasOffered(id) })
}

// start fetches the rest of a preview, in place of any holder that lags with it.
func (p *plan) start(now time.Time, o offer) {
	if lagging := p.transferOf(o.ID); lagging != nil {
		p.stop(lagging)
		lagging.holder.failed(now)
	}
	t := &transfer{o, p.held(o.ID) > 0, o.holder.queued + p.remaining(o), now, now}
	p.transfers = append(p.transfers, t)
	p.orders.starts = append(p.orders.starts, t)
}

func (p *plan) stop(t *transfer) {
	p.end(t)
	p.orders.stops = append(p.orders.stops, t)
}

// end forgets a transfer. It returns false for one that had been stopped,
// whose late news no longer counts.
func (p *plan) end(t *transfer) bool {
	i := slices.Index(p.transfers, t)
	if i >= 0 {
		p.transfers = slices.Delete(p.transfers, i, i+1)
	}
	return i >= 0
}

// received takes in the number of a transfer's next bytes.
func (p *plan) received(now time.Time, t *transfer, n int) {
	t.heard = now
	t.holder.spent += n
}

// delivered takes in a preview that is checked and stored, with its report.
func (p *plan) delivered(now time.Time, t *transfer, item *ledger.Item) {
	if p.end(t) && t.heard.After(t.started) {
		t.holder.timed(t.load, now.Sub(t.started))
		t.holder.rest = 0
	}
	if other := p.transferOf(t.ID); other != nil {
		p.stop(other)
	}
	for _, s := range p.awaiting(t.ID) {
		// Another event may have the same photo from another report, and must fetch that.
		if slices.Contains(s.offers, t.offer) {
			s.try(item.Photo.Shot)
		}
	}
	p.record(now, item)
}

// failed takes in a transfer that ended without its preview.
func (p *plan) failed(now time.Time, t *transfer, err error) {
	if !p.end(t) {
		return
	}
	t.holder.failed(now)
	// Damage may be an earlier holder's doing, unless this one sent every byte.
	if errors.Is(err, errAbsent) || errors.Is(err, photo.ErrBadPreview) && !t.resumed {
		for _, s := range p.awaiting(t.ID) {
			s.offers = slices.DeleteFunc(s.offers, func(o offer) bool { return o.ID == t.ID && o.holder == t.holder })
		}
	}
}
