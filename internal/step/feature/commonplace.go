package feature

import (
	"slices"
	"strings"
)

// indoorTopics are the model's topics of words that say where in a house somebody is, or whose house it is.
var indoorTopics = []string{"room", "perch", "furniture", "person", "child", "frail"}

// commonplace reports whether a run only says in what part or sort of building something is:
// "Attic", "Apt 3", "Mom's house", "My House", "Apartment building". Strangers share such words.
func (r *reading) commonplace(c candidate) bool {
	indoor, home, isOwn := false, false, slices.Contains(possessives, r.before(c.from).own.text)
	for i := c.from; i < c.to; i++ {
		t := &r.tokens[i]
		switch _, topic := t.own.group(); {
		case slices.Contains(indoorTopics, topic), t.own.isUnit:
			indoor = true
		case topic == "home":
			home = isOwn || !t.proper && t.shape != caseless
		case i == c.from && slices.Contains(possessives, t.own.text):
			isOwn = true
		case isDigit(t.keyWord().key[0]), t.class == link, i > c.from && len(t.raw) == 1:
		case i == c.from && (t.initial || t.shape == lower) && (t.class == facility || t.class == plain) && c.to == i+2 && r.tokens[i+1].own.text == "building":
			return r.tokens[i+1].shape == lower
		default:
			return false
		}
	}
	return indoor || home && r.tokens[c.to-1].class != number
}

// makes are those of common cars and trucks.
var makes = strings.Fields("toyota honda ford chevy chevrolet nissan dodge jeep gmc hyundai kia mazda subaru volkswagen vw bmw mercedes audi " +
	"lexus buick cadillac chrysler mitsubishi suzuki tesla volvo fiat renault peugeot")

// namesVehicle reports whether a run is the car that somebody is in: "in a white Toyota Camry". Strangers drive the same.
func (r *reading) namesVehicle(c candidate) bool {
	site := func(t token) bool {
		_, topic := t.own.group()
		return t.own.class == facility || topic == "public" || topic == "plant" || topic == "home" || slices.Contains([]string{"city", "county", "dealership"}, t.own.text)
	}
	if !r.anyWord(c.from, c.to, makes) || slices.ContainsFunc(r.tokens[c.from:c.to], site) {
		return false
	}
	const reach = 3
	return r.anyWord(max(c.from-reach, 0), c.from, []string{"in", "inside", "under", "en", "my", "our", "mi"})
}
