package photoserver

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sort"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/store"
	"crest/internal/photo"
)

// afterPush is how long a count waits to be listed, so that its push has the processor and the link first.
const afterPush = 100 * time.Millisecond

// stockGap spaces the looks for a first photo while reports come.
const stockGap = 500 * time.Millisecond

// errFound ends a scan early.
var errFound = errors.New("found")

// watch keeps the hub's copy of the stock up to date.
func (a *Server) watch(ctx context.Context, to io.Writer, most int) error {
	for _, moved := a.reports.Position(); !a.stocked(); _, moved = a.reports.Position() {
		if !sleep.Tick(ctx, stockGap) || !sleep.TickOr(ctx, 0, moved) {
			return ctx.Err()
		}
	}
	var sent *photo.Stock
	var lists map[uint64][]photo.Original
	for sleep.For(ctx, afterPush) {
		count, next := a.counts.Newest()
		stock, old := photo.Stock{}, lists
		if count != nil {
			stock, lists = a.list(count, most)
		}
		stock.Changes = photo.Changes(old, lists)
		if sent == nil || len(stock.Changes) > 0 || stock.Scheme != sent.Scheme || stock.Through != sent.Through {
			if err := photo.WriteStock(to, stock); err != nil {
				return err
			}
			sent = &stock
		}
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// list gives each event's newest photos, and as many as keep the whole within most.
func (a *Server) list(count *Count, most int) (photo.Stock, map[uint64][]photo.Original) {
	a.mu.Lock()
	defer a.mu.Unlock()
	stock, lists := photo.Stock{Scheme: count.Scheme, Through: count.Cut}, map[uint64][]photo.Original{}
	if a.index(count.Start, count.Cut); len(a.inWindow) == 0 {
		return stock, nil
	}
	withPhotos := map[uint64][]uint64{}
	for event, seq := range count.Members {
		if len(a.indexedOf(seq)) > 0 {
			withPhotos[event] = append(withPhotos[event], seq)
		}
	}
	for event, seqs := range withPhotos {
		slices.Sort(seqs)
		slices.Reverse(seqs)
		lists[event] = newest(seqs, a.indexedOf)
	}
	for depth := photo.MaxListedPhotos; ; depth-- {
		total := 0
		for event, list := range lists {
			lists[event] = list[:min(len(list), depth)]
			total += len(lists[event])
		}
		if total <= most {
			return stock, lists
		}
		if depth == photo.PerEvent {
			stock.Scheme = 0
		}
	}
}

// index brings inWindow to a window. The ranking's own scan is what reports a damaged log.
func (a *Server) index(start, cut uint64) {
	a.inWindow = a.inWindow[a.after(start):]
	_ = a.reports.Scan(max(a.indexed, start), cut, func(s store.Saved) error {
		if a.indexed = s.Seq; s.Photos > 0 {
			a.inWindow = append(a.inWindow, a.originals(s.Seq)...)
		}
		return nil
	})
}

// after gives the position in inWindow of the first photo that came after a report.
func (a *Server) after(seq uint64) int {
	return sort.Search(len(a.inWindow), func(i int) bool { return a.inWindow[i].Seq > seq })
}

func (a *Server) indexedOf(seq uint64) []photo.Original {
	return a.inWindow[a.after(seq-1):a.after(seq)]
}

// newest lists the photos of some reports, which are newest first. A file that came twice is listed once.
func newest(members []uint64, photosOf func(seq uint64) []photo.Original) (list []photo.Original) {
	seen := map[uint32]bool{}
	for _, seq := range members {
		for _, o := range photosOf(seq) {
			if !seen[o.Digest] {
				list, seen[o.Digest] = append(list, o), true
			}
			if len(list) == photo.MaxListedPhotos {
				return list
			}
		}
	}
	return list
}

func (a *Server) originals(seq uint64) (originals []photo.Original) {
	digests, _ := a.reports.Digests(seq)
	for i, d := range digests {
		originals = append(originals, photo.Original{Seq: seq, Index: i, Digest: binary.BigEndian.Uint32(d[:])})
	}
	return originals
}

// stocked tells whether any report has a photo, or may have.
func (a *Server) stocked() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.reports.Scan(a.bareThrough, a.reports.Head(), func(s store.Saved) error {
		if s.Photos > 0 {
			return errFound
		}
		a.bareThrough = s.Seq
		return nil
	}) != nil
}
