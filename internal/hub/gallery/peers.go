package gallery

import (
	"context"
	"math/rand/v2"
	"slices"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/photo"
)

const (
	// A call names at most newestParts of the newest photos that a hub lacks, and
	// as many others at random, so that those which nobody has keep none back.
	newestParts = 128
	// A reply holds at most replyBytes. On the slowest link between hubs, it then
	// arrives well within a call's time, and holds up the ledger's entries by less than a second.
	replyBytes = 48 << 10
)

// getParts gives what a hub has of each part, in order.
const getParts peers.Method[[]part, [][]byte] = "/gallery/parts"

// part is the rest of a photo.
type part struct {
	ID     photo.ID `json:"id"`
	Offset int      `json:"offset"`
}

// Share has the gallery get the bytes that it lacks from the other hubs, and
// give them theirs. Call it once, before any other method.
func (g *Gallery) Share(network *peers.Network) {
	g.shared = true
	getParts.Serve(network, func(parts []part) ([][]byte, error) {
		tails := g.tails(parts)
		if size := len(slices.Concat(tails...)); size > 0 {
			network.Spare.Wait(g.ctx, size)
		}
		return tails, nil
	})
	tellLooks.Serve(network, g.hearLooks)
	g.work(func() { g.shareLooks(network) })
	g.work(func() {
		network.ForEach(g.ctx, func(ctx context.Context, hub string) {
			for gap, changed := tick, g.ledger.Changed(); sleep.TickOr(ctx, gap, changed); gap = tickIf(len(g.lackingParts()) > 0) {
				changed = g.ledger.Changed()
				for g.copyFrom(network, hub) {
				}
			}
		})
	})
}

// tails returns what the hub has of the first parts, as far as one reply holds it.
func (g *Gallery) tails(parts []part) (tails [][]byte) {
	for size := 0; len(tails) < len(parts) && size < replyBytes; {
		p := parts[len(tails)]
		tail := g.files.tail(p.ID, p.Offset)
		tail = tail[:min(len(tail), replyBytes-size)]
		tails, size = append(tails, tail), size+len(tail)
	}
	return tails
}

// copyFrom reports whether it got any bytes, and leaves what fails to the next time. Damage shows when a file is read.
func (g *Gallery) copyFrom(network *peers.Network, hub string) (progressed bool) {
	parts := g.lackingParts()
	if len(parts) == 0 {
		return false
	}
	tails, _ := getParts.Call(g.ctx, network, hub, parts)
	for i, tail := range tails[:min(len(tails), len(parts))] {
		if g.files.write(parts[i].ID, parts[i].Offset, tail) == nil && len(tail) > 0 {
			progressed = true
		}
	}
	return progressed
}

// lackingParts begins with the board's previews, which would else wait behind thousands of the districts'. The others are newest first.
func (g *Gallery) lackingParts() (parts []part) {
	isNamed := map[photo.ID]bool{}
	lacks := func(id photo.ID, size int) {
		if have := g.files.size(id); have < size && g.hasRoomFor(id) && !isNamed[id] {
			parts, isNamed[id] = append(parts, part{id, have}), true
		}
	}
	unfinished := g.unfinished()
	if slices.Reverse(unfinished); len(unfinished) > 1 {
		unfinished = append(g.onTheBoard(), unfinished...)
	}
	for _, item := range unfinished {
		lacks(item.Photo.ID, item.Photo.Size)
	}
	if older := parts[min(len(parts), newestParts):]; len(older) > newestParts {
		rand.Shuffle(len(older), func(i, j int) { older[i], older[j] = older[j], older[i] })
		parts = parts[:2*newestParts]
	}
	for _, r := range g.ledger.FullRequests() {
		if r.Refusal == "" {
			lacks(r.Sum, r.Size)
		}
	}
	return parts
}

// onTheBoard gives the photos of the latest ranking's own events: the first of each, then the second, and so on.
func (g *Gallery) onTheBoard() []*ledger.Item {
	latest := g.ledger.Latest()
	if latest == nil {
		return nil
	}
	m, err := g.members(latest)
	if err != nil {
		return nil
	}
	var byPlace [photo.PerEvent][]*ledger.Item
	for _, e := range latest.Events {
		for i, item := range g.firstPhotos(m.Photos(numberOf(e.ID))) {
			place := min(i, photo.PerEvent-1) // Hidden ones are among them.
			byPlace[place] = append(byPlace[place], item)
		}
	}
	return slices.Concat(byPlace[:]...)
}
