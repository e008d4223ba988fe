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
		isHouse := func(t token) bool { return sameThingAs(t.own.text) == "house" || t.own.text == "home" }
		// The Spanish word also means "at", and a trouble of the bridge itself may be in it.
		hasNoInside := func(t token) bool { return in == "in" && t.as.sense.things&r.sorts.solid&^f.Kinds != 0 }
		isPlace := f.Phrases[0].Listed || slices.ContainsFunc(name, func(t token) bool { return t.class == facility })
		return isPlace && (slices.ContainsFunc(r.tokens[:from], isHouse) || slices.ContainsFunc(name, hasNoInside))
	}
	return false
}
