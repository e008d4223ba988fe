package calls

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"iter"
	"math"
	"slices"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// mostScanned ends a page early, so that an area with few calls costs the hub no more than a tenth of a second.
const mostScanned = 300_000

// scansPerRow is what it costs to read a whole row in vain.
const scansPerRow = 300

// The lines of the board, in order. Each has its newest first.
const (
	openLine = iota
	acknowledgedLine
	floodLine
	// unreadLine has the open rows that are no calls as far as any cloudlet could read, and that have no decision in force. Only a search, or a query for their kind, lists them.
	unreadLine
	// handledLine has the open rows of earlier days at a cloudlet that has yet to hear what was decided on them. Most are closed by now.
	handledLine
	// The doubtful rows are listed as the unread ones are. They have a line for each PleaChance, the highest first.
	likeliestLine
	// noPleaLine is the last of those. Its senders have answered no, or taken their messages back.
	noPleaLine = likeliestLine + call.MostPleaChance
	closedLine = noPleaLine + 1
)

// lineStates gives the state of each line's rows.
var lineStates = slices.Concat([]call.State{call.Open, call.Acknowledged}, slices.Repeat([]call.State{call.Open}, closedLine-floodLine), []call.State{call.Closed})

func isDoubtfulLine(line uint64) bool { return likeliestLine <= line && line < closedLine }

var lineKeyBytes, linePart = len(key(linesTable, 0, 0, 0)), len(key(linesTable, 0))

func (r *row) line() uint64 {
	isUntouched := r.Calls == 0 && !r.Vouched && (len(r.Decisions) == 0 || r.Undone)
	switch state := r.State(); {
	case state == call.Closed:
		return closedLine
	case state == call.Acknowledged:
		return acknowledgedLine
	case r.listing.Kind == call.UnreadKind && isUntouched:
		return unreadLine
	case r.listing.Kind == call.DoubtfulKind && isUntouched:
		return noPleaLine - uint64(r.PleaChance)
	case r.Handled && len(r.Decisions) == 0:
		return handledLine
	case r.Flood():
		return floodLine
	}
	return openLine
}

func (r *row) lineKey() []byte { return r.standing().lineKey() }

func (s standing) lineKey() []byte { return key(linesTable, s.Line, ^s.Turn, s.ID) }

// Order is that of the rows within a line.
type Order int

// Oldest puts those first that have waited longest. Urgent lists closed rows as Newest does.
const (
	Newest Order = iota
	Oldest
	Urgent
)

// Query chooses a page of rows.
type Query struct {
	States []call.State
	// Box, unless zero, keeps the rows in an area. One without a position lies at its cloudlet's Site, or failing that everywhere.
	Box  ranking.Box
	Site func(producer string) *geo.Point
	// Places, unless nil, says where listed places are now.
	Places *rules.Gazetteer
	Search Search
	Kind   string
	// Districts, unless empty, keeps the rows whose home they are by the Rules, as Box does.
	Districts []string
	Rules     *rules.Rules
	// InEvent, unless nil, keeps the rows that may be of an event, by the one that their cloudlet gave, or 0, and their position, or nil.
	InEvent func(event uint64, at *geo.Point) bool
	// Among, unless nil, has the numbers of the only rows to keep.
	Among map[uint64]bool
	// Also, unless nil, has the last word on each row that is left.
	Also  func(*Row) bool
	Order Order
	// Now is when the waits of a first page end.
	Now time.Time
	// After is the last page's next.
	After string
	Limit int
	// History is how much of each row's history to give.
	History int

	// spans keeps spansOf for one page.
	spans []turnSpan
	// census may be nil.
	census *census
}

// lists reports whether a key is in one of the query's lines.
func (q *Query) lists(lineKey []byte) bool {
	line := binary.BigEndian.Uint64(lineKey[1:])
	isAskedFor := func(kind string) bool { return q.Kind == kind || q.Kind == "" && len(q.Search) > 0 }
	if line == unreadLine && !isAskedFor(call.UnreadKind) || isDoubtfulLine(line) && !isAskedFor(call.DoubtfulKind) {
		return false
	}
	return line < uint64(len(lineStates)) && slices.Contains(q.States, lineStates[line])
}

func (x index) fits(q *Query, r *row) bool {
	if !q.lists(r.lineKey()) {
		return false
	}
	listed := r.listing
	if len(q.Search) > 0 {
		x.load(r.lineKey(), listed.code)
	}
	return q.keeps(&listed)
}

func (q *Query) keeps(l *listing) bool {
	if q.Among != nil && !q.Among[l.Row] {
		return false
	}
	switch {
	case q.Kind != "" && l.Kind != q.Kind, !q.Search.finds(l.Words):
		return false
	case q.Box != ranking.Box{} && !inBox(q.Box, q.positionOf(l)):
		return false
	case len(q.Districts) > 0 && !q.mayBeWithin(q.positionOf(l)):
		return false
	case q.InEvent == nil:
		return true
	case l.Placed:
		return q.InEvent(l.Event, relocate(q.Places, l.Listed, l.At))
	}
	return q.InEvent(l.Event, nil)
}

func (q *Query) mayBeWithin(at *geo.Point) bool {
	return at == nil || slices.Contains(q.Districts, q.Rules.Districts.HomeOf(*at))
}

