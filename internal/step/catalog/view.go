package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// View is the part of a catalog that matching needs. It is what goes down the links.
type View struct {
	// Events are by rising ID.
	Events []ViewEvent
	// Placeholders are by rising latitude, then longitude.
	Placeholders []geo.Point
	// Closings are by rising Event, then Ruling. Borders are in the order of their rulings.
	Closings []Closing
	Borders  []Border
}

// ViewEvent is a live event in a View.
type ViewEvent struct {
	ID ID
	// Weight multiplies the event's score.
	Weight uint64
	// ClosedBy is the Seq of the event's Catalog.Closing, or zero.
	ClosedBy uint64
	Kind     feature.Kind
	// Kinds has bit zero set if pinned reports with no kind and no name belong.
	Kinds feature.KindSet
	// Shape and Names are sorted, so that a view is the same after a trip
	// through Entries. Names have no Text.
	Shape    []Disc
	Names    []Name
	Reach    Reach
	LogScore int64
	// Parts are the events that rulings merged into it, by rising ID. Each matches
	// reports by itself, so that a merge takes none from a third event.
	Parts []ViewEvent
}

// View returns the live events, with the rulings in force laid over them.
func (c *Catalog) View(r *rules.Rules) *View {
	kinds, overlay := NewKinds(r), c.Overlay()
	ids := make([]ID, len(c.Events))
	for i, e := range c.Events {
		ids[i] = overlay.Shown(e.ID)
	}
	slices.Sort(ids)
	v := &View{Placeholders: slices.SortedFunc(slices.Values(c.Placeholders), comparePoints)}
	for _, id := range slices.Compact(ids) {
		var parts []ViewEvent
		for _, part := range overlay.Parts(id) {
			e := c.aliasedBy(overlay.OrdersOn(part), *cmp.Or(c.Find(part), &Event{ID: part}))
			parts = append(parts, e.Viewed(kinds))
		}
		viewed := parts[0]
		closing, _ := overlay.Closing(id)
		viewed.ClosedBy, viewed.Parts = closing.Seq, append(viewed.Parts, parts[1:]...)
		v.Events = append(v.Events, viewed)
	}
	overlay.Lay(v, kinds)
	return v
}

// Viewed returns what matching needs of e.
func (e *Event) Viewed(kinds *Kinds) ViewEvent {
	kind := kinds.Number(e.Kind)
	v := ViewEvent{ID: e.ID, Weight: kinds.Of(kind).Weight, Kind: kind, Kinds: kinds.Set(e), Shape: slices.Clone(e.Shape), Reach: e.Reach, LogScore: e.LogScore}
	for _, n := range e.Names {
		n.Text = ""
		v.Names = append(v.Names, n)
	}
	if len(v.Shape) > 0 {
		v.Reach.From = nil
	}
	v.sort()
	return v
}

func (e *ViewEvent) sort() {
	slices.SortFunc(e.Shape, func(a, b Disc) int {
		return cmp.Or(comparePoints(a.Centre, b.Centre), cmp.Compare(a.RadiusM, b.RadiusM))
	})
	slices.SortStableFunc(e.Names, func(a, b Name) int { return cmp.Compare(a.Key, b.Key) })
	e.Shape, e.Names = slices.Compact(e.Shape), slices.CompactFunc(e.Names, func(a, b Name) bool { return a.Key == b.Key })
}

func comparePoints(a, b geo.Point) int {
	return cmp.Or(cmp.Compare(a.Lat, b.Lat), cmp.Compare(a.Lon, b.Lon))
}

// placeholderEntry starts an entry that belongs to no event, and goes on with a
// latitude and a longitude.
const placeholderEntry = 0

// Any other entry starts with the varint ID<<2 | sort, and goes on by its sort.
const (
	headerEntry = iota // logScore*kindCodes + kind, weight, both reaches in km, the other kinds as a bit set, the closing ruling, and the event that it is a part of
	discEntry          // latitude, longitude, radius in metres
	nameEntry          // sharedFlag if it is shared + rarity*4 + 2 if it is of the town around + 1 if it recurs, then the key to the end of the entry
	fromEntry          // latitude, longitude
)

const kindCodes, sharedFlag = rules.MaxKinds + 1, 4 * (MaxRarity + 1)

// The limits of an entry, which keep the arithmetic of matching in range.
const (
	// MaxRadiusM is the radius of the largest disc.
	MaxRadiusM = 1_000_000
	// MaxLogScore is the LogScore of the heaviest events.
	MaxLogScore = 40
	// MaxRarity is that of the rarest names.
	MaxRarity  = 7
	maxReachKm = 1_000_000
	maxWeight  = 1 << 20
)

// Entries returns v as a sorted set of small byte strings, so that a change
// travels as the difference of two sets.
func (v *View) Entries() []string {
	entries := v.appendRulings(nil)
	for _, p := range v.Placeholders {
		entries = append(entries, string(startEntry(placeholderEntry, &p)))
	}
	for i := range v.Events {
		entries = v.Events[i].appendEntries(entries, 0)
	}
	slices.Sort(entries)
	return entries
}

func startEntry(start uint64, at *geo.Point) (w wire.Writer) {
	w.Uint(start)
	if at != nil {
		w.Int(int64(at.Lat))
		w.Int(int64(at.Lon))
	}
	return w
}

