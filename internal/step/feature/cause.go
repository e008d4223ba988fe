package feature

import (
	"slices"
	"strings"
)

// In "the power that the storm knocked out is back", the trouble only says which power is meant. The model would take it for news.

var (
	// restorable are the topics of things that can only be good to have back. Water is none.
	restorable = strings.Fields("power signal road bridge")
	restored   = strings.Fields("back on open reopened restored fixed repaired working")
	// openingCauses may open the words that say what had happened to a thing.
	openingCauses = strings.Fields("from after since that which we lost cut knocked closed blocked damaged")
	// causeWords are the only others that may be left out, so that no plea can be.
	causeWords = strings.Fields("the a by in went out down off outage blackout storm hurricane wind flood fire crash")
)

// dropPastCause leaves such words out of a text that says no more than that a thing is back.
func (r *reading) dropPastCause() {
	const mostWords = 16
	verb := len(r.tokens)
	for verb > 0 && (among(restored)(r.tokens[verb-1]) || r.tokens[verb-1].own.cue == cueNow) {
		verb--
	}
	if len(r.tokens) > mostWords || !r.anyWord(verb, len(r.tokens), restored) {
		return
	}
	news := verb
	for verb > 0 && (r.tokens[verb-1].own.cue == cueVerb || r.tokens[verb-1].own.symbol == "has") {
		verb--
	}
	subject := slices.IndexFunc(r.tokens, func(t token) bool { return slices.Contains(restorable, t.own.topic) })
	if verb == news || subject < 0 || subject >= verb {
		return
	}
	from, to := subject+1, verb
	if from == to { // "After the outage, power is back."
		if from, to = 0, subject; !r.anyWord(0, 1, []string{"after"}) {
			return
		}
	} else if subject > 1 || subject == 1 && !among(determiners)(r.tokens[0]) {
		return
	}
	saysMore := func(t token) bool {
		return !among(openingCauses)(t) && !among(causeWords)(t) || t.gap >= comma && !t.initial
	}
	isCause := func(t token) bool { return t.own.cue == cueBad || t.own.topic == "weather" }
	cause := r.tokens[from:to]
	if len(cause) > 0 && among(openingCauses)(cause[0]) && slices.ContainsFunc(cause, isCause) && !slices.ContainsFunc(cause, saysMore) {
		r.tokens[to].gap, r.tokens[to].initial, r.tokens[to].opens = cause[0].gap, cause[0].initial, cause[0].opens
		r.tokens = slices.Delete(r.tokens, from, to)
	}
}
