package incident

import (
	"cmp"
	"slices"
	"sync"
	"time"
	"unique"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// Book gives what Record.All would, without going through the whole record: a state's month has a third of a million incidents.
// It parts the events into families, between which nothing has happened, and works out again only those that have changed.
// It is safe for concurrent use, and its zero value is empty.
type Book struct {
	mu      sync.Mutex
	numbers map[string]int32
	events  []event
	// listed are those of the last Listing.
	listed []listed

	// The rest is as of the last Story.
	told Story
	// closings are the story's, by their first events.
	closings map[string][]rules.Ruling
	// stale are events whose families must be worked out again.
	stale []int32
	// pins has, for the first event of each pinned incident, when it was pinned.
	pins map[int32]int64
	// unranked are the events that only a handling has made incidents.
	unranked map[int32]bool
}

// Story is all that incidents are made from but the Sightings. Its Handlings and Changes only grow.
type Story struct {
	Record
	// Edition rises whenever the Closings, or an answer of PresentID or HomeOf, may have changed.
	Edition uint64
	// HomeOf gives the district of an incident that was never ranked.
	HomeOf func(Incident) string
}

type event struct {
	id string
	Sighting
	// These are of its last ranking.
	home unique.Handle[string]
	step uint32
	// status is 1 more than the place in Statuses of the incident whose first event this is, or else 0.
	status        uint8
	pinned, stale bool
	// family is nil while nothing has happened to it.
	family *family
}

// family lists places in the book's events, and in the story's lists.
type family struct{ events, handlings, changes []int32 }

// LastRanked returns the last step of the highest epoch that listed an event, or 0.
func (b *Book) LastRanked(id string) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n, known := b.numbers[id]; known {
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

var nowhere, codeOfOpen = unique.Make(""), codeOf(Open)

func (b *Book) number(id string) int32 {
	if b.numbers == nil {
		b.numbers, b.pins, b.unranked = map[string]int32{}, map[int32]int64{}, map[int32]bool{}
	}
	n, known := b.numbers[id]
	if !known {
		n = int32(len(b.events))
		b.numbers[id], b.events = n, append(b.events, event{id: id, home: nowhere})
	}
	return n
}

func (b *Book) spoil(n int32) {
	if e := &b.events[n]; !e.stale {
		e.stale, b.stale = true, append(b.stale, n)
	}
}

// join makes one stale family of those of some events.
func (b *Book) join(ids ...string) *family {
	whole := new(family)
	for _, id := range ids {
		n := b.number(id)
		part := cmp.Or(b.events[n].family, &family{events: []int32{n}})
		b.spoil(n)
		if b.events[n].family = part; part == whole {
			continue
		}
		if len(part.events) > len(whole.events) {
			whole, part = part, whole
		}
		for _, m := range part.events {
			b.events[m].family = whole
		}
		*whole = family{append(whole.events, part.events...), append(whole.handlings, part.handlings...), append(whole.changes, part.changes...)}
	}
	return whole
}

// follow brings the book up to a story, unless it has been told a later one.
func (b *Book) follow(s *Story) {
	if was := b.told; s.Edition >= was.Edition && len(s.Handlings) >= len(was.Handlings) {
		b.told = *s
		for i := len(was.Handlings); i < len(s.Handlings); i++ {
			f := b.join(s.Handlings[i].Events...)
			f.handlings = append(f.handlings, int32(i))
		}
		for i := len(was.Changes); i < len(s.Changes); i++ {
			if c := s.Changes[i]; c.Type == ranking.Merge || c.Type == ranking.Split {
				f := b.join(slices.Concat(c.From, c.To)...)
				f.changes = append(f.changes, int32(i))
			}
		}
		if s.Edition != was.Edition {
			b.followEdition(was.Closings)
		}
	}
	done := map[*family]bool{}
	for _, n := range b.withHeirs() {
		if f := b.events[n].family; !done[f] {
			done[f] = true
			b.rework(f)
		}
	}
	for _, n := range b.stale {
		b.events[n].stale = false
	}
	b.stale = nil
}

// followEdition looks again at what can change unannounced: closings, and events that were never ranked.
func (b *Book) followEdition(closedBefore []rules.Ruling) {
	differing := map[uint64][]string{}
	for _, c := range slices.Concat(closedBefore, b.told.Closings) {
		if _, inBoth := differing[c.Seq]; inBoth {
			delete(differing, c.Seq)
		} else {
			differing[c.Seq] = c.Events
		}
	}
	for _, events := range differing {
		b.join(events...)
	}
	for n := range b.unranked {
		b.spoil(n)
	}
	b.closings = map[string][]rules.Ruling{}
	for _, c := range b.told.Closings {
		b.closings[c.Events[0]] = append(b.closings[c.Events[0]], c)
	}
}

// withHeirs returns the stale events, once each is in the family of the one that it goes by.
func (b *Book) withHeirs() []int32 {
	stale := b.stale
	for _, n := range stale {
		if id := b.events[n].id; !IsReport(id) {
			b.join(id, b.told.PresentID(id))
		}
	}
	return stale
}

func (b *Book) rework(f *family) {
	slices.Sort(f.handlings)
	slices.Sort(f.changes)
	for _, n := range f.events {
		b.events[n].status, b.events[n].pinned = 0, false
		delete(b.pins, n)
		delete(b.unranked, n)
	}
	for _, in := range b.incidentsOf(f) {
		n := b.numbers[in.Events[0]]
		if b.events[n].status = codeOf(in.Status); in.Pinned {
			b.events[n].pinned, b.pins[n] = true, nanos(in.pinnedAt())
		}
		if b.events[n].step == 0 {
			b.unranked[n] = true
			b.events[n].home = unique.Make(b.told.HomeOf(in))
		}
	}
}

// incidentsOf is Record.All for a family's part of the record.
func (b *Book) incidentsOf(f *family) []Incident {
	r := Record{Sightings: make(map[string]Sighting, len(f.events)), Settings: b.told.Settings, PresentID: b.told.PresentID}
	for _, n := range f.events {
		e := &b.events[n]
		if r.Closings = append(r.Closings, b.closings[e.id]...); e.step > 0 {
			r.Sightings[e.id] = e.Sighting
		}
	}
	slices.SortFunc(r.Closings, func(a, b rules.Ruling) int { return cmp.Compare(a.Seq, b.Seq) })
	for _, i := range f.handlings {
		r.Handlings = append(r.Handlings, b.told.Handlings[i])
	}
	for _, i := range f.changes {
		r.Changes = append(r.Changes, b.told.Changes[i])
	}
	return r.All()
}
