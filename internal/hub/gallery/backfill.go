package gallery

import (
	"context"
	"errors"
	"slices"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/photo"
)

const (
	// A full-size photo comes in slices that take about sliceTime.
	sliceTime = 4 * time.Second
	minSlice  = 1000
)

// backfill is what a holder sends while it has no preview to send: a slice of a
// full-size photo, or a recorded preview whose bytes or report the hub lacks.
// A preview from the same holder, or a cut, ends it early.
type backfill struct {
	item *ledger.Item
	// request is nil unless the backfill is a slice.
	request *ledger.FullRequest
}

// dueBackfills gives the requests for full-size photos, oldest first, and then the previews, newest first.
func (g *Gallery) dueBackfills() (backfills []backfill) {
	for _, r := range g.ledger.FullRequests() {
		item := g.linkedFirst(g.holdersOf(r.Photo))
		if item != nil && r.Refusal == "" && (!r.Arrived || g.files.size(r.Sum) < r.Size && g.hasRoomFor(r.Sum)) && !g.ledger.Hidden(r.Photo.String()) {
			if !g.whole(item) && g.hasRoomFor(item.Photo.ID) { // its own preview must not wait for it
				backfills = append(backfills, backfill{item, nil})
			}
			backfills = append(backfills, backfill{item, &r})
		}
	}
	for _, item := range slices.Backward(g.unfinished()) {
		fetched := func(other *ledger.Item) bool { return !other.Pinned() }
		if !g.whole(item) && g.hasRoomFor(item.Photo.ID) || item.Pinned() && !slices.ContainsFunc(g.ledger.ItemsOf(item.Photo.ID), fetched) {
			backfills = append(backfills, backfill{item, nil})
		}
	}
	return backfills
}

// linkedFirst returns the first item whose cloudlet has a working link, or nil.
func (g *Gallery) linkedFirst(items []*ledger.Item) *ledger.Item {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, item := range items {
		if h := g.plan.holders[item.Cloudlet]; h != nil && h.online {
			return item
		}
	}
	return nil
}

// dispatchBackfills returns when to look again.
func (g *Gallery) dispatchBackfills() time.Duration {
	backfills := g.dueBackfills()
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	for h, stop := range g.backfills {
		if g.plan.pause.holdsLinks(now) || h.queued > 0 {
			stop()
		}
	}
	g.plan.pinned = map[uint64][]*holder{}
	for _, e := range backfills {
		h := g.plan.holders[e.item.Cloudlet]
		if h == nil || e.request == nil && g.gone[e.item] {
			continue
		}
		if event := e.item.Pin.Event; e.item.Pinned() && e.request == nil {
			g.plan.pinned[event] = append(g.plan.pinned[event], h)
		}
		if g.backfills[h] != nil || g.plan.pause.holdsStart(now, lastStart) || g.ctx.Err() != nil {
			continue
		}
		if e.request == nil && g.plan.batch.holds(e.item.Photo.ID) {
			continue
		}
		if room := h.backfillRoom(now); room >= minSlice {
			c := g.connections[h]
			ctx, stop := context.WithTimeout(c.ctx, giveUpAfter)
			g.backfills[h] = stop
			g.work(func() {
				defer stop()
				g.runBackfill(ctx, c, h, e, room)
			})
		}
	}
	return tickIf(len(backfills)+len(g.backfills) > 0)
}

// backfillRoom is how many bytes a backfill may ask for now. It leaves previews
// the link whenever they need it, and a share of the budget.
func (h *holder) backfillRoom(now time.Time) int {
	if !h.usable(now) || h.queued > 0 || len(h.asks) > 0 {
		return 0
	}
	share := h.uplink.BudgetBytes / 2
	if h.uplink.BudgetBytes < tightBudget {
		share = h.uplink.BudgetBytes / 8
	}
	return min(int(h.rate*sliceTime.Seconds()), int(share)-h.spentOnBackfills)
}

func (g *Gallery) runBackfill(ctx context.Context, c *connection, h *holder, e backfill, room int) {
	started := time.Now()
	var again *ledger.Item
	var received int
	var err error
	if e.request != nil {
		received, err = g.fetchSlice(ctx, c, h, e, room)
	} else {
		again, err = g.download(ctx, c, h.id, *e.item.Photo, func(_ photo.Offer, n int) { received += n })
		if err == nil && again.Photo.ID != e.item.Photo.ID {
			err = errAbsent
		}
	}
	g.tell(func(now time.Time) {
		delete(g.backfills, h)
		h.spentOnBackfills += received
		switch {
		case ctx.Err() != nil:
		case errors.Is(err, errAbsent):
			g.gone[e.item] = true
		case err != nil:
			h.failed(now)
		case again != nil && e.item.Pinned():
			h.spentOnBackfills += again.Bytes()
			g.plan.record(now, again)
		case received == room && e.request != nil && e.request.Size > 0: // the first slice waits for the photo to be made
			h.timed(room, now.Sub(started))
			h.rest = 0
		}
	})
	nudge(g.wakeBackfills)
}
