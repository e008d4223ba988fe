package feature

import (
	"slices"
	"strings"
)

// wordsAsTown reports whether f's first phrase is a listed place or has a landmark's word, and is used
// as no landmark's name is: a house is in it, or anything is in what would be a bridge or the like.
func (r *reading) wordsAsTown(f *Features, inText int) bool {
	if len(f.Phrases) == 0 || f.Phrases[0].Address {
		return false
	}
	words := strings.Fields(f.Phrases[0].Text)
	for from := 1; from+len(words) <= inText; from++ {
		in, name := r.before(from).own.text, r.tokens[from:from+len(words)]
		if in != "in" && in != "en" || !slices.EqualFunc(name, words, func(t token, word string) bool { return strings.EqualFold(t.raw, word) }) {
			continue
		}
		// The Spanish word also means "at", and a trouble of the bridge itself may be in it.
		hasNoInside := func(t token) bool { return in == "in" && t.as.sense.things&r.sorts.solid&^f.Kinds != 0 }
		isPlace := f.Phrases[0].Listed || slices.ContainsFunc(name, func(t token) bool { return t.class == facility })
		return isPlace && (r.tellsOfHouse(from) || slices.ContainsFunc(name, hasNoInside))
	}
	return false
}

// tellsOfHouse reports whether the clause that runs up to token end is about a house. One that has
// a witness, or a place that something is seen or heard from, may only say where its sender is.
func (r *reading) tellsOfHouse(end int) (house bool) {
	for i := end - 1; i >= 0 && r.tokens[i+1].gap < comma; i-- {
		text := r.tokens[i].own.text
		if text == "from" || text == "desde" || pronouns[text]&sender != 0 || slices.Contains(witnessing, text) {
			return false
		}
		house = house || r.tokens[i].own.thing == dwelling && r.beginsItsPhrase(i)
	}
	return house
}

// beginsItsPhrase reports whether no word but a determiner qualifies a token. A nursing home is no home.
func (r *reading) beginsItsPhrase(i int) bool {
	before := r.before(i)
	return before == nobody || slices.Contains(articles, before.own.text) || slices.Contains(determiners, before.own.text)
}
