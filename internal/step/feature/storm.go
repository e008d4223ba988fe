package feature

import "slices"

// The model has met "Hurricane Ida flooded our house" mostly in memories, and "the storm flooded our house" in reports.
// During a hurricane the two mean the same, so it is shown the second for both, unless the text dates itself.

// isStormAtWork reports whether token i is a word such as "hurricane", that opens a clause of a text which gives no past year or storm.
func (r *reading) isStormAtWork(i int) bool {
	if r.tokens[i].as.sense.roles&storm == 0 || r.tokens[i].tag {
		return false
	}
	isDated := func(t token) bool {
		_, topic := t.own.group()
		return topic == "past" || t.own.class == number && len(t.raw) == len("2005")
	}
	before := r.before(i)
	return (before == nobody || slices.Contains(articles, before.own.text) && r.before(i-1) == nobody) && !slices.ContainsFunc(r.tokens[:r.inBox], isDated)
}