func (e *ViewEvent) appendEntries(entries []string, whole ID) []string {
	start := func(sort uint64, at *geo.Point) wire.Writer { return startEntry(uint64(e.ID)<<2|sort, at) }
	header := start(headerEntry, nil)
	for _, n := range []uint64{uint64(e.LogScore)*kindCodes + uint64(e.Kind), e.Weight, uint64(e.Reach.Km), uint64(e.Reach.NearKm), uint64(e.Kinds ^ mainBit(e.Kind)), e.ClosedBy, uint64(whole)} {
		header.Uint(n)
	}
	if flags := e.Reach.flags(); flags != 0 { // Earlier releases' headers end before them.
		header.Byte(flags)
	}
	entries = append(entries, string(header))
	for _, d := range e.Shape {
		w := start(discEntry, &d.Centre)
		w.Uint(uint64(d.RadiusM))
		entries = append(entries, string(w))
	}
	for _, n := range e.Names {
		w, flags := start(nameEntry, nil), uint64(n.Rarity)<<2
		if n.Recurs {
			flags++
		}
		if n.Around {
			flags += 2
		}
		if n.Shared {
			flags += sharedFlag
		}
		w.Uint(flags)
		entries = append(entries, string(w)+n.Key)
	}
	if e.Reach.From != nil {
		entries = append(entries, string(start(fromEntry, e.Reach.From)))
	}
	for i := range e.Parts {
		entries = e.Parts[i].appendEntries(entries, e.ID)
	}
	return entries
}

const localFlag, shelterFlag = 1, 2

func (r Reach) flags() (flags byte) {
	if r.Local {
		flags |= localFlag
	}
	if r.Shelter {
		flags |= shelterFlag
	}
	return flags
}

func mainBit(k feature.Kind) feature.KindSet { return 1 << k &^ 1 }

// ParseView reads what Entries returned, and accepts nothing else.
func ParseView(entries []string) (*View, error) {
	v, events := &View{}, map[ID]*parsedEvent{}
	var rulings parsedRulings
	for i, entry := range entries {
		r := wire.NewReader([]byte(entry))
		start := r.Uint()
		if start == placeholderEntry {
			v.Placeholders = append(v.Placeholders, readPoint(r))
			continue // a malformed one fails the last check
		}
		if start == closingEntry || start == borderEntry {
			rulings.read(r, start)
			continue
		}
		id := ID(start >> 2)
		if events[id] == nil {
			events[id] = &parsedEvent{ViewEvent: ViewEvent{ID: id}}
		}
		if err := events[id].read(r, start, entry); err != nil || id == 0 {
			return nil, fmt.Errorf("catalog entry %d: %w", i, wire.ErrMalformed)
		}
	}
	rulings.into(v)
	slices.SortFunc(v.Placeholders, comparePoints)
	v.Placeholders = slices.Compact(v.Placeholders)
	ids := slices.Sorted(maps.Keys(events))
	for _, id := range ids {
		events[id].sort()
		if whole := events[events[id].whole]; whole != nil && whole.whole == 0 {
			whole.Parts = append(whole.Parts, events[id].ViewEvent)
		}
	}
	for _, id := range ids {
		if events[id].whole == 0 {
			v.Events = append(v.Events, events[id].ViewEvent)
		}
	}
	if !slices.Equal(v.Entries(), entries) {
		return nil, fmt.Errorf("catalog entries are out of order, repeated or without a header: %w", wire.ErrMalformed)
	}
	return v, nil
}

// parsedEvent is an event, or a part of the event whole.
type parsedEvent struct {
	ViewEvent
	whole ID
}

// read adds an entry to e. r stands after the entry's start.
func (e *parsedEvent) read(r *wire.Reader, start uint64, entry string) error {
	switch start & 3 {
	case headerEntry:
		both := r.UintUpTo((MaxLogScore+1)*kindCodes - 1)
		e.LogScore, e.Kind = int64(both/kindCodes), feature.Kind(both%kindCodes)
		e.Weight, e.Reach.Km, e.Reach.NearKm = r.UintUpTo(maxWeight), int64(r.UintUpTo(maxReachKm)), int64(r.UintUpTo(maxReachKm))
		e.Kinds, e.ClosedBy, e.whole = feature.KindSet(r.Uint())^mainBit(e.Kind), r.Uint(), ID(r.Uint())
		if r.More() {
			flags := r.Byte()
			e.Reach.Local, e.Reach.Shelter = flags&localFlag != 0, flags&shelterFlag != 0
		}
	case discEntry:
		e.Shape = append(e.Shape, Disc{readPoint(r), int64(r.UintUpTo(MaxRadiusM))})
	case fromEntry:
		e.Reach.From = new(readPoint(r))
	case nameEntry:
		var prefix wire.Writer
		flags := r.UintUpTo(2*sharedFlag - 1)
		if r.Err() != nil {
			return r.Err()
		}
		prefix.Uint(start)
		prefix.Uint(flags)
		e.Names = append(e.Names, Name{Key: entry[len(prefix):], Recurs: flags&1 == 1, Around: flags&2 == 2, Shared: flags >= sharedFlag, Rarity: int64(flags % sharedFlag >> 2)})
		return nil
	}
	return r.End()
}

func readPoint(r *wire.Reader) geo.Point {
	p := geo.Point{Lat: int32(r.Int()), Lon: int32(r.Int())}
	if !geo.OnEarth(p.Degrees()) {
		r.Fail()
		return geo.Point{}
	}
	return p
}
