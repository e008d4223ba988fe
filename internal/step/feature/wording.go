package feature

import (
	"math/bits"
	"slices"
	"strings"
)

// Wording is what a report's words say of its Pin, where that tells events apart.
type Wording uint8

const (
	// Unworded is that of most reports.
	Unworded Wording = iota
	// OfTheShelter is a witness's pin, with "the shelter is on fire" or the like.
	OfTheShelter
	// AtPresumedShelter is the cloudlet's site, for such words without a pin. The shelter may be elsewhere.
	AtPresumedShelter
	// OfAPasserBy is for one who is nobody's, at a named place: "a boy is stuck in the drain behind Walmart". The pin may be only its sender's.
	OfAPasserBy

	lastWording = OfAPasserBy
)

var (
	indefinites = strings.Fields("a an un una")
	anybody     = strings.Fields("someone somebody alguien")
)

func (r *reading) wordingOfPin(f *Features) Wording {
	switch {
	case f.Meant:
	case r.tellsOfTheShelter(f) && !r.tellsOfRelative():
		return OfTheShelter
	case r.tellsOfAPasserBy(f):
		return OfAPasserBy
	}
	return Unworded
}

// tellsOfAPasserBy reports whether one clause puts "a child" or the like at a name. Those who speak of their own people, of a home
// or of something that is lacked may each have a household in danger, and name only its clinic or its store.
func (r *reading) tellsOfAPasserBy(f *Features) bool {
	if !f.Danger || f.People&several != 0 || r.anyOwn(0, r.inBox) || f.Terms.supplies() || f.Terms.has(Term(lastSupply+dwelling)) || r.anyWord(0, r.inBox, possessives) {
		return false
	}
	return slices.ContainsFunc(r.candidates, func(c candidate) bool {
		if c.to > r.inBox || !r.afterNear(c) && r.before(max(c.from-1, 0)).as.sense.roles&near == 0 {
			return false
		}
		for i := c.from - 1; i >= r.clauseStart(c.from) && r.tokens[i].own.cue&(cueAnd|cueBut) == 0; i-- {
			if slices.Contains(anybody, r.tokens[i].own.text) || r.person(i) != 0 && r.anyWord(max(i-3, 0), i, indefinites) {
				return true
			}
		}
		return false
	})
}

// Circumstances returns what f speaks of, other than people: the drain that a child is in.
func (f *Features) Circumstances() []Term {
	isPerson := func(t Term) bool {
		for rest := f.People | somebody; rest != 0; rest &= rest - 1 {
			if t == otherTerm(uint64(bits.TrailingZeros32(uint32(rest))+1)) {
				return true
			}
		}
		return false
	}
	return slices.DeleteFunc(slices.Collect(f.Terms.all()), isPerson)
}

// AreOfBothSexes reports whether p, as the union of several reports' People, has both a male and a female.
func (p People) AreOfBothSexes() bool { return p&male != 0 && p&female != 0 }
