package gallery

import (
	"slices"
	"time"

	"crest/internal/photo"
)

// Bytes returns how much of the disk the photos take.
func (g *Gallery) Bytes() (total int64) {
	g.files.mu.RLock()
	defer g.files.mu.RUnlock()
	for _, size := range g.files.sizes {
		total += int64(size)
	}
	return total
}

// Fit keeps the newest photos that fit in so many bytes, of which full-size ones get up to half. It deletes
// the others, unless they have come since a time, and they are not fetched again while the room lacks.
// It never deletes the newest spared bytes of the previews that it holds.
func (g *Gallery) Fit(room, spared int64, since time.Time) {
	unkept, taken, isSpared := map[photo.ID]bool{}, map[photo.ID]bool{}, map[photo.ID]bool{}
	var used int64
	take := func(id photo.ID, size int, limit int64) {
		switch {
		case taken[id]:
		case used+int64(size) > limit:
			unkept[id] = true
		default:
			taken[id], used = true, used+int64(size)
		}
	}
	for _, r := range slices.Backward(g.ledger.FullRequests()) {
		if r.Arrived {
			take(r.Sum, r.Size, room/2)
		}
	}
	for _, item := range slices.Backward(g.ledger.Photos()) {
		take(item.Photo.ID, item.Photo.Size, room)
		if size := int64(item.Photo.Size); size <= spared && !isSpared[item.Photo.ID] && g.whole(item) {
			isSpared[item.Photo.ID], spared = true, spared-size
		}
	}
	g.unkept.Store(&unkept)
	g.files.sweep(func(id photo.ID) bool { return !unkept[id] || isSpared[id] }, since)
}

func (g *Gallery) hasRoomFor(id photo.ID) bool {
	unkept := g.unkept.Load()
	return unkept == nil || !(*unkept)[id]
}
