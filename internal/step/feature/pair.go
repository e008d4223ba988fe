package feature

import (
	"math/bits"

	trained "crest/internal/step/sense"
)

// Sureness is the model's score for e ending a trouble. e must have News.
func (e *Ending) Sureness(t Trouble) int32 {
	pair := e.Pair(t)
	return e.News.arbiter.model.Ends(&e.News.Gist, &pair)
}

// Pair returns what the model is told of a report of trouble, and of how a later message's words bear on it.
// The facts are in the order of their weights: train the model again after any change.
func (e *Ending) Pair(t Trouble) (p trained.Pair) {
	const mainKind, anyKind, relations, firstTerms = 0, 1, 2, 3
	outputs := &e.News.arbiter.outputs
	p.Facts[mainKind], p.Facts[anyKind], p.Facts[relations] = uint64(outputs.of(1<<t.Kind&^1)), uint64(outputs.of(t.Kinds)), e.relations(t)
	for term := range t.Terms.all() {
		if term <= lastThing {
			p.Facts[firstTerms+term/64] |= 1 << (term % 64)
		}
	}
	for _, word := range e.News.Words {
		p.Stress[t.Match(word.Term)] += int16(word.Stress)
	}
	return p
}

// Match says how a term of a later message stands to a report: it is a supply, a known thing or another word, and the report has it or not.
func (t *Trouble) Match(term Term) (match int) {
	switch {
	case term > lastThing:
		match = 4
	case term > lastSupply:
		match = 2
	}
	if t.Terms.has(term) {
		match++
	}
	return match
}

func (e *Ending) relations(t Trouble) (set uint64) {
	n, main := e.News, KindSet(1)<<t.Kind&^1
	var spoken Terms
	for _, word := range n.Words {
		spoken = spoken.with(word.Term)
	}
	lacks, stillLacks := false, false
	for term := range t.Terms.all() {
		lacks, stillLacks = lacks || term.isSupply(), stillLacks || term.isSupply() && !spoken.has(term)
	}
	theirNouns, itsNouns := t.People.nouns(), n.People.nouns()
	for i, holds := range [...]bool{
		t.Danger, n.arbiter.outputs.of(main) == 0, t.Kinds&^main != 0, bits.OnesCount64(uint64(t.Kinds)) > 2,
		// The kinds that the message names, and those that it is about.
		n.Named == 0, n.Named&main != 0, n.Named&t.Kinds&^main != 0, n.Named != 0 && n.Named&t.Kinds == 0,
		n.Named&t.Kinds != 0 && t.Kinds&^n.Named != 0, n.Named != 0 && n.Named&^t.Kinds == 0,
		n.About == 0, n.About&main != 0, n.About != 0 && n.About&t.Kinds == 0, n.About != 0 && t.Kinds&^(n.About|n.Named) != 0,
		// Whom the report was about.
		t.People == 0, t.People&sender != 0, t.People&party != 0, t.People&somebody != 0, t.People&several != 0, theirNouns != 0,
		bits.OnesCount32(uint32(theirNouns)) > 1, t.People != 0 && t.People&others == 0,
		// Whom the message is about.
		itsNouns&theirNouns != 0, itsNouns != 0 && theirNouns&^itsNouns != 0, itsNouns&^theirNouns != 0 && t.People != 0,
		itsNouns != 0 && theirNouns != 0 && itsNouns&theirNouns == 0, t.People&several != 0 && n.People&others != 0 && n.People&several == 0,
		t.People&n.People&sender != 0, t.People&^n.People&sender != 0, t.People&^n.People&party != 0,
		t.People&others != 0 && n.People&others == 0, t.People&others != 0 && n.People&others != 0,
		// What the report lacks.
		lacks, stillLacks, stillLacks && spoken.supplies(), lacks && !stillLacks, t.Terms == 0,
		// Where.
		e.Place.differs(t.Place), e.Place.First != 0 && t.Place.First != 0 && !e.Place.differs(t.Place), e.Place.First != 0 && t.Place.First == 0, n.Which != 0,
	} {
		if holds {
			set |= 1 << i
		}
	}
	return set
}
