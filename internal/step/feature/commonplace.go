package feature

import (
	"slices"

	trained "crest/internal/step/sense"
)

// indoorTopics are the model's topics of words that say where in a house somebody is, or whose house it is.
var indoorTopics = []string{"room", "perch", "furniture", "person", "child", "frail"}

// commonplace reports whether a run only says in what part or sort of building something is:
// "Attic", "Apt 3", "Mom's house", "Apartment building". Strangers share such words.
func (r *reading) commonplace(c candidate) bool {
	indoor, home := false, false
	for i := c.from; i < c.to; i++ {
		t := &r.tokens[i]
		switch _, topic := trained.Group(t.own.text); {
		case slices.Contains(indoorTopics, topic), slices.Contains(unitWords, t.own.text):
			indoor = true
		case topic == "home":
			home = !t.proper && t.shape != caseless
		case isDigit(t.keyWord().key[0]), t.class == link, i > c.from && len(t.raw) == 1:
		case i == c.from && (t.initial || t.shape == lower) && (t.class == facility || t.class == plain) && c.to == i+2 && r.tokens[i+1].own.text == "building":
			return r.tokens[i+1].shape == lower
		default:
			return false
		}
	}
	return indoor || home && r.tokens[c.to-1].class != number
}
