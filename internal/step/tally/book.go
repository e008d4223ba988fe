package tally

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/base/wire"
	"crest/internal/step/catalog"
)

// Book labels one cloudlet's reports with the event that a ranking last counted each for.
// It follows from the log and from the committed rankings, taken in the ledger's order.
type Book struct {
	Page
	// After is the seq after which the labels start. It is zero but in a part of a book.
	After uint64
	// labels holds IDs, or zero for a report that no ranking has counted.
	labels []catalog.ID
}

// Page says which rankings a book has taken in.
type Page struct {
	// From is the index of the first one's step, or zero if there is none.
	From uint64
	Last Stamp
}

// Stamp names a ranking. Check tells it from one with the same Step that the hubs have lost.
type Stamp struct {
	Step  uint64
	Check uint32
}

// Move is a change of event.
type Move struct{ From, To catalog.ID }

// Moves gives the number of reports that make each.
type Moves map[Move]uint64

// Sorted returns the moves by their IDs.
func (m Moves) Sorted() []Move {
	return slices.SortedFunc(maps.Keys(m), func(a, b Move) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
}

func (m *Moves) add(move Move, reports uint64) {
	if *m == nil {
		*m = Moves{}
	}
	if (*m)[move] += reports; (*m)[move] == 0 {
		delete(*m, move)
	}
}

// Add adds other moves to m.
func (m *Moves) Add(other Moves) {
	for move, reports := range other {
		m.add(move, reports)
	}
}

// label returns zero for a report that has none. The book may be nil.
func (b *Book) label(seq uint64) catalog.ID {
	if b == nil || seq <= b.After || seq > b.Through() {
		return 0
	}
	return b.labels[seq-b.After-1]
}

// addMove counts a report's move to an event, unless it has no label or that one.
func (b *Book) addMove(moves *Moves, seq uint64, to catalog.ID, times uint64) {
	if from := b.label(seq); from != 0 && from != to {
		moves.add(Move{from, to}, times)
	}
}

// Moves returns those of Count alone.
func (w *Window) Moves(s *Scheme) (moves Moves) {
	for member := range w.EachMember(s) {
		w.Book.addMove(&moves, member.Seq, s.Events[member.Event].ID, 1)
	}
	return moves
}

// Through returns the highest cut that the book has taken in.
func (b *Book) Through() uint64 { return b.After + uint64(len(b.labels)) }

func (b *Book) extendTo(seq uint64) {
	if seq > b.Through() {
		b.labels = append(b.labels, make([]catalog.ID, seq-b.Through())...)
	}
}

// Labels returns the book of one ranking that has counted the window under a scheme, given the rising indexes of its events.
func (w *Window) Labels(ranking Stamp, s *Scheme, ranked []int) *Book {
	b := &Book{Page: Page{ranking.Step, ranking}, After: Start(w.Cuts)}
	b.extendTo(w.Cuts.Cut)
	for member := range w.EachMember(s) {
		if _, counted := slices.BinarySearch(ranked, member.Event); counted {
			b.labels[member.Seq-b.After-1] = s.Events[member.Event].ID
		}
	}
	return b
}

// Note takes in the Labels of the next ranking. It returns the seq after which the book has changed.
func (b *Book) Note(next *Book) (changedAfter uint64) {
	changedAfter, b.Page = b.Through(), Page{cmp.Or(b.From, next.From), next.Last}
	b.extendTo(next.Through())
	for seq := max(next.After, b.After) + 1; seq <= next.Through(); seq++ {
		if id := next.label(seq); id != 0 && id != b.label(seq) {
			b.labels[seq-b.After-1], changedAfter = id, min(changedAfter, seq-1)
		}
	}
	return changedAfter
}

// Since returns the part of the book after a seq. It shares the book's memory.
func (b *Book) Since(seq uint64) *Book {
	seq = min(max(seq, b.After), b.Through())
	return &Book{b.Page, seq, b.labels[seq-b.After:]}
}

// Part returns a copy of the labels after one seq, through another, as far as the book has them.
func (b *Book) Part(after, through uint64) *Book {
	part := b.Since(after)
	part.labels = slices.Clone(part.labels[:min(max(through, part.After), part.Through())-part.After])
	return part
}

// Prepend gives a part of a book the earlier labels of another part, if that reaches up to it.
func (b *Book) Prepend(earlier *Book) {
	if earlier.After < b.After && earlier.Through() >= b.After {
		b.After, b.labels = earlier.After, slices.Concat(earlier.labels[:b.After-earlier.After], b.labels)
	}
}

// Amend replaces the end of a book with a part of a later one. It reports false if that would leave a gap.
func (b *Book) Amend(part *Book) bool {
	if part.After < b.After || part.After > b.Through() {
		return false
	}
	b.Page, b.labels = part.Page, append(b.labels[:part.After-b.After], part.labels...)
	return true
}

// Write appends the fields in order.
func (p Page) Write(w *wire.Writer) {
	w.Uint(p.From)
	p.Last.Write(w)
}

// ReadPage reads what Page.Write wrote.
func ReadPage(r *wire.Reader) Page { return Page{r.Uint(), ReadStamp(r)} }

// Write appends the step and, unless that is zero, the check.
func (s Stamp) Write(w *wire.Writer) {
	if w.Uint(s.Step); s.Step != 0 {
		w.Fixed32(s.Check)
	}
}

// ReadStamp reads what Stamp.Write wrote.
func ReadStamp(r *wire.Reader) (s Stamp) {
	if s.Step = r.Uint(); s.Step != 0 {
		s.Check = r.Fixed32()
	}
	return s
}

// Write appends the page, After, the number of labels and each label.
func (b *Book) Write(w *wire.Writer) {
	b.Page.Write(w)
	w.Uint(b.After)
	w.Len(len(b.labels))
	for _, label := range b.labels {
		w.Uint(uint64(label))
	}
}

// ReadBook reads what Book.Write wrote.
func ReadBook(r *wire.Reader) *Book {
	b := &Book{Page: ReadPage(r), After: r.UintUpTo(longestLog)}
	for range r.Len() {
		b.labels = append(b.labels, catalog.ID(r.Uint()))
	}
	return b
}
