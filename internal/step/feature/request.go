package feature

import (
	"slices"
	"strings"
)

// A request for a deed has the words of the deed: "please put it out".

//nolint:misspell // Spanish
var (
	pleading = strings.Fields("please pls plz porfa porfavor favor")
	// summoning may come before the verb of a request, and idleLeads before that of anything.
	summoning = strings.Fields("come go someone somebody anyone anybody")
	idleLeads = strings.Fields("and just now so you u yall")
	// bidding are verbs that are not in the past, and timeless those that may be.
	bidding  = strings.Fields("get take bring turn make fix pump restore find move send keep give leave pull carry")
	timeless = strings.Fields("put cut shut let")
)

// asksForDeed reports whether a statement with words of good news only asks for that. To ask that a report be dropped is to drop it.
func (r *reading) asksForDeed(from, to int, cues []cue) bool {
	const news = goodNews &^ (cueRetract | cueOutright | cueUntrue | cueMistaken)
	has := func(some cue) bool {
		return slices.ContainsFunc(cues[from:to], func(c cue) bool { return c&some != 0 })
	}
	if !has(news) || has(cueRetract|cueOutright) {
		return false
	}
	verb := from
	for verb+1 < to && (r.anyWord(verb, verb+1, pleading) || r.anyWord(verb, verb+1, summoning) || r.anyWord(verb, verb+1, idleLeads)) {
		verb++
	}
	switch text := r.tokens[verb].own.text; {
	case slices.Contains(bidding, text):
		return true
	case slices.Contains(timeless, text): // "we came and put it out", "put it out ourselves"
		continues := r.tokens[from].own.text == "and" && verb == from+1 && !r.anyWord(0, to, pleading) && !r.anyWord(0, from, summoning[:2])
		return !continues && !r.anyWord(verb, to, []string{"ourselves", "myself", "already"})
	}
	return r.anyWord(from, to, pleading) && !has(cueVerb|cuePast) && !r.anyPerson(from, verb+1) && !r.isOneOf(closings, from, to)
}
