package calls

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"crest/internal/model/plight"
	"crest/internal/model/scene"
)

const (
	// tickPoints is what the sender's own tick adds.
	tickPoints = 10
	// A row of up to fewItems is read anew at each change. A longer one, as a crowd's is, only gains words and urgency.
	fewItems = 50
	// A filter tries the triedFirst most urgent rows one by one. If those do not fill its page, it is cheaper to find all that fit, and sort them.
	triedFirst = 2000
)

// triage notes what a row is found and ordered by. Only the messages that stand count.
func (ed *editor) triage(e *edit, heading *scene.Message, history iter.Seq[scene.Item]) {
	l, items := &e.listing, slices.Values(e.fresh)
	if e.Items <= fewItems {
		e.Plight, e.Ticked, e.HasPhotos, items = plight.Plight{}, false, false, history
	} else if e.was != nil {
		l.Words = e.was.listing.Words
	}
	owner, ticket := chargeOf(ed.decisionsOn(e.row))
	texts := []string{e.ID, owner, ticket, heading.Text, heading.Place, heading.Contact}
	for it := range items {
		if m := ed.reading(it.Key); !it.Replaced {
			e.Plight, e.Ticked, e.HasPhotos = e.Plight.With(m.Plight), e.Ticked || m.Ticked, e.HasPhotos || m.HasPhotos
			if texts = append(texts, m.Contact); it.Key != heading.Key {
				texts = append(texts, m.Text)
			}
		}
	}
	l.Words, l.Kind, l.Event, l.Since, l.Points = l.Words.with(texts...), heading.Kind, e.Event, milliOf(heading.Received), e.points()
}

func (r *row) allClear() bool { return r.Cleared >= r.Reporters }

// points is a row's urgency, but for its wait.
func (r *row) points() int {
	switch {
	case r.allClear():
		return 0
	case r.Ticked:
		return r.Plight.Urgency() + tickPoints
	}
	return r.Plight.Urgency()
}

// Weigh sets a row's Urgency and its Reasons, as they are now.
func (row *Row) Weigh(now time.Time) {
	const longWait = 30 * time.Minute
	row.Urgency = row.points + plight.ForWait(now.Sub(row.Received))
	if row.Reasons = (plight.Plight{Signs: row.signs, People: row.People, WaterCm: row.WaterCm}).Reasons(); row.ticked {
		row.Reasons = append(row.Reasons, "marked as a life in danger")
	}
	if row.AllClear {
		row.Reasons = []string{"said to be over"}
	} else if now.Sub(row.Received) >= longWait && row.State != lineStates[closedLine] {
		row.Reasons = append(row.Reasons, "long wait")
	}
}

// standing is all that decides a row's place in any order.
type standing struct {
	Line, Turn, Since, ID uint64
	Points                int
}

func (r *row) standing() standing {
	return standing{r.line(), r.Turn, r.listing.Since, hashOf(r.ID), r.listing.Points}
}

func (s *standing) code(c coder) {
	numbers(c, &s.Line, &s.Turn, &s.Since, &s.ID)
	numbers(c, &s.Points)
}

// urgentKey sorts the rows of equal points by their wait, so it need not change as time passes.
func (s standing) urgentKey() []byte {
	return key(urgentTable, s.Line, uint64(s.Points)<<sinceBits|s.Since, s.ID)
}

// sinceBits hold any Unix millisecond that a call may have.
const sinceBits = 48

// keyAt has the shape of a key in a line, and sorts the most urgent at a Unix millisecond first.
func (s standing) keyAt(now uint64) []byte {
	points := s.Points + plight.ForWait(time.UnixMilli(int64(now)).Sub(time.UnixMilli(int64(s.Since))))
	return key(linesTable, s.Line, uint64(math.MaxUint16-points)<<sinceBits|s.Since, s.ID)
}

// list puts a row in each table that pages are read from.
func (x index) list(r *row) {
	x.put(r.lineKey(), encode(r.listing.code))
	x.put(key(changedTable, r.Changed), []byte(r.ID))
	if r.line() != closedLine {
		x.put(r.standing().urgentKey(), binary.AppendUvarint(nil, r.Turn))
	}
}

