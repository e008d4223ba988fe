package calls

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"crest/internal/model/call"
	"crest/internal/model/plight"
	"crest/internal/model/scene"
)

const (
	// tickPoints is what the sender's own tick adds.
	tickPoints = 10
	// A row of up to fewItems is read anew at each change. A longer one, as a crowd's is, only gains words and urgency.
	fewItems = 50
)

// triage notes what a row is found and ordered by. A correction that only adds detail takes nothing away.
func (ed *editor) triage(e *edit, heading *scene.Message, history iter.Seq[scene.Item]) {
	l, items := &e.listing, slices.Values(e.fresh)
	if e.Items <= fewItems || e.was != nil && e.was.Items <= fewItems {
		e.Plight, e.Ticked, e.HasPhotos, e.Handled, items = plight.Plight{}, false, false, e.Items > 0, history
		e.PleaChance = 0
	} else if e.was != nil {
		l.Words = e.was.listing.Words
	}
	made := ed.decisionsOn(e.row)
	owner, ticket := chargeOf(made)
	e.Undone = isAllUndone(e.row, made)
	texts := []string{e.ID, owner, ticket, heading.Text, heading.Place, heading.Contact}
	for it := range items {
		m := ed.reading(it.Key)
		if it.Weighs {
			e.PleaChance = max(e.PleaChance, m.PleaChance)
		}
		if e.Handled = e.Handled && m.Handled; it.Weighs {
			e.Plight, e.Ticked, e.HasPhotos = e.Plight.With(it.Counted(m.Plight)), e.Ticked || m.Ticked, e.HasPhotos || m.HasPhotos && !it.Replaced
			if texts = append(texts, m.Contact); it.Key != heading.Key {
				texts = append(texts, m.Text)
			}
		}
	}
	e.Plight = e.withRealness(e.Plight)
	for _, d := range made {
		texts = append(texts, d.Note)
	}
	e.texts, l.Kind, l.Event, l.Since, l.Points = texts, heading.Kind, e.Event, milliOf(heading.Received), e.points()
	if e.State() == call.Closed {
		l.ClosedAt = milliOf(ed.storedDecision(e.Decision().Key).At)
	}
}

