package feature

import (
	"slices"
	"strings"

	trained "crest/internal/step/sense"
)

//nolint:misspell // Spanish
var (
	// introductions come before a person's name, alone or with "is": "Mrs Lopez", "my name is Ana".
	introductions = strings.Fields("mr mrs ms miss sr sra srta dona name named nombre llamo llama soy")
	// victimTopics are the troubles that a person has and a place does not.
	victimTopics = strings.Fields("trapped drown dying vital hurt breath wake")
)

// namesPerson reports whether a run with no facility in it, and no word of place before it, is somebody's name.
// That of a missing person is kept, since it is all that the reports of them share.
func (r *reading) namesPerson(c candidate) bool {
	before := r.before(c.from)
	if c.to > r.inBox || r.tokens[c.from].tag || before.class == link || cueOf(before.own.text) == cuePlace || r.tellsOfMissing() {
		return false
	}
	return r.isIntroduced(c) || r.isVictim(c)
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
	for cueOf(r.after(last).own.text)&(cueVerb|cuePast|cueNot|cueCannot|cueStill) != 0 || r.after(last).own.text == "no" {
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
			return Terms(hashed("@"+r.tokens[i].own.text, false))
		}
		i = max(i, end-1)
	}
	return 0
}
