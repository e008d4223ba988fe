package gallery

import (
	"slices"
	"sync"

	"crest/internal/hub/ledger"
)

// lacking spares each tick a pass over a month's previews. One that is whole stays so until a file is removed.
type lacking struct {
	mu sync.Mutex
	// items are those up to last that were pinned or not whole, after so many removals.
	items    []*ledger.Item
	last     *ledger.Item
	removals uint64
}

// unfinished gives the ledger's previews whose bytes or report the hub may lack, oldest first.
func (g *Gallery) unfinished() []*ledger.Item {
	l := &g.lacking
	l.mu.Lock()
	defer l.mu.Unlock()
	all, removals := g.ledger.Photos(), g.files.removals.Load()
	seen := len(all)
	for seen > 0 && all[seen-1] != l.last {
		seen--
	}
	if seen == 0 || removals != l.removals {
		seen, l.items, l.removals = 0, nil, removals
	}
	for _, item := range all[seen:] {
		l.items, l.last = append(l.items, item), item
	}
	l.items = slices.DeleteFunc(l.items, func(item *ledger.Item) bool { return g.whole(item) && !item.Pinned() })
	return slices.Clone(l.items)
}
