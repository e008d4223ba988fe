package feature

import (
	"slices"

	trained "crest/internal/step/sense"
)

// putSceneFirst orders the listed places of a report of trouble by what its clauses say of them. told is
// the token that tells of the trouble. A place that is said to be fine, or not to be the scene, is dropped.
// One in the trouble's own clause comes before a place as large that is far from it.
func (r *reading) putSceneFirst(told, inText int) {
	if len(r.hits) == 0 || told >= inText {
		return
	}
	clauses := r.clauses(inText)
	own := func(h hit) bool { return h.to <= inText && clauses[h.from] == clauses[told] }
	r.hits = slices.DeleteFunc(r.hits, func(h hit) bool { return h.to <= inText && !own(h) && r.ruledOut(h, inText) })
	i := slices.IndexFunc(r.hits, own)
	if i <= 0 || r.hits[0].to > inText {
		return
	}
	scene, first := r.hits[i], r.hits[0]
	extentM, firstM := r.gazetteer.extent(scene.place), r.gazetteer.extent(first.place)
	apart := r.gazetteer.At(scene.place).Distance(r.gazetteer.At(first.place)) > coarser*int64(extentM)
	if extentM == firstM || apart && extentM < unknownExtentM {
		r.hits = slices.Insert(slices.Delete(r.hits, i, i+1), 0, scene)
	}
}

// clauses numbers the clause of each token.
func (r *reading) clauses(inText int) []int {
	clauses := make([]int, inText)
	for from, to := 0, 0; from < inText; from = to {
		to = r.clauseEnd(from, inText)
		for i := from; i < to; i++ {
			clauses[i] = from
		}
	}
	return clauses
}

// ruledOut reports whether the words beside a place say that it is not the scene: "not at X", "X is ok", "we left X".
func (r *reading) ruledOut(h hit, inText int) bool {
	before := h.from
	for r.before(before) != nobody && (r.before(before).class == link || r.before(before).as.sense.roles&near != 0) {
		before--
	}
	if word := r.before(before).own.text; cueOf(word) == cueNot || word == "no" || word == "left" && before == h.from {
		return true
	}
	after := h.to - 1
	for after+1 < inText && cueOf(r.after(after).own.text)&(cueVerb|cueStill) != 0 {
		after++
	}
	return after >= h.to && cueOf(r.after(after).own.text)&(cueFine|cueSafe) != 0
}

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
