package feature

import (
	"slices"
	"strings"
)

// sure.go reads what a clause says of its subject. These are the two ways in which "out" is bad news of something else.

var (
	// hazardTopics are the model's word groups for troubles that are things: they can go out.
	hazardTopics = strings.Fields("fire smoke flood leak violent theft outage")
	// With "out" or "off", these verbs end their object. The Spanish ones do so alone.
	cuttingVerbs   = strings.Fields("knock knocks knocked took takes taken wipes wiped blew blown cut cuts shut turned switched")
	spanishCutting = strings.Fields("quito quitaron corto cortaron tumbo tumbaron")
)

// onlySoundsOver reports whether a text that the model takes for an all-clear tells of a trouble.
func (r *reading) onlySoundsOver(inText int) bool {
	isOtherNews := func(t token) bool {
		const otherNews = cueFine | cueDeed | cueUntrue | cueNot | cueNone | cueBut | cuePast
		return !t.listed && t.own.cue&otherNews != 0 && !slices.Contains(spanishCutting, t.own.text)
	}
	if inText > longestClause || slices.ContainsFunc(r.tokens[:inText], isOtherNews) {
		return false
	}
	return r.cutsAService(inText) || r.fleesAHazard(inText)
}

// cutsAService finds "the storm knocked out the power". A crew shuts things off to end a danger, so "off" counts only for the sender's own.
func (r *reading) cutsAService(inText int) bool {
	for i := range inText {
		if t := &r.tokens[i]; t.own.cue&(cueBack|cueOpen|cueHave) != 0 && t.own.text != "out" && t.own.text != "has" {
			return false
		}
	}
	for i := range inText {
		verb, from, to := r.tokens[i].own.text, r.clauseStart(i), r.clauseEnd(i, inText)
		isService := func(m mention) bool {
			return i < m.to-1 && m.from < to && !m.located && m.kinds()&(r.sorts.services|r.sorts.needs) != 0
		}
		isEnglish, isOwn := slices.Contains(cuttingVerbs, verb), r.anyWord(i, to, possessives) || r.anyWord(from, to, []string{"nos", "me"})
		cuts := isEnglish && (r.anyWord(i, to, []string{"out"}) || isOwn && r.anyWord(i, to, []string{"off"})) || isOwn && slices.Contains(spanishCutting, verb)
		if cuts && slices.ContainsFunc(r.mentions, isService) && !r.anyHazard(i, to) {
			return true
		}
	}
	return false
}

// fleesAHazard finds "fire! they are running out": the hazard's clause has no news, and those who are out are people.
func (r *reading) fleesAHazard(inText int) bool {
	first := r.clauseEnd(0, inText)
	if first == inText || !r.anyHazard(0, first) || r.anyCue(0, first, goodNews) || first > longestCry {
		return false
	}
	if last := r.clauseEnd(first, inText); last != inText || r.anyHazard(first, last) {
		return false
	}
	for i := first + 1; i < inText; i++ {
		symbol, _ := r.tokens[i].own.group()
		if isLeaving := symbol == "out" || r.tokens[i].own.text == "outside"; isLeaving {
			return slices.ContainsFunc(r.tokens[first:i], isPeople) && !r.anyWord(first, inText, []string{"it", "put", "putting", "back"})
		}
	}
	return false
}

// longestCry is how many words a clause may have that only names a hazard.
const longestCry = 2

func isPeople(t token) bool {
	symbol, _ := t.own.group()
	return t.pronoun()|t.own.person != 0 || symbol == "everyone"
}

func (r *reading) anyHazard(from, to int) bool {
	return slices.ContainsFunc(r.tokens[from:to], func(t token) bool { return !t.listed && slices.Contains(hazardTopics, t.own.topic) })
}
