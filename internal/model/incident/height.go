package incident

import (
	"cmp"
	"math"
	"slices"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
)

// As an event dwindles, its last few reports decide its title: a flood of 900 reporters can end as one blocked road.
// The work that is left is still the flood's. So an incident follows its event's description only while the event
// is at its height, which is while it has at least half of the most reporters that it has had.

// Brief is what an incident says that it is.
type Brief struct {
	Title    string            `json:"title"`
	Kind     string            `json:"kind"`
	Place    string            `json:"place,omitempty"`
	Location *ranking.Location `json:"location,omitempty"`
}

// BriefOf returns that of an event.
func BriefOf(d *ranking.Description) *Brief { return &Brief{d.Title, d.Kind, d.Place, d.Location} }

// sameSpotM is how far an event may move before its Brief is recorded again.
const sameSpotM = 100

func (b *Brief) describes(d *ranking.Description) bool {
	if b == nil || b.Title != d.Title || b.Kind != d.Kind || (b.Location == nil) != (d.Location == nil) {
		return false
	}
	return b.Location == nil || geo.FromDegrees(b.Location.Lat, b.Location.Lon).Distance(geo.FromDegrees(d.Location.Lat, d.Location.Lon)) <= sameSpotM
}

// Height is an event at its largest.
type Height struct {
	// Reporters is the most that it has had, to within a quarter, so that a growing event is recorded only a few times.
	Reporters uint32 `json:"reporters"`
	// Brief is its last while it had half of those. A Listing leaves out one that has not changed.
	Brief *Brief `json:"brief,omitempty"`
}

// ReachedBy reports whether an event with so many reporters is at its height.
func (h Height) ReachedBy(reporters uint64) bool { return 2*reporters >= uint64(h.Reporters) }

// HeightsIn returns the heights that the next ranking to be sighted changes, by event. A zero Height ends one.
func (b *Book) HeightsIn(r *ranking.Ranking) map[string]Height {
	b.mu.Lock()
	defer b.mu.Unlock()
	events, changed := r.Listed(), map[string]Height{}
	reportersOf := func(ids []string) (reporters uint64) {
		for i := range events {
			if slices.Contains(ids, events[i].ID) {
				reporters += events[i].Reporters
			}
		}
		return reporters
	}
	splits := slices.DeleteFunc(slices.Clone(r.Changes), func(c ranking.Change) bool { return !divides(c) })
	for i := range events {
		e := &events[i]
		var was Height
		if n, known := b.lookUp(e.ID); known {
			if was = b.heightOf(n); r.Epoch < b.events[n].lastEpoch && e.Reporters <= uint64(was.Reporters) {
				continue // A revision of the past replaces a later description only with that of a new peak.
			}
		}
		// What a commander splits, or what splits at its height, was two events, so the height of the whole is neither's.
		startsAgain := slices.ContainsFunc(splits, func(c ranking.Change) bool {
			return slices.Contains(c.To, e.ID) && (c.Ruling != 0 || was.ReachedBy(reportersOf(c.To)))
		})
		now := Height{Reporters: was.Reporters}
		if startsAgain || 4*e.Reporters > 5*uint64(was.Reporters) {
			now.Reporters = uint32(min(e.Reporters, math.MaxUint32))
		}
		if now.ReachedBy(e.Reporters) && !was.Brief.describes(&e.Description) {
			now.Brief = BriefOf(&e.Description)
		}
		if now != (Height{Reporters: was.Reporters}) {
			changed[e.ID] = now
		}
	}
	// The whole may have been described by its other part, so an unranked part is left with no height.
	for _, split := range splits {
		for _, id := range split.To {
			n, known := b.lookUp(id)
			if split.Ruling != 0 && known && b.events[n].peak > 0 && reportersOf([]string{id}) == 0 {
				changed[id] = Height{}
			}
		}
	}
	return changed
}

func (b *Book) setHeight(n int32, h Height) {
	if h.Reporters == 0 {
		b.events[n].brief = 0
	}
	if b.events[n].peak = h.Reporters; h.Brief == nil {
		return
	}
	w := wire.Writer(b.briefs)
	b.events[n].brief = uint32(len(w) + 1)
	w.Text(h.Brief.Title)
	w.Text(h.Brief.Kind)
	w.Text(h.Brief.Place)
	if w.Bool(h.Brief.Location != nil); h.Brief.Location != nil {
		w.Fixed64(math.Float64bits(h.Brief.Location.Lat))
		w.Fixed64(math.Float64bits(h.Brief.Location.Lon))
	}
	b.briefs = w
}

func (b *Book) heightOf(n int32) Height {
	e := &b.events[n]
	if e.brief == 0 {
		return Height{}
	}
	r := wire.NewReader(b.briefs[e.brief-1:])
	brief := &Brief{Title: r.Text(), Kind: r.Text(), Place: r.Text()}
	if r.Bool() {
		brief.Location = &ranking.Location{Lat: math.Float64frombits(r.Fixed64()), Lon: math.Float64frombits(r.Fixed64())}
	}
	return Height{e.peak, brief}
}

// greatestHeight returns that of an incident's parts.
func (b *Book) greatestHeight(events []string) Height {
	peakOf := func(event string) uint32 { return b.events[b.number(event)].peak }
	return b.heightOf(b.number(slices.MaxFunc(events, func(x, y string) int { return cmp.Compare(peakOf(x), peakOf(y)) })))
}
