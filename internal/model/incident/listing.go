package incident

import (
	"maps"
	"slices"
	"time"
	"unique"

	"crest/internal/model/ranking"
)

// Listing says which events a ranking lists. A start reads every one, so it holds only what differs from the one before.
type Listing struct {
	// Events have entered, or have another home. Homes has their districts, unless none has any.
	Events []string `json:"events,omitempty"`
	Homes  []string `json:"homes,omitempty"`
	// Continues means that all of the one before are listed too, but for those that have Left or are among the Events.
	Continues bool     `json:"continues,omitempty"`
	Left      []string `json:"left,omitempty"`
}

type listed struct {
	n    int32
	home unique.Handle[string]
}

// ListingOf returns that of the next ranking to be sighted.
func (b *Book) ListingOf(events []ranking.Event) Listing {
	b.mu.Lock()
	defer b.mu.Unlock()
	l, before := Listing{Continues: true}, map[string]string{}
	for _, was := range b.listed {
		before[b.events[was.n].id] = was.home.Value()
	}
	for i := range events {
		if home, stays := before[events[i].ID]; stays && home == events[i].District {
			delete(before, events[i].ID)
		} else {
			l.Events, l.Homes = append(l.Events, events[i].ID), append(l.Homes, events[i].District)
		}
	}
	if l.Left = slices.Sorted(maps.Keys(before)); slices.Max(append(l.Homes, "")) == "" {
		l.Homes = nil
	}
	return l
}

// Sight notes the listing of a step's ranking.
func (b *Book) Sight(step uint64, epoch int64, published time.Time, window int, l Listing) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var left []int32
	for _, id := range l.Left {
		left = append(left, b.number(id))
	}
	b.listed = slices.DeleteFunc(b.listed, func(was listed) bool { return !l.Continues || slices.Contains(left, was.n) })
	for i, id := range l.Events {
		if b.listed = append(b.listed, listed{b.number(id), nowhere}); l.Homes != nil {
			b.listed[len(b.listed)-1].home = unique.Make(l.Homes[i])
		}
	}
	at := nanos(published)
	for _, now := range b.listed {
		e := &b.events[now.n]
		if epoch >= e.lastEpoch {
			e.step, e.home = uint32(step), now.home
		}
		if e.Sighting = e.and(epoch, at, window); e.family == nil {
			e.status = codeOfOpen
		} else {
			b.spoil(now.n)
		}
	}
}
