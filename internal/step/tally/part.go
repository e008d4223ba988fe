package tally

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"crest/internal/base/entries"
	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// Part is a scheme without the events that some touches do not lead to. Votes that have no other touches
// count and are sampled under it as under the whole, but for the indexes of the events.
type Part struct {
	Entries entries.Set
	Digest  entries.Digest
	// Events gives each of its events' indexes in the whole scheme, rising.
	Events []int

	whole *Scheme
	has   map[int]bool
}

// partIndex serves all of a scheme's parts.
type partIndex struct {
	*catalog.TouchIndex
	// owners gives the event that each entry is of, or -1 for an entry that every part has.
	owners []int32
}

func (s *Scheme) newPartIndex() partIndex {
	x, eventOf := partIndex{TouchIndex: catalog.NewTouchIndex(s.matcher)}, map[catalog.ID]int32{0: -1}
	for i, e := range s.Events {
		eventOf[e.ID] = int32(i)
		for _, part := range e.Parts {
			eventOf[part.ID] = int32(i)
		}
	}
	for _, entry := range s.Entries {
		var id catalog.ID
		if parts := PartsOf(entry); parts.Tag == catalogEntry[0] {
			id = catalog.EntryOwner(parts.Number - 1)
		}
		x.owners = append(x.owners, eventOf[id])
	}
	return x
}

// Around returns the events that the excerpt of a cloudlet at site has, whatever its votes.
func (s *Scheme) Around(site *geo.Point) []int { return s.outline().around(site) }

// Part returns that of some touches, with some more events.
func (s *Scheme) Part(touches entries.Set, more []int) *Part {
	x, p := s.partIndex(), &Part{whole: s, has: map[int]bool{}}
	for _, event := range more {
		x.AddEvent(p.has, event)
	}
	for _, touch := range touches {
		x.Add(p.has, touch)
	}
	for i, entry := range s.Entries {
		if owner := int(x.owners[i]); owner < 0 || p.has[owner] {
			p.Entries = append(p.Entries, entry)
		}
	}
	p.Entries = append(p.Entries, string(binary.BigEndian.AppendUint64([]byte(partEntry), uint64(s.Digest))))
	p.Digest, p.Events = p.Entries.Digest(), slices.Sorted(maps.Keys(p.has))
	return p
}

// Covers reports whether the part has every event that some more touches lead to.
func (p *Part) Covers(touches []string) bool {
	x, has := p.whole.partIndex(), maps.Clone(p.has)
	for _, touch := range touches {
		x.Add(has, touch)
	}
	return len(has) == len(p.has)
}

// IsPart reports whether the scheme, which may be nil, was parsed from a Part.
func (s *Scheme) IsPart() bool { return s != nil && s.partOf != 0 }

// WholeDigest returns the digest of the scheme that this is a part of, or else its own.
func (s *Scheme) WholeDigest() entries.Digest {
	if s.IsPart() {
		return s.partOf
	}
	return s.Digest
}

// EachTouch calls yield with each touch of the window's votes after one seq, through another, and with the seq of its vote.
func (w *Window) EachTouch(t catalog.Toucher, after, through uint64, yield func(touch []byte, seq uint64)) {
	some := *w
	some.Cuts.Cut = through
	for vote := range some.newest(Final, after, func(head, uint64) bool { return true }) {
		if vote.Stance != feature.Aside {
			t.Each(&vote.Features, w.Site, func(touch []byte) { yield(touch, vote.Seq) })
		}
	}
}

// Touches returns those of the entries that had a report at a ruling. It may stay with one that it no longer matches.
func (all Censuses) Touches() (touches []string) {
	for _, census := range all {
		for _, held := range census.holders {
			touches = append(touches, catalog.TouchOf(held.Entry))
		}
		for _, late := range census.late.list {
			touches = append(touches, catalog.TouchOf(late.held.Entry))
		}
	}
	return touches
}

// ServesOnlySamples reports whether an entry of a scheme has no bearing on any event's members.
func ServesOnlySamples(entry string) bool {
	return strings.HasPrefix(entry, dividedEntry) || strings.HasPrefix(entry, gridEntry)
}
