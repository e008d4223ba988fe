package feature

import (
	"slices"
	"strings"

	trained "crest/internal/step/sense"
)

// maxStatement is the most words that are searched for one thing, so that a long text takes no quadratic time.
const maxStatement = 64

//nolint:misspell // Spanish
var (
	determiners    = strings.Fields("the a an my our your his her their el la los las un una mi mis nuestro nuestra nuestros su sus al")
	objectPronouns = strings.Fields("us me nos him her them")
	havens         = strings.Fields("shelter albergue refugio hospital er shore")
	// reaching are the words by which a hazard has got as far as something.
	reaching = strings.Fields("at to over above past reached reaches reaching touching touches covers covered covering a al hasta en sobre tapa tapo cubre cubrio alcanza alcanzo")
)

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

// clauseEnd returns the first token after from that follows a pause or is "but", or else limit.
func (r *reading) clauseEnd(from, limit int) int {
	to := from + 1
	for to < limit && r.tokens[to].gap < comma && r.tokens[to].own.cue != cueBut {
		to++
	}
	return to
}

// anyOwn reports whether the sender is among the pronouns from..to.
func (r *reading) anyOwn(from, to int) bool {
	return slices.ContainsFunc(r.lastWords(from, to), func(t token) bool { return t.pronoun()&sender != 0 })
}

// isOwn reports whether the tokens from..to speak of the sender, or of somebody of theirs.
func (r *reading) isOwn(from, to int) bool {
	return r.anyOwn(from, to) || r.anyWord(from, to, possessives)
}

// alone returns some tokens, of which the first is token from, as a text of their own. That holds until the next call.
func (r *reading) alone(from int, tokens []trained.Token) *trained.Text {
	part, to := &r.part, from+len(tokens)
	part.Reset()
	part.Tokens = append(part.Tokens, tokens...)
	for _, clue := range r.text.Clues {
		if from <= clue.Token && clue.Token < to {
			clue.Token -= from
			part.Clues = append(part.Clues, clue)
		}
	}
	return part
}
