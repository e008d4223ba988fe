package feature

import (
	"slices"
	"strings"
)

// A "no" or a question mark governs its whole clause, so a pause that goes unseen can turn a plea into its opposite.

// openers are the parts of speech that go on with no name.
var openers = strings.Fields("we our you they it there no not nobody nothing cannot can anyone please urgent help send need thanks what how where when why who if")

// endsSentence reports whether the full stop between the abbreviation that is the last token and next is a pause:
// "Elm St. Can you come?", but not "St. Mary", "Bay St. Louis" or "Elm St. Bridge".
func (r *reading) endsSentence(next *token) bool {
	last := len(r.tokens) - 1
	short, name := &r.tokens[last], r.before(last)
	if name == nobody || name.class == stop || name.class == link || name.class == telling || !IsStreetSort(short.own.key) {
		return false
	}
	symbol, _ := next.own.group()
	switch {
	case slices.Contains(openers, symbol):
		return true
	case next.shape != title || next.class == facility || next.own.isUnit || len(next.raw) <= maxAbbreviation && next.class == modifier:
		return false
	}
	return next.class == stop || next.class == telling || short.own.text != "st" && name.shape == title && !name.initial
}
