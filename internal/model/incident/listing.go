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
	// Local are the events that are ranked for the first time, and only by their districts. Risen are such events that the region now ranks.
	Local []string `json:"local,omitempty"`
	Risen []string `json:"risen,omitempty"`
	// Grown and Heights are what Book.Grown and Book.HeightsIn gave the ranking's hub.
	Grown   []string          `json:"grown,omitempty"`
	Heights map[string]Height `json:"heights,omitempty"`
}

type listed struct {
	N    int32
	Home uint16
}

// ListingOf returns that of the next ranking to be sighted. The region ranks the first so many events, and only districts the rest.
func (b *Book) ListingOf(events []ranking.Event, regional int) Listing {
	b.mu.Lock()
	defer b.mu.Unlock()
	l, before := Listing{Continues: true}, map[string]string{}
	for _, was := range b.Listed {
		before[b.idOf(was.N)] = b.Homes.List[was.Home]
	}
	for i := range events {
		n, known := b.lookUp(events[i].ID)
		if isNew := !known || b.events[n].step == 0; isNew && i >= regional {
			l.Local = append(l.Local, events[i].ID)
		} else if !isNew && i < regional && b.events[n].marks&localMark != 0 {
			l.Risen = append(l.Risen, events[i].ID)
		}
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
	for _, id := range l.Local {
		n := b.number(id)
		b.events[n].marks |= localMark
	}
	for _, id := range l.Risen {
		n := b.number(id)
		b.events[n].marks &^= localMark
	}
	for _, now := range b.Listed {
		e := &b.events[now.N]
		if epoch >= e.lastEpoch {
			e.step, e.home = uint32(step), now.Home
		}
		seen := b.sightingOf(now.N).And(epoch, published, window)
		if isBack := len(seen.returns) > len(b.Returns[now.N]); isBack && e.lastEpoch == b.LatestEpoch {
			seen.returns[len(seen.returns)-1].Unwatched, b.Gaps = true, append(b.Gaps, gap{now.N, e.lastEpoch, epoch, window, nil})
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
	for _, id := range slices.Sorted(maps.Keys(l.Heights)) {
		b.setHeight(b.number(id), l.Heights[id])
	}
	for _, id := range l.Grown {
		n := b.number(id)
		b.Returns[n], b.Stale[n] = append(slices.Clip(b.Returns[n]), comeback{Epoch: epoch, At: nanos(published)}), true
	}
	b.fillGaps(epoch, published)
	if b.LastStep = step; epoch >= b.LatestEpoch {
		b.LatestEpoch, b.LatestStep = epoch, step
	}
}

// gap is the epochs between two rankings of an event that the hubs missed. They rank those later.
type gap struct {
	N             int32
	After, Before int64
	Window        int
	// Out are those whose rankings lack the event, rising.
	Out []int64
}

// longestGapKept is a week of five-minute epochs.
const longestGapKept = 2016

// fillGaps notes the return of each event that the missed epochs show to have been out for a whole window.
func (b *Book) fillGaps(epoch int64, published time.Time) {
	b.Gaps = slices.DeleteFunc(b.Gaps, func(g gap) bool { return g.Before+longestGapKept < epoch })
	if len(b.Gaps) == 0 || epoch >= b.LatestEpoch {
		return
	}
	isListed := map[int32]bool{}
	for _, now := range b.Listed {
		isListed[now.N] = true
	}
	var open []gap
	for _, g := range b.Gaps {
		if at, known := slices.BinarySearch(g.Out, epoch); g.After < epoch && epoch < g.Before && !known && !isListed[g.N] {
			if g.Out = slices.Insert(g.Out, at, epoch); g.hasWholeWindow() {
				b.Returns[g.N], b.Stale[g.N] = append(slices.Clip(b.Returns[g.N]), comeback{Epoch: g.Before, At: nanos(published)}), true
				continue
			}
		}
		open = append(open, g)
	}
	b.Gaps = open
}

func (g gap) hasWholeWindow() bool {
	for i := g.Window - 1; i < len(g.Out); i++ {
		if g.Out[i]-g.Out[i-g.Window+1] < int64(g.Window) {
			return true
		}
	}
	return false
}