func (q *Query) goesByUrgency(line uint64) bool { return q.Order == Urgent && line != closedLine }

// keyOf returns a row's key in a listing.
func (q *Query) keyOf(s standing, b bookmark) []byte {
	if q.goesByUrgency(s.Line) {
		return s.keyAt(b.began)
	}
	return s.lineKey()
}

// compare orders two keys as the query lists them.
func (q *Query) compare(a, b []byte) int {
	if q.Order == Oldest && bytes.Equal(a[:linePart], b[:linePart]) {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

// bookmark is where a listing goes on. A row that moves meanwhile is listed where it stood
// when the listing began, so that the pages hold each row once.
type bookmark struct {
	// from is a key in a line, or nil for the first page.
	from []byte
	// moves is how many there had been when the listing began, at the Unix millisecond began.
	moves, began uint64
	// partial is 1 if the index was, since that one has other turns.
	partial byte
	// entries is how many the index has now.
	entries uint64
}

func (b bookmark) String() string {
	return hex.EncodeToString(slices.Concat(b.from, key(b.partial, b.moves, b.began)))
}

func (x index) bookmark(q *Query) (bookmark, error) {
	var at head
	x.getJSON(key(headTable), &at)
	now := bookmark{moves: at.Moves, began: milliOf(q.Now), entries: at.Entries}
	if at.Counts.Partial {
		now.partial = 1
	}
	if q.After == "" {
		return now, nil
	}
	data, err := hex.DecodeString(q.After)
	if err != nil || len(data) != lineKeyBytes+len(key(0, 0, 0)) || data[0] != linesTable {
		return now, ErrBadPage
	}
	b := bookmark{data[:lineKeyBytes], binary.BigEndian.Uint64(data[lineKeyBytes+1:]), lastNumber(data), data[lineKeyBytes], at.Entries}
	if b.partial != now.partial || now.moves > b.moves && now.moves-b.moves > mostScanned {
		return now, ErrStalePage
	}
	return b, nil
}

func (s *sorter) noteMove(was standing) {
	s.head.Moves++
	s.log(movesTable, s.head.Moves, was.code)
}

// slot is a row's place in a listing. With neither its listing nor its number, the row is looked up by its ID.
type slot struct {
	key, listing []byte
	row          uint64
}

// moved returns the hashed IDs of the rows that have left the query's lines, or moved in them, and the slots that are still to come for them.
func (x index) moved(q *Query, b bookmark) (ids map[uint64]bool, slots []slot) {
	ids = map[uint64]bool{}
	for _, stored := range x.logAfter(movesTable, b.moves) {
		var s standing
		decode(stored, s.code)
		was := q.keyOf(s, b)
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
		rolled, isRolled := q.census.rolled(q, b)
		moved, former := x.moved(q, b)
		for line := range lineStates {
			prefix, start := key(linesTable, uint64(line)), b.from
			if !q.lists(prefix) || start != nil && bytes.Compare(prefix, start[:len(prefix)]) < 0 {
				continue
			}
			if !bytes.HasPrefix(start, prefix) {
				start = nil
			}
			inLine := x.byTurn(q, uint64(line), start)
			if isRolled && line != closedLine {
				inLine = slices.Values(slices.DeleteFunc(slices.Clone(rolled), func(at slot) bool { return !bytes.HasPrefix(at.key, prefix) }))
			} else if q.goesByUrgency(uint64(line)) {
				inLine = x.byUrgency(q, uint64(line), b.began, start)
			}
			for at := range inLine {
				for ; len(former) > 0 && q.compare(former[0].key, at.key) <= 0; former = former[1:] {
					if !yield(former[0]) {
						return
					}
				}
				if !moved[lastNumber(at.key)] && !yield(at) {
					return
				}
			}
		}
		slices.Values(former)(yield)
	}
}

// Page returns some rows, and what to ask for next, or "". Open rows come first, those of floods last, and by default the newest first within each.
func (r *Register) Page(q Query) (rows []Row, next string, _ error) {
	err := r.view(func(x index) (err error) {
		q.census = r.shown().census.Load()
		rows, next, err = x.page(&q)
		return err
	})
	return rows, next, err
}

func (x index) page(q *Query) (rows []Row, next string, _ error) {
	b, err := x.bookmark(q)
	if err != nil {
		return nil, "", err
	}
	q.spans = nil
	rows, work := []Row{}, 0
	for at := range x.slots(q, b) {
		if work++; len(rows) == q.Limit || work > mostScanned {
			b.from = at.key
			return rows, b.String(), nil
		}
		if r := x.rowAt(at, q); r == nil {
			continue
		} else if shown := x.present(r, math.MaxInt, q.History); q.Also == nil || q.Also(&shown) {
			rows = append(rows, shown)
		} else {
			work += scansPerRow
		}
	}
	return rows, "", nil
}

// rowAt returns nil unless a slot's row is there, and fits the query.
func (x index) rowAt(at slot, q *Query) *row {
	if at.listing != nil {
		var listed listing
		if decode(at.listing, listed.code); !q.keeps(&listed) {
			return nil
		}
		at.row = listed.Row
	}
	r := x.row(at.row)
	if at.row == 0 {
		r = x.rowByID(lastNumber(at.key))
	}
	if r == nil || hashOf(r.ID) != lastNumber(at.key) || !x.fits(q, r) {
		return nil
	}
	return r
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
