package feature

import (
	"slices"
	"strings"

	trained "crest/internal/step/sense"
)

//nolint:misspell // Spanish
var (
	// introductions come before a person's name, alone or with "is": "a boy named Luis", "my name is Ana".
	introductions = strings.Fields("name named nombre llamo llama soy")
	// referrals come before somebody who is to be reached: "ask for Ana".
	referrals = strings.Fields("call contact text phone ask llame llamen llamar contacto contactar contacten pregunte pregunten preguntar")
	// surnames are the sorts of place that are also common last names.
	surnames = strings.Fields("hill park lane hall ward church bridges mills lake beach shore groves gates street temple towers pond " +
		"torre torres rio rios plaza villa arroyo arenas lago laguna iglesias calle calles puente puentes calzada colina barrios molino posada cabo")
	// victimTopics are the troubles that a person has and a place does not.
	victimTopics = strings.Fields("trapped drown dying vital hurt breath wake")
)

func (t *token) surname() bool { return slices.Contains(surnames, t.own.text) }

// mayBePerson reports whether a run has no sort of place in it, but for a last name: "Luis Torres".
func (r *reading) mayBePerson(c candidate) bool {
	for i := c.from; i < c.to; i++ {
		if t := &r.tokens[i]; t.class == facility && (i == c.from || !t.surname()) || t.class == number {
			return false
		}
	}
	return true
}

// owns is true of "Joe's".
func owns(t token) bool { return strings.HasSuffix(t.raw, "'s") || strings.HasSuffix(t.raw, "’s") }

// namesPerson reports whether a run that may be somebody's name, with no word of place before it, is
// one. That of a missing person is kept, since it is all that the reports of them share.
func (r *reading) namesPerson(c candidate) bool {
	before := r.before(c.from)
	switch {
	case c.to > r.inBox, r.tokens[c.from].tag, slices.ContainsFunc(r.tokens[c.from:c.to-1], owns): // "my uncle Joe's Diner"
		return false
	case r.isReferredTo(c):
		return true
	case before.class == link, before.own.cue == cuePlace, r.tellsOfMissing():
		return false
	}
	if r.followsTitle(c.from) && owns(r.tokens[c.to-1]) {
		return !r.afterNear(candidate{from: c.from - 1}) // "at Mrs. Ruiz's"
	}
	return r.isCalledSo(c) || r.isIntroduced(c) || r.isVictim(c)
}

// isReferredTo is true of "call Ana Ruiz" and "ask for Ana", but not of "a call from Korvel".
func (r *reading) isReferredTo(c candidate) bool {
	first := r.tokens[c.from].own.text
	before := r.before(c.from).own.text
	if c.from > 0 && r.tokens[c.from].colon {
		before = r.tokens[c.from-1].own.text
	}
	if slices.Contains([]string{"for", "a", "por"}, before) {
		before = r.before(c.from - 1).own.text
		return before != "call" && slices.Contains(referrals, before)
	}
	return slices.Contains(referrals, before) || c.to-c.from > 1 && r.tokens[c.from].initial && slices.Contains(referrals, first)
}

func (r *reading) tellsOfMissing() bool {
	return slices.ContainsFunc(r.mentions, func(m mention) bool { return m.words&r.sorts.missing != 0 })
}

// isIntroduced is true of "my name is Ana", "this is Ana from" and "my aunt Rosa".
func (r *reading) isIntroduced(c candidate) bool {
	before, earlier := r.before(c.from).own.text, r.before(max(c.from-1, 0)).own.text
	switch {
	case before == "":
		return c.to-c.from > 1 && slices.Contains(introductions, r.tokens[c.from].own.text)
	case before == "is" && earlier == "this":
		return slices.Contains([]string{"from", "at", "calling"}, r.after(c.to-1).own.text)
	case before == "is" || before == "es":
		return slices.Contains(introductions, earlier)
	}
	return slices.Contains(introductions, before) || r.person(c.from-1) != 0 && slices.Contains(possessives, earlier)
}

// isVictim is true of "Ana Ruiz is hurt". It is not of "Cedar Heights people are hurt", nor of a town that is "stranded".
func (r *reading) isVictim(c candidate) bool {
	last := c.to - 1
	for r.after(last).own.cue&(cueVerb|cuePast|cueNot|cueCannot|cueStill) != 0 || r.after(last).own.text == "no" {
		last++
	}
	state := r.after(last).own.text
	_, topic := trained.Group(state)
	cutOff := strings.HasPrefix(state, "varad") || slices.Contains([]string{"stranded", "marooned", "buried", "drowning", "swept", "dying"}, state)
	return last >= c.to && slices.Contains(victimTopics, topic) && !cutOff && r.before(c.from) == nobody
}

// nameTerm returns the first word of the first person's name among the tokens from..to, so that news of one is not taken for another's.
func (r *reading) nameTerm(from, to int) Terms {
	for i := from; i < to; i++ {
		end := i
		for end < to && r.isName(end) && !r.tokens[end].listed && r.tokens[end].class != facility && (end == i || r.before(end) != nobody) {
			end++
		}
		if c := (candidate{from: i, to: end}); end > i && (r.isVictim(c) || r.before(i) != nobody && r.person(i-1) != 0) {
			return termFor("@" + r.tokens[i].own.text)
		}
		i = max(i, end-1)
	}
	return 0
}
