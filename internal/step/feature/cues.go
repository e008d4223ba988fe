package feature

import (
	"cmp"
	"slices"
	"strings"

	trained "crest/internal/step/sense"
)

// cue is a set of the parts that words play in a clause. Places and people are read by them.
type cue uint32

const (
	cueFine   cue = 1 << iota // "intact", "safe"
	cueOpen                   // "open", "working"
	cueDeed                   // "fixed", "rescued"
	cueBack                   // "back", "arrived"
	cueUntrue                 // "rumor", "disregard"
	cueHave                   // "got", "there is"

	cueNot    // negates a verb
	cueNone   // "no", "nobody"
	cueCannot // "cannot"
	cueBad    // tells of trouble
	cueWant   // "need", "help"
	cueNeed   // "need"
	cueWorse  // "rising", "hurry"
	cueHeight // "neck", "roof"
	cueStill  // "still"
	cueNow    // "now", "again"
	cuePast   // "was"
	cueBut    // starts a clause
	cueAnd    // may start one
	cuePlace  // "at"
	cueVerb   // "is"
	cueIdle   // says nothing of what happened

	goodNews = cueHave<<1 - 1
)

// cueGroups goes by symbol or ~topic in the model's word groups.
var cueGroups = byWord(map[cue]string{
	cueFine: "fine", cueOpen: "open", cueDeed: "ended saved", cueBack: "back came out over", cueUntrue: "false cancel", cueHave: "got there has",
	cueNot: "not", cueNone: "no nothing nobody without", cueCannot: "cannot", cueBad: "trouble damage smell cry",
	cueWant: "help send", cueWant | cueNeed: "need", cueWorse: "rise spread urgent low", cueHeight: "~depth ~body ~perch ~furniture ~room",
	cueStill: "still", cueNow: "now already again", cuePast: "was", cueBut: "but", cueAnd: "and", cuePlace: "at", cueVerb: "is been did",
	cueIdle: "skip we our you they it of to that up please thanks hello anyone everyone can number",
})

// cueOf returns the part that a folded spelling plays, or zero for a word of some other meaning.
func cueOf(text string) cue {
	symbol, topic := trained.Group(text)
	return cmp.Or(cueGroups[symbol], cueGroups["~"+topic])
}

var (
	possessives    = strings.Fields("my our mine ours mi mis nuestro nuestra nuestros nuestras")
	determiners    = strings.Fields("the a an my our your his her their el la los las un una mi mis nuestro nuestra nuestros su sus al")
	objectPronouns = strings.Fields("us me nos him her them")
)

// longestClause is how far back a rule looks from a word, so that no text takes quadratic time.
const longestClause = 64

// clauseStart returns the first token after the last pause before token i.
func (r *reading) clauseStart(i int) int {
	from := i
	for i-from < longestClause && r.before(from) != nobody {
		from--
	}
	return from
}

// clauseEnd returns the first token after from that follows a pause or is "but", or else limit.
func (r *reading) clauseEnd(from, limit int) int {
	to := from + 1
	for to < limit && r.tokens[to].gap < comma && r.tokens[to].own.cue != cueBut {
		to++
	}
	return to
}

// lastWords returns the tokens from..to, or the last of them if they are more than a clause has.
func (r *reading) lastWords(from, to int) []token { return r.tokens[max(from, to-longestClause):to] }

func (r *reading) anyCue(from, to int, cues cue) bool {
	return slices.ContainsFunc(r.lastWords(from, to), func(t token) bool { return !t.listed && t.own.cue&cues != 0 })
}

func (r *reading) anyWord(from, to int, words []string) bool {
	return slices.ContainsFunc(r.lastWords(from, to), func(t token) bool { return slices.Contains(words, t.own.text) })
}

// anyOwn reports whether the tokens from..to speak of the sender.
func (r *reading) anyOwn(from, to int) bool {
	return slices.ContainsFunc(r.lastWords(from, to), func(t token) bool { return t.pronoun()&sender != 0 })
}

// isName is true of a word in a name. The lexicon's neutral phrases, such as "power back", are none,
// nor is a lone word whose capital may only open its sentence.
func (r *reading) isName(i int) bool {
	t, after := &r.tokens[i], r.after(i)
	switch {
	case t.listed:
		return true
	case t.shape != title:
		return false
	case t.class == unknown && t.own.cue == 0 && t.own.sense == sense{}:
		return !t.initial || after.shape == title || after.class == facility
	}
	return !t.initial && t.name != unlikely
}
