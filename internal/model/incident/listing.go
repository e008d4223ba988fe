package incident

import (
	"maps"
	"slices"
	"time"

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
	N    int32
	Home uint16
}

// ListingOf returns that of the next ranking to be sighted.
func (b *Book) ListingOf(events []ranking.Event) Listing {
	b.mu.Lock()
	defer b.mu.Unlock()
	l, before := Listing{Continues: true}, map[string]string{}
	for _, was := range b.Listed {
		before[b.idOf(was.N)] = b.Homes.List[was.Home]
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

func (b *Book) sightingOf(n int32) Sighting { return Sighting{b.events[n].span, b.Returns[n]} }

// Sight notes the listing of a step's ranking.
func (b *Book) Sight(step uint64, epoch int64, published time.Time, window int, l Listing) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var left []int32
	for _, id := range l.Left {
		left = append(left, b.number(id))
	}
	b.Listed = slices.DeleteFunc(b.Listed, func(was listed) bool { return !l.Continues || slices.Contains(left, was.N) })
	for i, id := range l.Events {
		if b.Listed = append(b.Listed, listed{N: b.number(id)}); l.Homes != nil {
			b.Listed[len(b.Listed)-1].Home = uint16(b.Homes.add(l.Homes[i]))
		}
	}
	for _, now := range b.Listed {
		e := &b.events[now.N]
		if epoch >= e.lastEpoch {
			e.step, e.home = uint32(step), now.Home
		}
		seen := b.sightingOf(now.N).And(epoch, published, window)
		if isBack := len(seen.returns) > len(b.Returns[now.N]); isBack {
			seen.returns[len(seen.returns)-1].Unwatched = e.lastEpoch == b.LatestEpoch
		}
		if e.span = seen.span; seen.returns != nil {
			b.Returns[now.N] = seen.returns
		}
		if e.next == alone && e.lastEpoch >= b.BordersFrom {
			e.status = codeOfOpen
		} else {
			b.Stale[now.N] = true
		}
	}
	if b.LastStep = step; epoch >= b.LatestEpoch {
		b.LatestEpoch, b.LatestStep = epoch, step
	}
}
