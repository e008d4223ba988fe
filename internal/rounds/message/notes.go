package message

import (
	"slices"

	"crest/internal/base/wire"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// Note tells a cloudlet of a committed ranking that has counted it, for its tally.Book. It has no answer.
type Note struct {
	Ranking tally.Stamp
	// Follows is the step of the ranking that the book must have taken in last. Otherwise the book starts anew.
	Follows uint64
	// Cuts has only what says which reports count: Cut, the window's start, and Closed.
	Cuts ranking.Cuts
	// Under is a question about the sums of the ranked events, under the ranking's rules and scheme. Its Check is of the cut.
	Under *Question
	// Labels, unless nil, gives the outcome, since the cloudlet can no longer read as it did. Only the Check of Under then counts.
	Labels *tally.Book
}

// Ranked returns the reports that the ranking has counted.
func (n Note) Ranked() Ranked { return Ranked{tally.Start(n.Cuts), *n.Under.Check} }

// MostNotes is how many one question may bring.
const MostNotes = 32

// Moved is what a count under a question's scheme would move, by a book that has come so far.
type Moved struct {
	tally.Page
	Moves tally.Moves
}

func encodeNotes(w *wire.Writer, notes []Note) {
	w.Len(len(notes))
	for _, n := range notes {
		n.Ranking.Write(w)
		w.Uint(n.Follows)
		w.Bytes(n.Under.Encode())
		w.Uint(n.Cuts.Cut - tally.Start(n.Cuts))
		encodeClosed(w, n.Cuts.Closed)
		if w.Bool(n.Labels != nil); n.Labels != nil {
			n.Labels.Write(w)
		}
	}
}

func decodeNotes(r *wire.Reader, most uint64) (notes []Note) {
	for range r.UintUpTo(most) {
		n := Note{Ranking: tally.ReadStamp(r), Follows: r.Uint()}
		under, err := decodeQuestion(r.Bytes(), 0)
		if err != nil || under.Sums == nil || under.Check == nil {
			r.Fail()
			return nil
		}
		cut := under.Check.Cut
		n.Under, n.Cuts = under, ranking.Cuts{Cut: cut, LearnCut: cut, Earlier: []uint64{cut - r.UintUpTo(cut)}, Closed: decodeClosed(r)}
		if r.Bool() {
			if n.Labels = tally.ReadBook(r); n.Labels.Through() > cut {
				r.Fail()
			}
		}
		notes = append(notes, n)
	}
	return notes
}

func (m *Moved) encode(w *wire.Writer) {
	m.Write(w)
	w.Len(len(m.Moves))
	for _, move := range m.Moves.Sorted() {
		w.Uint(uint64(move.From))
		w.Uint(uint64(move.To))
		w.Uint(m.Moves[move])
	}
}

func decodeMoved(r *wire.Reader) *Moved {
	m := &Moved{Page: tally.ReadPage(r)}
	for range r.Len() {
		move := tally.Move{From: catalog.ID(r.Uint()), To: catalog.ID(r.Uint())}
		m.Moves.Add(tally.Moves{move: readValue(r)})
	}
	return m
}

// Ranked returns the reports that the rankings of the question's notes have counted.
func (q *Question) Ranked() (counted []Ranked) {
	for _, n := range q.Notes {
		counted = append(counted, n.Ranked())
	}
	return counted
}

// BringsSets reports whether the question or a note of it changes a frame or a scheme that the cloudlet holds.
func (q *Question) BringsSets() bool {
	return q.Frame.Update != nil || q.Scheme.Update != nil || slices.ContainsFunc(q.Notes, func(n Note) bool { return n.Under.BringsSets() })
}

// ChangesSlots is BringsSets, but for the scheme of a track.
func (q *Question) ChangesSlots() bool {
	rest := *q
	if q.Track != 0 {
		rest.Scheme.Update = nil
	}
	return rest.BringsSets()
}

// Bare returns the question without the frames, schemes, scopes and loans that it brings.
func (q *Question) Bare() *Question {
	bare := *q
	bare.Frame.Update, bare.Scheme.Update, bare.Scopes, bare.Notes = nil, nil, Scopes{}, slices.Clone(q.Notes)
	bare.Loan = nil
	for i, n := range q.Notes {
		bare.Notes[i].Under = n.Under.Bare()
	}
	return &bare
}
