package learn

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/wire"
	"crest/internal/step/catalog"
)

// A report may leave an event in silence: for no event, or as one of too few to announce.
// It is then a stray, and is still held to be that event's. So a move that takes several
// steps, or passes through an event that nobody knows, is judged like one that is made at once.

// An event remembers its strays once they are one in strayPart of its reports.
const strayPart = 8

// keyOf tells an item from the others of its cloudlet, in any sample.
func keyOf(it *item) uint32 {
	w := make(wire.Writer, 0, 32)
	for _, n := range [...]int64{int64(uint32(it.Reporter)), int64(it.Kind), int64(it.Place.Lat), int64(it.Place.Lon)} {
		w.Int(n)
	}
	return uint32(xxhash.Sum64(w))
}

// findCounted notes the event that rankings have counted each item for, before anything changes.
func (d *draft) findCounted(s *sample, priors []*prior) {
	type stray struct {
		producer string
		key      uint32
	}
	if !d.growOnly {
		d.Absorbed = nil
	}
	for _, e := range d.Absorbed {
		priors = append(slices.Clip(priors), &prior{Event: e, merged: true})
	}
	strays := map[stray]*prior{}
	for _, p := range priors {
		for id, keys := range p.Strays {
			for _, key := range keys {
				strays[stray{id, key}] = p
			}
		}
	}
	window := int64(d.in.Rules.Settings.Window)
	d.counted = make(map[*item]*prior, len(s.items))
	for _, it := range s.items {
		p, age := it.was, window-int64(it.Value)
		if from := strays[stray{d.producer(it), keyOf(it)}]; from != nil {
			if p = from; from.live && it.was == nil {
				from.adopt([]*item{it}) // so that it may grow back over them
			}
		} else if p == nil || !p.live && (!d.known(&p.Event) || window > 0 && d.in.Epoch-age >= p.FadedAt) {
			p = it.lostBy
		}
		if unseen := window > 1 && age == 0 && !d.in.Revised; p != nil && !unseen {
			d.counted[it], p.counted = p, append(p.counted, it)
		}
	}
}

// noteStrays gives each known event the strays that it has after the announced transfers.
func (d *draft) noteStrays(priors []*prior, taken map[*prior][]*item, announced []transfer) {
	byID, eventOf := map[catalog.ID]*prior{}, map[*item]*prior{}
	for _, p := range priors {
		byID[p.ID] = p
		for _, it := range taken[p] {
			eventOf[it] = p
		}
	}
	strays := map[*prior][]*item{}
	for _, p := range priors {
		if len(p.counted) == 0 || !d.known(&p.Event) {
			continue
		}
		if p.merged {
			d.Absorbed = append(d.Absorbed, catalog.Event{ID: p.ID, Published: true, Strays: d.straysOf(nil, p.counted)})
		}
		left := filter(p.counted, func(it *item) bool {
			to := eventOf[it]
			return to != p && (to == nil || d.shown(to.ID) != d.shown(p.ID) &&
				!slices.ContainsFunc(announced, func(t transfer) bool { return t.from == p && t.to == to }))
		})
		if heir := byID[d.Heir(p.ID)]; strayPart*len(left) >= len(p.counted) {
			strays[heir] = append(strays[heir], left...)
		}
	}
	for _, p := range priors {
		p.Strays = d.straysOf(p.Strays, strays[p])
	}
}

// straysOf returns the keys of items by cloudlet, and those of old that the evidence cannot speak for.
func (d *draft) straysOf(old map[string][]uint32, items []*item) map[string][]uint32 {
	if len(old) == 0 && len(items) == 0 {
		return nil
	}
	keys := map[string][]uint32{}
	for id, list := range old {
		if d.growOnly || d.absent[id] {
			keys[id] = slices.Clone(list)
		}
	}
	for _, it := range items {
		keys[d.producer(it)] = append(keys[d.producer(it)], keyOf(it))
	}
	for id, list := range keys {
		slices.Sort(list)
		keys[id] = slices.Compact(list)
	}
	if len(keys) == 0 {
		return nil
	}
	return keys
}
