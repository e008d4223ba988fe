package feature

import (
	"iter"
	"math/bits"
	"strings"

	"github.com/cespare/xxhash/v2"

	trained "crest/internal/step/sense"
)

// One kind holds many troubles: a shed and a warehouse, a fallen line and a dark house.
// So a vote keeps what its report speaks of, for the model to tell whether later news is of that.

// Terms holds a byte for each of the first different things that a message speaks of, the latest lowest.
type Terms uint64

// Term stands for a word and its synonyms, and is never zero. Up to lastSupply it is a hash of something that is lacked,
// up to lastThing it is one of the model's things, and after that a hash of any other word.
type Term byte

const (
	lastSupply, lastThing, lastTerm = 47, 127, 255
	mostTerms                       = 7
	// termWords is how many of a report's words are looked through for them.
	termWords = 64
)

// The model's things that the reader treats specially.
var (
	power, signal      = trained.ThingOf("power"), trained.ThingOf("signal")
	water, food        = trained.ThingOf("water"), trained.ThingOf("food")
	wireLine, dwelling = trained.ThingOf("wire"), trained.ThingOf("house")
	hurtTerm           = Term(lastSupply + trained.ThingOf("hurt"))
)

func (t Term) isSupply() bool { return t != 0 && t <= lastSupply }

func (ts Terms) all() iter.Seq[Term] {
	return func(yield func(Term) bool) {
		for rest := ts; rest != 0 && yield(Term(rest)); rest >>= 8 {
		}
	}
}

func (ts Terms) has(t Term) bool {
	for own := range ts.all() {
		if own == t {
			return true
		}
	}
	return false
}

func (ts Terms) supplies() bool {
	for t := range ts.all() {
		if t.isSupply() {
			return true
		}
	}
	return false
}

func (ts Terms) full() bool { return ts>>(8*(mostTerms-1)) != 0 }

// with adds t, if there is room.
func (ts Terms) with(t Term) Terms {
	if t == 0 || ts.full() || ts.has(t) {
		return ts
	}
	return ts<<8 | Terms(t)
}

func (ts Terms) and(more Terms) Terms {
	for t := range more.all() {
		ts = ts.with(t)
	}
	return ts
}

func (ts Terms) hasAll(some Terms) bool {
	for t := range some.all() {
		if !ts.has(t) {
			return false
		}
	}
	return true
}

// termOf returns the term of token i, or zero if it names nothing, or only a trouble of some kinds.
func (r *reading) termOf(i int, kinds KindSet) Term {
	t := &r.tokens[i]
	w, is, lacked := t.spelling(), &t.as.sense, r.suppliesOf(i)&kinds != 0
	switch who := r.person(i); {
	case who != 0:
		return otherTerm(uint64(bits.Len32(uint32(who &^ several))))
	case lacked && w.thing != 0:
		return Term(1 + w.thing%lastSupply)
	case lacked:
		return Term(1 + t.keyWord().stem%lastSupply)
	case w.topic == "hurt":
		return hurtTerm
	case w.thing != 0:
		return Term(lastSupply + w.thing)
	case w.topic == "rescuer", w.topic == "ambulance", (is.words|is.hints|is.named)&kinds != 0:
		return 0
	case w.symbol == "thing", w.symbol == "supply", is.supplies|is.things != 0, t.class == facility, t.class == modifier, isDigit(w.text[0]):
	case w.symbol != "", is.words|is.background != 0, t.as.class == link, t.as.class == stop, t.as.class == telling:
		return 0
	}
	return otherTerm(t.keyWord().stem)
}

func otherTerm(hash uint64) Term { return Term(lastThing + 1 + hash%(lastTerm-lastThing)) }

// termFor returns the term of a flat's number or a person's name.
func termFor(text string) Terms { return Terms(otherTerm(xxhash.Sum64String(text))) }

// suppliesOf returns the kinds that the lack of token i is, unless it is part of a thing: the power of "power line".
func (r *reading) suppliesOf(i int) KindSet {
	switch thing := r.tokens[i].spelling().thing; {
	case r.after(i).own.thing == wireLine:
		return 0
	case thing == power || thing == signal:
		return r.sorts.services
	case thing == water || thing == food:
		return r.sorts.needs
	}
	return r.tokens[i].as.sense.supplies
}

// stemOf is crude, and makes one of "looting" and "looters".
func stemOf(key string) string {
	const least = 3
	for _, ending := range []string{"s", "ing", "ed", "er", "e"} {
		if stem, cut := strings.CutSuffix(key, ending); cut && len(stem) >= least {
			key = stem
		}
	}
	return key
}

// termsOfReport returns what a report of trouble speaks of: what it lacks, its other words, and then its names.
// Names take bytes of every sampled vote, and Naming has them too, so they are kept only beside a word such as "Bridge".
func (r *reading) termsOfReport(kinds KindSet) (ts Terms) {
	const lacked, other, named = 0, 1, 2
	turns, kept := [named + 1]Terms{lacked: r.unitTerm().and(r.nameTerm(0, r.inBox))}, named
	for i := range min(len(r.tokens), termWords) {
		t, turn := r.termOf(i, kinds), other
		switch placed := r.before(i).own.cue == cuePlace || r.before(max(i-1, 0)).own.cue == cuePlace && r.before(i).class == link; {
		case r.isName(i) || i >= r.inBox:
			t, turn = r.termOf(i, kinds&^r.suppliesOf(i)), named
			if r.tokens[i].class == facility || r.after(i).class == facility || i >= r.inBox {
				kept = named + 1
			}
		case t.isSupply() && (placed || r.after(i).own.text == "has"):
			t = r.termOf(i, 0) // "the shelter has no water"
		case t.isSupply():
			turn = lacked
		}
		if !turns[turn].full() {
			turns[turn] = turns[turn].with(t)
		}
	}
	for _, turn := range turns[:kept] {
		for shift := 8 * (mostTerms - 1); shift >= 0 && !ts.full(); shift -= 8 {
			ts = ts.with(Term(turn >> shift))
		}
	}
	return ts
}

// partOfName reports whether token i is part of an address, or of a name with its sort of place.
func (r *reading) partOfName(i int) bool {
	beside := r.before(i) != nobody && r.isName(i-1) || r.after(i) != nobody && r.isName(i+1)
	return r.isName(i) || r.inHouse(i) || r.tokens[i].class == facility && beside
}
