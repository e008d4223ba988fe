package feature

import (
	"math/bits"

	trained "crest/internal/step/sense"
)

// Pair returns what the network is told of a report of trouble, and of how a later message's words bear on it.
// The facts are in the order of their weights: train the model again after any change.
func (e *Ending) Pair(t Trouble) trained.Pair {
	a, n := e.Opinion.arbiter, &e.Opinion.News
	ended := e.Kinds | e.Perils | e.Implied
	main := KindSet(1) << t.Kind &^ 1
	p := trained.Pair{Main: a.outputs.of(main), Others: a.outputs.of(t.Kinds &^ main)}
	theirNouns, itsNouns := t.People.nouns(), n.People.nouns()
	things, words := n.Things.against(t.Terms), n.Words.against(t.Terms)
	bothPlaced, lacked := e.Place.First != 0 && t.Place.First != 0, t.Terms.against(n.Things)
	for i, holds := range [...]bool{
		true, t.Danger, p.Main == 0, p.Others != 0, bits.OnesCount64(uint64(p.Others)) > 1,
		// The kinds that the message names.
		n.Named == 0, n.Named&main != 0, n.Named&t.Kinds&^main != 0, n.Named != 0 && n.Named&t.Kinds == 0,
		n.Named&t.Kinds != 0 && t.Kinds&^n.Named != 0, n.Named != 0 && n.Named&^t.Kinds == 0,
		// Whom the report was about.
		t.People == 0, t.People&sender != 0, t.People&party != 0, t.People&somebody != 0, t.People&several != 0, theirNouns != 0,
		bits.OnesCount32(uint32(theirNouns)) > 1, t.People != 0 && t.People&others == 0,
		// Whom the message is about.
		itsNouns&theirNouns != 0, itsNouns != 0 && theirNouns&^itsNouns != 0, itsNouns&^theirNouns != 0 && t.People != 0,
		itsNouns != 0 && theirNouns != 0 && itsNouns&theirNouns == 0, t.People&several != 0 && n.People&others != 0 && n.People&several == 0,
		t.People&sender != 0 && n.People&sender != 0, t.People&sender != 0 && n.People&sender == 0, t.People&others != 0 && n.People&others == 0,
		t.People&others != 0 && n.People&others != 0,
		// What it speaks of.
		things.shared > 0, things.shared > 1, things.own > 0, things.own > 1, things.own > 0 && things.shared == 0, things.sharedSupplies > 0, things.ownSupplies > 0,
		words.shared > 0, words.shared > 0 && words.own == 0, words.own > 0,
		n.Things.supplies() && lacked.ownSupplies > 0, t.Terms.supplies(), t.Terms == 0,
		t.Terms.has(lesser), t.Terms.has(roadTerm), t.Terms.has(houseTerm), t.Terms.has(wireTerm), t.Terms.has(ownTerm), t.Terms.has(hurtTerm), t.Terms.has(carTerm),
		n.Things.has(ownTerm) && !t.Terms.has(ownTerm), n.Things.has(houseTerm) && !t.Terms.has(houseTerm),
		// Where.
		e.Place.differs(t.Place), bothPlaced && !e.Place.differs(t.Place), e.Place.First != 0 && t.Place.First == 0, n.Which != 0,
		// What the rules make of it.
		e.Opinion.Doubt == unclear, e.Opinion.Doubt == worrying, n.Strange, ended != 0, e.endsByItsWords(t), e.spares(t),
		e.Narrow&t.Kinds != 0 && !e.Terms.answer(t.Terms), ended == 0 && !n.Strange,
	} {
		if holds {
			p.Relations |= 1 << i
		}
	}
	return p
}

// overlap counts the terms of one message that another shares, and those that are its own.
type overlap struct{ shared, own, sharedSupplies, ownSupplies int }

func (ts Terms) against(other Terms) (o overlap) {
	for t := range ts.all() {
		switch shared := other.has(t); {
		case t.isSupply() && shared:
			o.sharedSupplies++
		case t.isSupply():
			o.ownSupplies++
		case shared:
			o.shared++
		default:
			o.own++
		}
	}
	return o
}

// storyWords is the fewest that have room for a story.
const storyWords = 7

// readNews returns what the text speaks of.
func (r *reading) readNews(inText int) News {
	n := News{Named: r.named, Strange: r.strangeNews, Long: inText >= storyWords, Which: r.unitTerm().and(r.nameTerm(0, inText))}
	for i := range min(inText, maxStatement) {
		if r.partOfName(i) {
			continue
		}
		t := &r.tokens[i]
		n.People |= t.pronoun() | r.person(i)
		symbol, _ := t.own.group()
		isThing := symbol == "thing" || symbol == "supply" || symbol == "our" || t.class == facility || t.as.sense.things|t.as.sense.supplies != 0
		switch term := r.termOf(i, n.Named); {
		case r.person(i) != 0, n.Things.full(), n.Words.full():
		case isThing || term == lesser || term.isSupply():
			n.Things = n.Things.with(term)
		default:
			n.Words = n.Words.with(term)
		}
	}
	return n
}

// spares reports whether the rules have understood the news, and it is of something or somebody else.
func (e *Ending) spares(t Trouble) bool {
	ended := e.Kinds | e.Perils | e.Implied
	if ended == 0 {
		return false
	}
	ofOtherKinds := ended&t.allKinds() == 0
	ofOtherPeople := t.People != 0 && e.People != 0 && t.People&e.People == 0 && e.People&somebody == 0 && t.People&somebody == 0
	leavesADamage := e.Terms.has(denialOfRuin) && t.Terms.has(lesser)
	return ofOtherKinds || ofOtherPeople || leavesADamage
}
