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

// errAbsent means that a holder no longer has what it listed, or cannot decode it.
var errAbsent = errors.New("the cloudlet cannot send the photo")

// transfer is the fetching of one preview from one holder.
type transfer struct {
	offer
	event uint64
	// needed is true if the last pass found a use for it, and first if the board waits for it as its event's first.
	needed, first bool
	// offset is how many bytes had arrived before the transfer started.
	offset int
	// load is what the holder had to send at the start, this preview included.
	load           int
	started, heard time.Time
}

func (t *transfer) lags(now time.Time) bool {
	return now.Sub(t.heard) > stallAfter || now.Sub(t.started) > stallAfter+slowdown*timeFor(t.load, t.holder.linkRate)
}

// transfers are those under way. A region has thousands at a time.
type transfers struct {
	// all are the oldest first. No two have the same digest.
	all      []*transfer
	byDigest map[uint32]*transfer
	byEvent  map[uint64][]*transfer
}

func (ts *transfers) add(t *transfer) {
	if ts.byDigest == nil {
		ts.byDigest, ts.byEvent = map[uint32]*transfer{}, map[uint64][]*transfer{}
	}
	ts.all, ts.byDigest[t.Digest], ts.byEvent[t.event] = append(ts.all, t), t, append(ts.byEvent[t.event], t)
}

// remove returns false for one that had been stopped, whose late news no longer counts.
func (ts *transfers) remove(t *transfer) bool {
	if ts.byDigest[t.Digest] != t {
		return false
	}
	isIt := func(other *transfer) bool { return other == t }
	ts.all, ts.byEvent[t.event] = slices.DeleteFunc(ts.all, isIt), slices.DeleteFunc(ts.byEvent[t.event], isIt)
	if delete(ts.byDigest, t.Digest); len(ts.byEvent[t.event]) == 0 {
		delete(ts.byEvent, t.event)
	}
	return true
}

// reviewTransfers sums them up by holder.
// One that lags goes on beside its stand-in, because a link that is out
// of budget delivers in a later epoch, and there may be no other holder.
func (p *plan) reviewTransfers(now time.Time) {
	for _, h := range p.holders {
		h.queued, h.stalled, h.awaitsFirst = 0, false, false
	}
	for _, t := range p.transfers.all {
		t.needed = false
		t.holder.queued += p.remaining(t.offer)
		t.holder.awaitsFirst = t.holder.awaitsFirst || t.first && p.held(t.ID) == 0
		if t.lags(now) {
			t.holder.stalled = true
			t.holder.lagged(t.load-p.remaining(t.offer), now.Sub(t.started))
		}
	}
}

// start fetches the rest of a preview, in place of any holder that lags with it.
func (p *plan) start(now time.Time, event uint64, o offer, first bool) {
	if lagging := p.transfers.byDigest[o.Digest]; lagging != nil {
		p.stop(lagging)
		lagging.holder.failed(now)
	}
	t := &transfer{o, event, true, first, p.held(o.ID), o.holder.queued + p.remaining(o), now, now}
	p.transfers.add(t)
	o.holder.awaitsFirst = o.holder.awaitsFirst || first && t.offset == 0
	p.orders.starts = append(p.orders.starts, t)
}

func (p *plan) stop(t *transfer) {
	p.transfers.remove(t)
	p.orders.stops = append(p.orders.stops, t)
}

// received takes in a preview's description, and the number of its next bytes. If it
// looks like another of its event or like a hidden one, the next pass finds no use for it.
func (p *plan) received(now time.Time, t *transfer, o photo.Offer, n int) {
	if !t.seen() {
		for s := range p.searchesFor(t.event) {
			s.described++
		}
	}
	t.Shot, t.Size, t.heard = o.Shot, o.Size, now
	p.seen.Add(t.Digest, t.Offer)
	t.holder.spent += n
}

// delivered takes in a preview that is checked and stored, with its report.
func (p *plan) delivered(now time.Time, t *transfer, item *ledger.Item) {
	if p.transfers.remove(t) && t.heard.After(t.started) {
		t.holder.timed(t.load, now.Sub(t.started))
		t.holder.rest = 0
	}
	for s := range p.searchesFor(t.event) {
		s.fetched = append(s.fetched, item)
	}
	item.CountsAt = max(t.countsAt, item.Seq)
	p.record(now, item)
}

// failed takes in a transfer that ended without its preview.
func (p *plan) failed(now time.Time, t *transfer, err error) {
	if !p.transfers.remove(t) {
		return
	}
	if !errors.Is(err, errAbsent) {
		t.holder.failed(now)
	}
	// Damage may be an earlier holder's doing, unless this one sent every byte.
	if errors.Is(err, errAbsent) || errors.Is(err, photo.ErrBadPreview) && t.offset == 0 {
		p.seen.Remove(t.Digest)
		for _, s := range p.searches() {
			s.absent[t.key()] = true
		}
	}
}