// withRealness gives a sum of a row's messages the sign NoDrill by its senders, whichever of their messages stand.
func (r *row) withRealness(p plight.Plight) plight.Plight {
	if p.Signs &^= plight.NoDrill; r.IsReal() {
		p.Signs |= plight.NoDrill
	}
	return p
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

// NoExercise is the first reason of a Real row.
const NoExercise = "REAL, not part of the exercise"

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
	if row.Real {
		row.Reasons = slices.Insert(row.Reasons, 0, NoExercise)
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
	x = x.unread()
	x.store(r.lineKey(), r.listing.code)
	if r.line() != closedLine {
		x.store(r.standing().urgentKey(), r.brief().code)
	}
}

// unlist takes a row out of those that give its place.
func (x index) unlist(r *row) {
	x = x.unread()
	if x.put(r.lineKey(), nil); r.line() != closedLine {
		x.put(r.standing().urgentKey(), nil)
	}
}

// byUrgency goes through a line from a key of keyAt on, or from its beginning if that is nil. It leaves out most rows that do not fit the query.
func (x index) byUrgency(q *Query, line, now uint64, from []byte) iter.Seq[slot] {
	return func(yield func(slot) bool) {
		if isFew(x.spansOf(q)) {
			slices.Values(x.gather(q, line, now, from))(yield)
			return
		}
		for at := range x.mostUrgent(q, line, now, from) {
			if !yield(slot{key: at.key, row: at.brief.Row}) {
				return
			}
		}
	}
}

// brief is a row's value in the urgentTable: enough to filter by, so that a filter reads few rows in vain.
type brief struct {
	// Its Words are replaced by their prints.
	listing
	Changed uint64
}

func (b *brief) code(c coder) {
	b.listing.code(c)
	numbers(c, &b.Changed)
}

func (r *row) brief() *brief {
	b := &brief{r.listing, r.Changed}
	var prints []byte
	for stem := range r.listing.Words.stems() {
		prints = appendPrint(prints, stem)
	}
	b.Words = wordSet(prints)
	return b
}

// appendPrint appends two bytes that stand for a stem.
func appendPrint(to []byte, stem string) []byte {
	return binary.BigEndian.AppendUint16(to, uint16(xxhash.Sum64String(stem)))
}

// mayKeep returns a test of a stored brief, which passes all that the query keeps.
func (q *Query) mayKeep() func(stored []byte) (brief, bool) {
	needed, butWords := [][]byte{[]byte(q.Kind)}, *q
	for _, stem := range q.Search.stems() {
		needed = append(needed, appendPrint(nil, stem))
	}
	butWords.Search = nil
	var b brief
	return func(stored []byte) (brief, bool) {
		if !containsAll(stored, needed) {
			return b, false
		}
		decode(stored, b.code)
		return b, butWords.keeps(&b.listing)
	}
}

// DigestOfUrgent returns a number that changes with any of the most urgent rows that are not closed, but not with their order.
func (r *Register) DigestOfUrgent(rows int, now time.Time) (digest uint32, _ error) {
	q := &Query{States: []call.State{call.Open, call.Acknowledged}}
	err := r.view(func(x index) error {
		left := rows
		digest = 0
		for line := range uint64(len(lineStates)) {
			if left == 0 || !q.lists(key(linesTable, line)) {
				continue
			}
			for at := range x.mostUrgent(q, line, milliOf(now), nil) {
				digest += uint32(xxhash.Sum64(key(changedTable, at.brief.Changed, at.first.ID)))
				if left--; left == 0 {
					break
				}
			}
		}
		return nil
	})
	return digest, err
}

// gather returns all of a line's rows that may fit a query, from a key of keyAt on, in order.
func (x index) gather(q *Query, line, now uint64, from []byte) (found []slot) {
	for at := range x.byTurn(q, line, nil) {
		var listed listing
		if decode(at.listing, listed.code); q.keeps(&listed) {
			if k := (standing{line, 0, listed.Since, lastNumber(at.key), listed.Points}).keyAt(now); bytes.Compare(k, from) >= 0 {
				found = append(found, slot{key: k, row: listed.Row})
			}
		}
	}
	slices.SortFunc(found, func(a, b slot) int { return bytes.Compare(a.key, b.key) })
	return found
}

// queue is the rows of one line that have equal points, as far as they are still to come.
type queue struct {
	first standing
	brief brief
	key   []byte
}

// mostUrgent merges a line's queues. Each is in order already, since a longer wait never gives fewer points.
func (x index) mostUrgent(q *Query, line, now uint64, from []byte) iter.Seq[*queue] {
	return func(yield func(*queue) bool) {
		keys, err := x.stored.NewIter(&pebble.IterOptions{LowerBound: key(urgentTable, line), UpperBound: key(urgentTable, line+1)})
		must(err)
		defer keys.Close()
		current := func() standing {
			both := binary.BigEndian.Uint64(keys.Key()[linePart:])
			return standing{line, 0, both & (1<<sinceBits - 1), lastNumber(keys.Key()), int(both >> sinceBits)}
		}
		seek := func(k []byte) bool {
			found := keys.SeekGE(k)
			must(keys.Error())
			return found
		}
		var queues []*queue
		enter := func(s standing, b brief) {
			next := &queue{s, b, s.keyAt(now)}
			i, _ := slices.BinarySearchFunc(queues, next, func(a, b *queue) int { return bytes.Compare(a.key, b.key) })
			queues = slices.Insert(queues, i, next)
		}
		// A queue is read only once its best possible row is due. Until then it has no brief.
		for found := seek(key(urgentTable, line)); found; found = seek(standing{Line: line, Points: current().Points + 1}.urgentKey()) {
			enter(current().firstFrom(from, now), brief{})
		}
		for mayKeep := q.mayKeep(); len(queues) > 0; {
			top, next := queues[0], queues[0].first.urgentKey()
			if queues = queues[1:]; top.brief.Row != 0 {
				if next = append(next, 0); !yield(top) {
					return
				}
			}
			for found := seek(next); found && current().Points == top.first.Points; found = keys.Next() {
				if b, kept := mayKeep(keys.Value()); kept {
					enter(current(), b)
					break
				}
			}
			must(keys.Error())
		}
	}
}

// firstFrom returns the first place in a queue, from s on, whose keyAt does not sort before from.
func (s standing) firstFrom(from []byte, now uint64) standing {
	if bytes.Compare(s.keyAt(now), from) >= 0 {
		return s
	}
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
