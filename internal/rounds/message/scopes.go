package message

import (
	"slices"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// Scopes carries the scopes of some closings along with a question.
type Scopes struct {
	// Each of Updates makes a scheme from the one before it. The first starts from the question's own.
	Updates []*Update
	Scopes  []Scope
	// Loans are the vocabularies that scopes were seen by, and that the cloudlet lacks.
	Loans []*Loan
}

// Scope is a tally.Scope whose schemes are given by their positions: 0 for the question's own, and then one for each update.
type Scope struct {
	Digest        entries.Digest
	Closes        []catalog.ID
	Before, After int
	Seen          uint64
	SeenBy        string
}

// MostUpdates bounds the memory that the schemes of one question can claim.
const MostUpdates = 64

// Open returns the scopes by their digests, given the question's scheme.
func (s *Scopes) Open(own entries.Set) (map[entries.Digest]tally.Scope, error) {
	sets, scopes := []entries.Set{own}, map[entries.Digest]tally.Scope{}
	for i, update := range s.Updates {
		set, err := update.Apply(sets[i])
		if err != nil {
			return nil, err
		}
		sets = append(sets, set)
	}
	for _, scope := range s.Scopes {
		scopes[scope.Digest] = tally.Scope{Closes: scope.Closes, Before: sets[scope.Before], After: sets[scope.After], Seen: scope.Seen, SeenBy: scope.SeenBy}
	}
	return scopes, nil
}

// Has reports whether a scope is among them.
func (s *Scopes) Has(digest entries.Digest) bool {
	return slices.ContainsFunc(s.Scopes, func(scope Scope) bool { return scope.Digest == digest })
}

// encode takes one byte if there are none.
func (s *Scopes) encode(w *wire.Writer) {
	if w.Len(len(s.Scopes)); len(s.Scopes) == 0 {
		return
	}
	w.Len(len(s.Updates))
	for _, update := range s.Updates {
		update.encode(w)
	}
	w.Len(len(s.Loans))
	for _, loan := range s.Loans {
		loan.encode(w)
	}
	for _, scope := range s.Scopes {
		w.Fixed64(uint64(scope.Digest))
		w.Len(scope.Before)
		w.Len(scope.After)
		w.Uint(scope.Seen)
		w.Text(scope.SeenBy)
		w.Len(len(scope.Closes))
		for _, id := range scope.Closes {
			w.Uint(uint64(id))
		}
	}
}

func decodeScopes(r *wire.Reader) (s Scopes) {
	count := r.Len()
	if count == 0 {
		return s
	}
	for range r.UintUpTo(MostUpdates) {
		s.Updates = append(s.Updates, decodeUpdate(r))
	}
	for range r.UintUpTo(MostLoans) {
		s.Loans = append(s.Loans, decodeLoan(r))
	}
	position := func() int { return int(r.UintUpTo(uint64(len(s.Updates)))) }
	for range count {
		scope := Scope{Digest: entries.Digest(r.Fixed64()), Before: position(), After: position(), Seen: r.Uint(), SeenBy: r.Text()}
		for range r.Len() {
			scope.Closes = append(scope.Closes, catalog.ID(r.Uint()))
		}
		s.Scopes = append(s.Scopes, scope)
	}
	return s
}

func (u *Update) encode(w *wire.Writer) {
	w.Bool(u.Whole)
	w.Bytes(u.packed)
}

func decodeUpdate(r *wire.Reader) *Update { return &Update{Whole: r.Bool(), packed: r.Bytes()} }
