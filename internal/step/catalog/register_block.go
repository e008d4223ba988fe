package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"
	"github.com/segmentio/encoding/json"

	"crest/internal/model/geo"
)

// block holds some of a register's records, in the order of their filing. A state's month retires a third of
// a million events, so they are packed, and give the collector no pointer to follow.
type block struct {
	// entries may have been cut short, and then the other two have more than they need.
	entries []entry
	packed  []byte
	index   []posting
}

type entry struct {
	id, into ID
	// end is where its event ends in packed.
	end uint32
	// The event lies within radiusM of centre.
	radiusM int32
	centre  geo.Point
}

// posting lists a record, in its low half, under an ID, a name or a cell of the map. Keys can collide.
type posting uint64

func postingOf(key uint32, record int) posting { return posting(key)<<32 | posting(record) }

func (p posting) record() int { return int(uint32(p)) }

// usualEvent holds the text that most events share.
var usualEvent = s2.MakeDict(textOf(&Event{
	Also: []string{""}, Main: []string{""}, Shape: []Disc{{}}, ErrorM: 1000, Names: []Name{{Key: " ", Text: " "}}, Reach: Reach{Local: true},
	LogScore: 1, Placers: 1, Called: " ", Topic: " ", FadedAt: 1, Published: true,
}), nil)

func textOf(e *Event) []byte {
	text, _ := json.Marshal(e) // It holds nothing that JSON lacks.
	return text
}

func blockOf(records []Record) (b block) {
	for i, r := range records {
		filed := entry{id: r.ID, into: r.Into}
		b.index = append(b.index, postingOf(idKey(r.ID), i))
		if r.Event != nil {
			b.packed = append(b.packed, usualEvent.Encode(nil, textOf(r.Event))...)
			for _, key := range r.Event.keys() {
				b.index = append(b.index, postingOf(key, i))
			}
			if discs := r.Event.everyDisc(); len(discs) > 0 {
				filed.centre, filed.radiusM = discs[0].Centre, int32(around(discs[0].Centre, discs).RadiusM)
			}
		}
		filed.end = uint32(len(b.packed))
		b.entries = append(b.entries, filed)
	}
	slices.Sort(b.index)
	b.index = slices.Compact(b.index)
	return b
}

func (b *block) followedBy(later block) block {
	count, size := len(b.entries), b.entries[len(b.entries)-1].end
	both := block{slices.Concat(b.entries, later.entries), slices.Concat(b.packed[:size], later.packed), make([]posting, 0, len(b.index)+len(later.index))}
	for i := range later.entries {
		both.entries[count+i].end += size
	}
	both.index = slices.DeleteFunc(append(both.index, b.index...), func(p posting) bool { return p.record() >= count })
	for _, p := range later.index {
		both.index = append(both.index, p+posting(count))
	}
	slices.Sort(both.index)
	return both
}

// under returns the postings of a key, the earliest record first.
func (b *block) under(key uint32) []posting {
	from, _ := slices.BinarySearch(b.index, postingOf(key, 0))
	to := from
	for to < len(b.index) && b.index[to] < postingOf(key, len(b.entries)) {
		to++
	}
	return b.index[from:to]
}

// text returns the JSON of a record's event, or nil if it has none.
func (b *block) text(i int) []byte {
	var start uint32
	if i > 0 {
		start = b.entries[i-1].end
	}
	if start == b.entries[i].end {
		return nil
	}
	text, err := usualEvent.Decode(nil, b.packed[start:b.entries[i].end])
	if err != nil {
		panic(cannotUnpack)
	}
	return text
}

const cannotUnpack = "the register cannot unpack what it packed"

// event unpacks that of a record, or returns nil if it has none.
func (b *block) event(i int) *Event {
	text, e := b.text(i), new(Event)
	if text == nil {
		return nil
	}
	if json.Unmarshal(text, e) != nil {
		panic(cannotUnpack)
	}
	return e
}

// nearM is how far outside its shape an event is still found.
const nearM = 500

func (e *entry) liesNear(p geo.Point) bool { return Disc{e.centre, int64(e.radiusM)}.Holds(p, nearM) }

func (e *Event) everyDisc() []Disc {
	discs := slices.Clip(e.Shape)
	for i := range e.Joined {
		discs = append(discs, e.Joined[i].everyDisc()...)
	}
	return discs
}

// keys returns the names and cells that an event can be found under.
func (e *Event) keys() (keys []uint32) {
	// A new lexicon may give a name another key, but leaves it written as it was.
	for _, n := range e.Names {
		keys = append(keys, nameKey(n.Key), nameKey(cmp.Or(n.Text, n.Key)))
	}
	for i := range e.Joined {
		keys = append(keys, e.Joined[i].keys()...)
	}
	for _, d := range e.Shape {
		const widestM = 50_000
		keys = appendCells(keys, d.Centre, min(d.RadiusM, widestM)+nearM)
	}
	return keys
}

// idKey keeps clear of the cells, which are small numbers.
func idKey(id ID) uint32 { return ^uint32(id) }

func nameKey(name string) uint32 { return uint32(xxhash.Sum64String(strings.ToLower(name))) }

// A cell is about 1 km from south to north, and up to 3 km wide.
const (
	cellHeight, cellWidth = 1000, 3000
	halfTurn              = 180 * geo.UnitsPerDegree
	cellsAround           = 2 * halfTurn / cellWidth
)

// appendCells appends the keys of the cells within so many metres of a point.
func appendCells(keys []uint32, p geo.Point, metres int64) []uint32 {
	lat, lon := int64(p.Lat)+halfTurn, int64(p.Lon)+4*halfTurn
	width := (int64(p.Move(metres+metres/8, 0).Lon) - int64(p.Lon) + 2*halfTurn) % (2 * halfTurn)
	for row := (lat - metres) / cellHeight; row <= (lat+metres)/cellHeight; row++ { // a unit of latitude is over a metre
		for column := (lon - width) / cellWidth; column <= (lon+width)/cellWidth; column++ {
			keys = append(keys, uint32(row*cellsAround+column%cellsAround))
		}
	}
	return keys
}
