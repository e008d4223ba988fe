package calls

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"iter"
	"math"
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// mostScanned ends a page early, so that an area with few calls costs the hub no more than a tenth of a second.
const mostScanned = 300_000

// The lines of the board, in order. Each has its newest first.
const (
	openLine = iota
	acknowledgedLine
	floodLine
	closedLine
)

// lineStates gives the state of each line's rows.
var lineStates = []call.State{call.Open, call.Acknowledged, call.Open, call.Closed}

var lineKeyBytes = len(key(linesTable, 0, 0, 0))

func (r *row) line() uint64 {
	switch state := r.State(); {
	case state == call.Closed:
		return closedLine
	case state == call.Acknowledged:
		return acknowledgedLine
	case r.Flood():
		return floodLine
	}
	return openLine
}

func (r *row) lineKey() []byte { return key(linesTable, r.line(), ^r.Turn, hashOf(r.ID)) }

// Query chooses a page of rows.
type Query struct {
	States []call.State
	// Box, unless zero, keeps the rows in an area. One without a position lies at its cloudlet's Site, or failing that everywhere.
	Box  ranking.Box
	Site func(producer string) *geo.Point
	// Places, unless nil, says where listed places are now.
	Places *rules.Gazetteer
	// Oldest puts those first that have waited longest.
	Oldest bool
	// After is the last page's next.
	After string
	Limit int
	// History is how much of each row's history to give.
	History int
}

// lists reports whether a key is in one of the query's lines.
func (q *Query) lists(lineKey []byte) bool {
	line := binary.BigEndian.Uint64(lineKey[1:])
	return line < uint64(len(lineStates)) && slices.Contains(q.States, lineStates[line])
}

// compare orders two keys as the query lists them.
func (q *Query) compare(a, b []byte) int {
	const linePart = 9
	if q.Oldest && bytes.Equal(a[:linePart], b[:linePart]) {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

// bookmark is where a listing goes on. A row that moves meanwhile is listed where it stood
// when the listing began, so that the pages hold each row once.
type bookmark struct {
	// from is a key in a line, or nil for the first page.
	from []byte
	// moves is how many there had been when the listing began.
	moves uint64
	// partial is 1 if the index was, since that one has other turns.
	partial byte
}

func (b bookmark) String() string {
	return hex.EncodeToString(append(binary.BigEndian.AppendUint64(slices.Clone(b.from), b.moves), b.partial))
}

func (x index) bookmark(after string) (bookmark, error) {
	var at head
	x.getJSON(key(headTable), &at)
	now := bookmark{moves: at.Moves}
	if at.Counts.Partial {
		now.partial = 1
	}
	if after == "" {
		return now, nil
	}
	data, err := hex.DecodeString(after)
	if err != nil || len(data) != lineKeyBytes+9 || data[0] != linesTable {
		return now, ErrBadPage
	}
	b := bookmark{data[:lineKeyBytes], binary.BigEndian.Uint64(data[lineKeyBytes:]), data[len(data)-1]}
	if b.partial != now.partial || now.moves > b.moves && now.moves-b.moves > mostScanned {
		return now, ErrStalePage
	}
	return b, nil
}

func (s *sorter) noteMove(was []byte) {
	s.head.Moves++
	s.put(key(movesTable, s.head.Moves), was)
}

// slot is a row's place in a listing. Its listing is nil if the row has moved from there.
type slot struct{ key, listing []byte }

// moved returns the hashed IDs of the rows that have left the query's lines, or moved in them, and the slots that are still to come for them.
func (x index) moved(q *Query, b bookmark) (ids map[uint64]bool, slots []slot) {
	ids = map[uint64]bool{}
	for moves := range x.scan(key(movesTable), key(movesTable, b.moves+1), false) {
		was := slices.Clone(moves.Value())
		if ids[lastNumber(was)] || !q.lists(was) {
			continue
		}
		ids[lastNumber(was)] = true
		if b.from == nil || q.compare(was, b.from) >= 0 {
			slots = append(slots, slot{key: was})
		}
	}
	slices.SortFunc(slots, func(a, b slot) int { return q.compare(a.key, b.key) })
	return ids, slots
}

// slots goes through a listing from a bookmark on.
func (x index) slots(q *Query, b bookmark) iter.Seq[slot] {
	return func(yield func(slot) bool) {
		moved, former := x.moved(q, b)
		for line := range lineStates {
			prefix, start := key(linesTable, uint64(line)), b.from
			if !q.lists(prefix) || start != nil && bytes.Compare(prefix, start[:len(prefix)]) < 0 {
				continue
			}
			if !bytes.HasPrefix(start, prefix) {
				start = nil
			}
			for lines := range x.scan(prefix, start, q.Oldest) {
				for ; len(former) > 0 && q.compare(former[0].key, lines.Key()) <= 0; former = former[1:] {
					if !yield(former[0]) {
						return
					}
				}
				if !moved[lastNumber(lines.Key())] && !yield(slot{lines.Key(), lines.Value()}) {
					return
				}
			}
		}
		slices.Values(former)(yield)
	}
}

// Page returns some rows, and what to ask for next, or "". Open rows come first, those of floods last, and by default the newest first within each.
func (r *Register) Page(q Query) (rows []Row, next string, _ error) {
	err := r.view(func(x index) error {
		rows, next = []Row{}, ""
		seen := 0
		b, err := x.bookmark(q.After)
		if err != nil {
			return err
		}
		for at := range x.slots(&q, b) {
			if seen++; len(rows) == q.Limit || seen > mostScanned {
				b.from = at.key
				next = b.String()
				break
			}
			if listed, there := x.listingAt(at, &q); there && (q.Box == ranking.Box{} || inBox(q.Box, q.positionOf(&listed))) {
				rows = append(rows, x.present(x.row(listed.Row), math.MaxInt, q.History))
			}
		}
		return nil
	})
	return rows, next, err
}

// listingAt reports false for a row that has moved, and is now in none of the query's lines.
func (x index) listingAt(at slot, q *Query) (listed listing, there bool) {
	if at.listing != nil {
		decode(at.listing, listed.code)
		return listed, true
	}
	r := x.rowByID(lastNumber(at.key))
	if r == nil || hashOf(r.ID) != lastNumber(at.key) {
		return listed, false
	}
	return r.listing, slices.Contains(q.States, r.State())
}

// positionOf returns the position in a listing, or the cloudlet's site, or nil.
func (q *Query) positionOf(listed *listing) (at *geo.Point) {
	if listed.Placed {
		at = relocate(q.Places, listed.Listed, listed.At)
	}
	if at == nil {
		return q.Site(listed.Producer)
	}
	return at
}

// relocate returns where a listed place is now, which a call was put at. It is nil if the gazetteer has lost the place, or has several.
func relocate(places *rules.Gazetteer, listed string, was geo.Point) *geo.Point {
	if listed == "" || places == nil {
		return &was
	}
	var found []geo.Point
	for n := range places.Named(listed) {
		found = append(found, places.At(n))
	}
	switch {
	case slices.Contains(found, was):
		return &was
	case len(found) == 1:
		return &found[0]
	}
	return nil
}

func inBox(box ranking.Box, at *geo.Point) bool {
	if at == nil {
		return true
	}
	lat, lon := at.Degrees()
	west, east := box[0], box[2]
	return box[1] <= lat && lat <= box[3] && (west <= lon && lon <= east || west > east && (west <= lon || lon <= east))
}
