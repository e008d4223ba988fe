package catalog

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/geo"
)

// A catalog goes to every hub with every step, so it holds only what is recent. What it retires goes
// to a register, which only grows. A step hands on just the records that it has added, in
// Catalog.Retired, and whoever stores the steps puts the register together again from those.

// Record is what became of an ID. One with neither Into nor Event cancels the earlier ones.
type Record struct {
	ID ID `json:"id"`
	// Into is the event that took it in.
	Into ID `json:"into,omitempty"`
	// Event is its entry when it was retired.
	Event *Event `json:"event,omitempty"`
}

// Register holds the records that catalogs have retired. A later record of an ID replaces an earlier
// one, and a catalog's own entry replaces both. A Register never changes, and nil is the empty one.
type Register struct {
	earlier *Register
	// records are those of the newest block, by rising ID, and index finds their events.
	records []Record
	index   []posting
	// unsealed counts the records added since the last full block.
	unsealed int
}

// posting lists one of a block's records under a name or a band of latitude.
type posting struct {
	key    uint64
	record int
}

// blockRecords is how many records are gathered into one block, so that a search visits few.
const blockRecords = 1024

// With returns r with more records.
func (r *Register) With(records []Record) *Register {
	if len(records) == 0 {
		return r
	}
	next := &Register{earlier: r, records: slices.Clone(records), unsealed: len(records)}
	slices.Reverse(next.records) // of those with one ID, the first is kept
	if r != nil {
		next.unsealed += r.unsealed
	}
	if next.unsealed >= blockRecords {
		for next.unsealed = 0; next.earlier != nil && next.earlier.unsealed > 0; next.earlier = next.earlier.earlier {
			next.records = append(next.records, next.earlier.records...)
		}
	}
	slices.SortStableFunc(next.records, func(a, b Record) int { return cmp.Compare(a.ID, b.ID) })
	next.records = slices.CompactFunc(next.records, func(a, b Record) bool { return a.ID == b.ID })
	for i, record := range next.records {
		for _, key := range keysOf(record.Event) {
			next.index = append(next.index, posting{key, i})
		}
	}
	slices.SortFunc(next.index, func(a, b posting) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.record, b.record)) })
	next.index = slices.Compact(next.index)
	return next
}

// keysOf returns all that an event can be found under. The event may be nil.
func keysOf(e *Event) (keys []uint64) {
	if e == nil {
		return nil
	}
	// A new lexicon may give a name another key, but leaves it written as it was.
	for _, n := range e.Names {
		keys = append(keys, nameKey(n.Key), nameKey(cmp.Or(n.Text, n.Key)))
	}
	for _, d := range e.Shape {
		const widestM = 50_000
		reach := min(d.RadiusM, widestM) + nearM // a unit of latitude is over a metre
		for band := bandOf(int64(d.Centre.Lat) - reach); band <= bandOf(int64(d.Centre.Lat)+reach); band++ {
			keys = append(keys, band)
		}
	}
	for i := range e.Joined {
		keys = append(keys, keysOf(&e.Joined[i])...)
	}
	return keys
}

// nearM is how far outside its shape an event is still found.
const nearM = 500

func nameKey(name string) uint64 { return xxhash.Sum64String(strings.ToLower(name)) }

func bandOf(lat int64) uint64 {
	const bandUnits = 1024
	return uint64(lat+180*geo.UnitsPerDegree) / bandUnits
}

// Find returns the latest record of an ID, or the zero Record.
func (r *Register) Find(id ID) Record {
	for ; r != nil; r = r.earlier {
		if i, found := slices.BinarySearchFunc(r.records, id, func(r Record, id ID) int { return cmp.Compare(r.ID, id) }); found {
			return r.records[i]
		}
	}
	return Record{}
}

// Named yields the entries that have a name, as a key or as written. Their order is not defined.
func (r *Register) Named(name string) iter.Seq[*Event] {
	return r.under(nameKey(name), func(*Event) bool { return true })
}

// At is like Named, for the entries that lie at or beside a point.
func (r *Register) At(p geo.Point) iter.Seq[*Event] {
	return r.under(bandOf(int64(p.Lat)), func(e *Event) bool { return e.liesNear(p) })
}

func (e *Event) liesNear(p geo.Point) bool {
	return slices.ContainsFunc(e.Shape, func(d Disc) bool { return d.Holds(p, nearM) }) ||
		slices.ContainsFunc(e.Joined, func(part Event) bool { return part.liesNear(p) })
}

func (r *Register) under(key uint64, wanted func(*Event) bool) iter.Seq[*Event] {
	return func(yield func(*Event) bool) {
		for block := r; block != nil; block = block.earlier {
			i, _ := slices.BinarySearchFunc(block.index, key, func(p posting, key uint64) int { return cmp.Compare(p.key, key) })
			for ; i < len(block.index) && block.index[i].key == key; i++ {
				e := block.records[block.index[i].record].Event
				if wanted(e) && r.Find(e.ID).Event == e && !yield(e) {
					return
				}
			}
		}
	}
}

// Lookup is Find, but also knows the entries in the register. Those must not be changed.
func (c *Catalog) Lookup(id ID) *Event {
	if e := c.Find(id); e != nil || c.Merged[id] != 0 {
		return e
	}
	return c.Register.Find(id).Event
}

// Heir is like Resolve, but leaves out merges that a ruling in force holds together.
func (c *Catalog) Heir(id ID) ID {
	// A rewound catalog has a later register, in which two events may have merged the other way.
	var followed []ID
	for {
		into := c.Merged[id]
		if retired := into == 0 && c.Register != nil && c.Find(id) == nil; retired && !slices.Contains(followed, id) {
			into, followed = c.Register.Find(id).Into, append(followed, id)
		}
		if into == 0 {
			return id
		}
		id = into
	}
}

// Known returns the live events, then the faded ones, and then up to so many retired ones, the latest first.
func (c *Catalog) Known(retired int) []Event {
	known := slices.Concat(c.Events, c.Faded)
	seen := map[ID]bool{}
	for block := c.Register; block != nil && retired > 0; block = block.earlier {
		for _, record := range slices.Backward(block.records) {
			replaced := seen[record.ID] || c.Find(record.ID) != nil || c.Merged[record.ID] != 0
			if seen[record.ID] = true; !replaced && record.Event != nil && retired > 0 {
				known, retired = append(known, *record.Event), retired-1
			}
		}
	}
	return known
}
