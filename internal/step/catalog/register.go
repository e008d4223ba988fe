package catalog

import (
	"iter"
	"slices"

	"crest/internal/base/mapping"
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
	// blocks has the oldest first.
	blocks []block
}

// fullBlock is the size from which a block is joined to no other. It bounds what one step copies.
const fullBlock = 1 << 14

func (r *Register) all() []block {
	if r == nil {
		return nil
	}
	return r.blocks
}

// With returns r with more records. Blocks of like size are joined, so that a search visits few.
func (r *Register) With(records []Record) *Register {
	if len(records) == 0 {
		return r
	}
	blocks, newest := r.all(), blockOf(records)
	for len(blocks) > 0 {
		last := blocks[len(blocks)-1]
		if len(last.entries) > 2*len(newest.entries) || len(last.entries) >= fullBlock {
			break
		}
		blocks, newest = blocks[:len(blocks)-1], last.followedBy(newest)
	}
	return &Register{append(slices.Clip(blocks), newest)}
}

// Block is some of a register's records, as they lie in this program's memory.
type Block [][]byte

// Blocks returns a register's, the oldest first. So many are full, and are the same in every register that grows from this one.
func (r *Register) Blocks() (blocks []Block, full int) {
	for i, b := range r.all() {
		if blocks = append(blocks, Block{mapping.Bytes(b.entries), b.packed, mapping.Bytes(b.index)}); len(b.entries) >= fullBlock {
			full = i + 1
		}
	}
	return blocks, full
}

// From returns r with copies in place of its first blocks. From the empty register, it is the reverse of Blocks.
func (r *Register) From(copies []Block) *Register {
	if len(copies) == 0 {
		return r
	}
	var blocks []block
	for _, b := range copies {
		blocks = append(blocks, block{mapping.As[entry](b[0]), b[1], mapping.As[posting](b[2])})
	}
	return &Register{append(blocks, r.all()[min(len(copies), len(r.all())):]...)}
}

// Duplicates reports whether r has as many records as another register, and holds a full block of them elsewhere in memory.
func (r *Register) Duplicates(other *Register) bool {
	own, _ := r.Blocks()
	theirs, full := other.Blocks()
	isSame := func(a, b Block) bool { return &a[0][0] == &b[0][0] }
	return r.Len() == other.Len() && !slices.EqualFunc(own[:min(full, len(own))], theirs[:full], isSame)
}

// Len counts the records, replaced ones too.
func (r *Register) Len() (records int) {
	for _, b := range r.all() {
		records += len(b.entries)
	}
	return records
}

// Through returns r as it was when it had so many records.
func (r *Register) Through(records int) *Register {
	if records == r.Len() {
		return r
	} else if records == 0 {
		return nil
	}
	past := new(Register)
	for _, b := range r.blocks {
		if b.entries = b.entries[:min(records, len(b.entries))]; records > 0 {
			past.blocks, records = append(past.blocks, b), records-len(b.entries)
		}
	}
	return past
}

// latest finds the latest record of an ID. The block is nil if there is none.
func (r *Register) latest(id ID) (*block, int) {
	for i := range slices.Backward(r.all()) {
		b := &r.blocks[i]
		for _, p := range slices.Backward(b.under(idKey(id))) {
			if b.entries[p.record()].id == id {
				return b, p.record()
			}
		}
	}
	return nil, 0
}

// Find returns the latest record of an ID, or the zero Record.
func (r *Register) Find(id ID) Record {
	if b, i := r.latest(id); b != nil {
		return Record{id, b.entries[i].into, b.event(i)}
	}
	return Record{}
}

// into is Find(id).Into, without unpacking an event.
func (r *Register) into(id ID) ID {
	if b, i := r.latest(id); b != nil {
		return b.entries[i].into
	}
	return 0
}

// Named yields the events that have a name, as a key or as written, and by chance a few others. Their order is not defined.
func (r *Register) Named(name string) iter.Seq[ID] {
	return r.search(nameKey(name), func(*entry) bool { return true })
}

// At is like Named, for the events that lie at or beside a point, or around it.
func (r *Register) At(p geo.Point) iter.Seq[ID] {
	return r.search(appendCells(nil, p, 0)[0], func(e *entry) bool { return e.liesNear(p) })
}

func (r *Register) search(key uint32, wanted func(*entry) bool) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for i := range r.all() {
			b := &r.blocks[i]
			for _, p := range b.under(key) {
				if e := &b.entries[p.record()]; wanted(e) {
					if newest, at := r.latest(e.id); newest == b && at == p.record() && !yield(e.id) {
						return
					}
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
			into, followed = c.Register.into(id), append(followed, id)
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
	for _, b := range slices.Backward(c.Register.all()) {
		for i := len(b.entries) - 1; i >= 0 && retired > 0; i-- {
			id := b.entries[i].id
			replaced := seen[id] || c.Find(id) != nil || c.Merged[id] != 0
			if seen[id] = true; replaced {
				continue
			}
			if e := b.event(i); e != nil {
				known, retired = append(known, *e), retired-1
			}
		}
	}
	return known
}