// unlist takes a row out of those that give its place.
func (x index) unlist(r *row) {
	if x.put(r.lineKey(), nil); r.line() != closedLine {
		x.put(r.standing().urgentKey(), nil)
	}
}

// byUrgency goes through a line from a key of keyAt on, or from its beginning if that is nil.
func (x index) byUrgency(q *Query, line, now uint64, from []byte) iter.Seq[slot] {
	return func(yield func(slot) bool) {
		tried := 0
		for at, s := range x.mostUrgent(line, now, from) {
			if tried++; tried > q.tries() {
				slices.Values(x.gather(q, line, now, at))(yield)
				return
			}
			if !yield(slot{at, x.get(s.lineKey())}) {
				return
			}
		}
	}
}

// tries is how many rows are worth reading in the order of their urgency.
func (q *Query) tries() int {
	const rowsPerFind = 10
	if !q.narrows() {
		return math.MaxInt
	}
	return min(rowsPerFind*q.Limit, triedFirst)
}

// gather returns all of a line's rows that may fit a query, from a key of keyAt on, in order.
func (x index) gather(q *Query, line, now uint64, from []byte) (found []slot) {
	for at := range x.byTurn(q, line, nil) {
		if listed, _ := x.listingAt(at, q); q.keeps(&listed) {
			if k := (standing{line, 0, listed.Since, lastNumber(at.key), listed.Points}).keyAt(now); bytes.Compare(k, from) >= 0 {
				found = append(found, slot{key: k})
			}
		}
	}
	slices.SortFunc(found, func(a, b slot) int { return bytes.Compare(a.key, b.key) })
	return found
}

// queue is the rows of one line that have equal points, as far as they are still to come.
type queue struct {
	first standing
	key   []byte
}

// mostUrgent merges a line's queues. Each is in order already, since a longer wait never gives fewer points.
func (x index) mostUrgent(line, now uint64, from []byte) iter.Seq2[[]byte, standing] {
	return func(yield func([]byte, standing) bool) {
		keys, err := x.stored.NewIter(&pebble.IterOptions{LowerBound: key(urgentTable, line), UpperBound: key(urgentTable, line+1)})
		must(err)
		defer keys.Close()
		seek := func(k []byte) (s standing, found bool) {
			if found = keys.SeekGE(k); found {
				both := binary.BigEndian.Uint64(keys.Key()[linePart:])
				turn, _ := binary.Uvarint(keys.Value())
				s = standing{line, turn, both & (1<<sinceBits - 1), lastNumber(keys.Key()), int(both >> sinceBits)}
			}
			must(keys.Error())
			return s, found
		}
		var queues []queue
		enter := func(k []byte, points int) {
			if s, found := seek(k); found && s.Points == points {
				next := queue{s, s.keyAt(now)}
				i, _ := slices.BinarySearchFunc(queues, next, func(a, b queue) int { return bytes.Compare(a.key, b.key) })
				queues = slices.Insert(queues, i, next)
			}
		}
		for s, found := seek(key(urgentTable, line)); found; s, found = seek(standing{Line: line, Points: s.Points + 1}.urgentKey()) {
			enter(s.firstFrom(from, now).urgentKey(), s.Points)
		}
		for len(queues) > 0 {
			top := queues[0]
			if queues = queues[1:]; !yield(top.key, top.first) {
				return
			}
			enter(append(top.first.urgentKey(), 0), top.first.Points)
		}
	}
}

// firstFrom returns the first place in s's queue whose keyAt does not sort before from.
func (s standing) firstFrom(from []byte, now uint64) standing {
	s.ID = math.MaxUint64
	low, high := uint64(0), uint64(1<<sinceBits-1)
	for low < high {
		if s.Since = (low + high) / 2; bytes.Compare(s.keyAt(now), from) < 0 {
			low = s.Since + 1
		} else {
			high = s.Since
		}
	}
	if s.Since, s.ID = low, 0; bytes.Compare(s.keyAt(now), from) < 0 {
		s.ID = lastNumber(from)
	}
	return s
}
