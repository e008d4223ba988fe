package incident

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"crest/internal/base/packed"
	"crest/internal/model/ranking"
)

// Book gives what Record.All would, without going through the whole record: a state's month has a third of a million incidents.
// It parts the events into families, between which nothing has happened, and works out again only those that have changed.
// It is safe for concurrent use, and its zero value is empty.
type Book struct {
	mu sync.Mutex
	table
	notes

	// told is the last Story, and closings are its own, by their first events.
	told     Story
	closings map[string][]Closing
}

// notes is the part of a Book that does not grow with every event.
type notes struct {
	// Listed are the events of the last Listing.
	Listed []listed
	// LastStep is that Listing's, and LatestStep that of the last one of the highest epoch.
	LastStep, LatestStep uint64
	LatestEpoch          int64
	// Homes are districts, and OddIDs those of responders' reports and provisional events.
	Homes, OddIDs names
	// Stale are events whose families must be worked out again.
	Stale map[int32]bool
	// Pins has, for the first event of each pinned incident, when it was pinned.
	Pins map[int32]int64
	// Unranked are the events that only a handling has made incidents.
	Unranked map[int32]bool
	// Unplaced are those whose homes Story.HomeOf has put off.
	Unplaced map[int32]bool
	Returns  map[int32][]comeback
	Gaps     []gap
	// LastRuling is the Seq of the last closing, or undo of one, that has been followed.
	LastRuling uint64
	// BordersFrom is that of the last Story.
	BordersFrom int64
}

// Story is all of a Record but the Sightings. Its Handlings, Changes and Closings only grow.
type Story struct {
	Handlings packed.List[Handling]
	Changes   packed.List[ranking.Change]
	Closings  []Closing
	// AnnouncedAt returns when the change at a place in Changes was published.
	AnnouncedAt func(place int) time.Time
	PresentID   func(event string) string
	// Edition rises whenever the Closings, or an answer of PresentID or HomeOf, may have changed.
	Edition uint64
	// BordersFrom is the first epoch of the districts in force.
	BordersFrom int64
	// HomeOf gives the district of an incident that has not been ranked since then. If that is only a guess for now, it is asked again in the next Edition.
	HomeOf func(Incident) (district string, isGuess bool)
	// RankedAt returns the events of a step's ranking, each with its epoch, or nil if that cannot be read.
	RankedAt func(step uint64) map[string]int64
}

// LastRanked returns the last step of the highest epoch that listed an event, or 0.
func (b *Book) LastRanked(id string) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n, known := b.lookUp(id); known {
		return uint64(b.events[n].step)
	}
	return 0
}

func codeOf(s Status) uint8 { return uint8(slices.Index(Statuses, s) + 1) }

func nanos(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixNano()
}

func timeOf(nanos int64) time.Time {
	if nanos == 0 {
		return time.Time{}
	}
	return time.Unix(0, nanos).UTC()
}

var codeOfOpen = codeOf(Open)

// follow brings the book up to a story, unless it has been told a later one.
func (b *Book) follow(s *Story) {
	if was := b.told.Edition; s.Edition >= was && s.Handlings.Len() >= len(b.handlings) {
		b.told = *s
		for _, h := range s.Handlings.From(len(b.handlings)) {
			b.handlings.add(&b.join(h.Events...).lastHandling)
		}
		for _, c := range s.Changes.From(len(b.changes)) {
			var related []string
			if c.Type == ranking.Merge || divides(c) || isOfClosing(c) {
				related = slices.Concat(c.From, c.To)
			}
			b.changes.add(&b.join(related...).lastChange)
		}
		if s.Edition != was {
			b.followEdition()
		}
	}
	stale := slices.Sorted(maps.Keys(b.Stale))
	for _, n := range stale { // Each must be in the family of the one that it goes by.
		if id := b.idOf(n); !IsReport(id) {
			b.join(id, b.told.PresentID(id))
		}
	}
	done := map[int32]bool{}
	for _, n := range stale {
		if head := b.headOf(n); !done[head] {
			done[head] = true
			b.rework(b.familyOf(n))
		}
	}
	b.Stale = map[int32]bool{}
}

// followEdition looks again at what can change unannounced: closings, borders, and events that were never ranked.
func (b *Book) followEdition() {
	followed := b.LastRuling
	b.closings = map[string][]Closing{}
	for _, c := range b.told.Closings {
		last := c.Seq
		for _, undo := range c.Undos {
			last = undo.Seq
		}
		if b.closings[c.Events[0]] = append(b.closings[c.Events[0]], c); last > followed {
			b.join(c.Events...)
		}
		b.LastRuling = max(b.LastRuling, last)
	}
	if b.BordersFrom != b.told.BordersFrom {
		b.BordersFrom = b.told.BordersFrom
		for n := range b.events {
			b.Stale[int32(n)] = true
		}
	}
	maps.Copy(b.Stale, b.Unranked)
	maps.Copy(b.Stale, b.Unplaced)
}

func (b *Book) rework(family []int32) {
	for _, n := range family {
		b.events[n].status, b.events[n].marks = 0, b.events[n].marks&localMark
		delete(b.Pins, n)
		delete(b.Unranked, n)
		delete(b.Unplaced, n)
	}
	for _, in := range b.incidentsOf(family) {
		n := b.number(in.Events[0])
		if b.events[n].status = codeOf(in.Status); in.Pinned {
			b.events[n].marks, b.Pins[n] = b.events[n].marks|pinnedMark, nanos(in.pinnedAt)
		}
		if slices.ContainsFunc(in.Events[1:], b.ledTheRegion) {
			b.events[n].marks |= regionalMark
		}
		if b.events[n].step == 0 {
			b.Unranked[n] = true
		}
		if b.Unranked[n] || in.LastEpoch < b.BordersFrom {
			in.District, in.LastStep = b.Homes.List[b.events[n].home], uint64(b.events[n].step)
			home, isGuess := b.told.HomeOf(in)
			if b.events[n].home = uint16(b.Homes.add(home)); isGuess {
				b.Unplaced[n] = true
			}
		}
	}
}

func (b *Book) ledTheRegion(id string) bool {
	n, known := b.lookUp(id)
	return known && b.events[n].step > 0 && b.events[n].marks&localMark == 0
}

// incidentsOf is Record.All for a family's part of the record.
func (b *Book) incidentsOf(family []int32) []Incident {
	r := Record{Sightings: make(map[string]Sighting, len(family)), PresentID: b.told.PresentID}
	var handlings, changes []int
	for _, n := range family {
		e, id := &b.events[n], b.idOf(n)
		if r.Closings = append(r.Closings, b.closings[id]...); e.step > 0 {
			r.Sightings[id] = b.sightingOf(n)
		}
		handlings, changes = b.handlings.appendChain(handlings, e.lastHandling), b.changes.appendChain(changes, e.lastChange)
	}
	slices.SortFunc(r.Closings, func(a, b Closing) int { return cmp.Compare(a.Seq, b.Seq) })
	for _, i := range slices.Sorted(slices.Values(handlings)) {
		r.Handlings = append(r.Handlings, b.told.Handlings.At(i))
	}
	for _, i := range slices.Sorted(slices.Values(changes)) {
		r.Changes = append(r.Changes, Announcement{b.told.Changes.At(i), b.told.AnnouncedAt(i)})
	}
	return r.All()
}
