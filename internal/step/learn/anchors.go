package learn

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"crest/internal/step/catalog"
	"crest/internal/step/guard"
)

// New words may read an event's reports as another kind or name, so that they no longer match its entry. What looks
// like them may be a neighbour's. So an entry keeps the identity of a few of its reports, its anchors, and follows those.

const mostAnchors, anchorBytes = 32, 5

// anchor tells a report from all others, however it is read.
type anchor [anchorBytes]byte

func (d *draft) anchorOf(it *item) anchor {
	sender := uint32(it.Reporter)
	if it.Device != 0 {
		sender = it.Device // whether a report is a forward depends on the words
	}
	return anchor(binary.LittleEndian.AppendUint64(nil, guard.Mix(xxhash.Sum64String(d.producer(it)), it.Seq, uint64(sender))))
}

// anchorsOf returns those of an event that now has items: the newest report of each cloudlet, and then the
// next newest. It keeps its old ones as long as the evidence may lack their reports.
func (d *draft) anchorsOf(p *prior, items []*item) (anchors []byte) {
	if !d.mayLose(p) && p.live {
		anchors = slices.Clip(p.Anchors)
	}
	items = slices.Clone(items)
	sortDown(items, func(it *item) int64 { return int64(it.Value) })
	turn, sent := make(map[*item]int64, len(items)), map[int]int64{}
	for _, it := range items {
		sent[it.Producer]++
		turn[it] = sent[it.Producer]
	}
	sortDown(items, func(it *item) int64 { return -turn[it] })
	for _, it := range items {
		if len(anchors) == mostAnchors*anchorBytes {
			break
		}
		if a := d.anchorOf(it); !hasAnchor(anchors, a) {
			anchors = append(anchors, a[:]...)
		}
	}
	return anchors
}

func hasAnchor(anchors []byte, a anchor) bool {
	for held := range slices.Chunk(anchors, anchorBytes) {
		if anchor(held) == a {
			return true
		}
	}
	return false
}

// followAnchors finds the reports that new words have taken from their events. An event that has lost nearly all goes
// with them. Any other keeps those that are only read as another kind, and the rest are its split if they form an event.
func (d *draft) followAnchors(s *sample, priors []*prior) {
	owners := map[anchor]*prior{}
	for _, p := range slices.Backward(priors) {
		for held := range slices.Chunk(p.Anchors, anchorBytes) {
			owners[anchor(held)] = p
		}
	}
	ownerOf := func(it *item) *prior { return owners[d.anchorOf(it)] }
	for _, own := range partition(s.items, ownerOf) {
		p := ownerOf(own[0])
		if p == nil || !p.Stale {
			continue
		}
		own = filter(own, func(it *item) bool { return !s.calls(it, p.foreign) })
		lost := filter(own, func(it *item) bool { return it.was != p && (p.live || it.was == nil) })
		bereft := !p.unheard && 3*len(lost) > 2*len(own)
		left := d.heard(p.items)
		for _, it := range append(lost, d.readAlikeTo(lost, func(it *item) bool { return ownerOf(it) == nil })...) {
			// A cloudlet that has the new words before the others falls silent on the event.
			silent := 3*left[d.witness(it)] < p.Witnesses[d.witness(it)]
			samePlace := s.calls(it, p.Names) || it.pinned && it.liesIn(p.Shape)
			switch {
			case bereft, it.was == nil && samePlace && (silent || p.Kind == catalog.Other):
				it.was.release([]*item{it})
				p.adopt([]*item{it})
			case it.was == nil:
				it.lostBy = p
			}
		}
	}
}

// readAlikeTo returns the free items that rankings have counted, and that have lost their event as some have: they
// are of the same group and kind, and match nothing.
func (d *draft) readAlikeTo(lost []*item, free func(*item) bool) (items []*item) {
	type class struct {
		*group
		kind int
	}
	unmatched := filter(lost, func(it *item) bool { return it.was == nil && !it.loose() })
	for _, same := range partition(unmatched, func(it *item) class { return class{it.group, int(it.Kind)} }) {
		items = append(items, filter(same[0].group.members(), func(it *item) bool {
			return it.was == nil && it.Kind == same[0].Kind && free(it) && d.mayBeCounted(it)
		})...)
	}
	return items
}

// mayBeCounted reports whether a ranking can have counted it. In a window of one epoch all reports are new, and stand for the last one's.
func (d *draft) mayBeCounted(it *item) bool {
	return d.in.Rules.Settings.Window == 1 || d.in.Uncounted == nil || !d.in.Uncounted(it.Evidence)
}
