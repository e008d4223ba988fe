package feature

import (
	"slices"
	"strings"
)

// An unknown word may be what the news is about, and so leaves a vote standing. That is not so of one that
// only says who did the deed, or with what: "the rangers put it out with a hose".

//nolint:misspell // Spanish
var (
	// giving are the verbs of cueBack that have a giver.
	giving = strings.Fields("brought delivered gave dropped donated lent loaned handed")
	// means begin the words that say how or when a deed was done.
	means = strings.Fields("with w using thru through since after as per con gracias thanks desde hace")
	// someOf stand for a supply that was asked for: "they brought some".
	someOf = strings.Fields("some one")
)

// markDoers adds cueDoer to the words of a statement that only say who did its deed, how, or when.
func (r *reading) markDoers(from, to int, cues []cue) {
	const deeds = cueMended | cueQuelled | cueWorking | cueSaved | cueFound | cueTreated | cueTaken | cueOut | cueDown | cueBack | cueHave
	for at := from; at < to; at++ {
		passive := r.tokens[at].own.text == "got" && at+1 < to && cues[at+1]&goodNews != 0
		if cues[at]&(cueVerb|cuePast|cueNot|cueNone) != 0 || slices.Contains(contractions, r.tokens[at].own.text) || passive {
			break
		}
		if cues[at]&(cueMended|cueQuelled|cueSaved) != 0 && at > from && slices.Contains(clitics, r.before(at).own.text) {
			r.markHarmless(from, at-1, cues) // "los vecinos lo quitaron"
			break
		}
		if (cues[at]&deeds != 0 || r.tokens[at].own.text == "put") && r.hasObject(from, at, to, cues) {
			if !r.markHarmless(from, at, cues) && r.isObject(at+1) && slices.ContainsFunc(r.tokens[from:at], isElement) {
				cues[at] = cueWorse // "the water pulled us out"
			}
			break
		}
	}
	if to-from > 3 && cues[from] == 0 && cues[from+1] == cueAnd && r.tokens[from+2].as.sense.supplies != 0 {
		r.markHarmless(from, from+1, cues) // "heat and lights are back" says no less than "lights are back"
	}
	news := slices.IndexFunc(cues[from:to], func(c cue) bool { return c&goodNews&^cueHave != 0 })
	for at := from + news + 1; news >= 0 && at < to; at++ {
		text := r.tokens[at].own.text
		object := r.before(from + news).own.text
		follows := at == from+news+1 && (slices.Contains(clitics, object) || object == "nos" && strings.HasPrefix(r.tokens[at-1].own.text, "rescat") && text != "al") && slices.Contains(determiners, text) // "lo quitó la ciudad"
		agent := text == "by" && cues[from+news]&(cueSaved|cueFound|cueTreated|cueOut) != 0
		if follows || agent || slices.Contains(means, text) && !r.anyOwn(at, to) {
			r.markHarmless(at, to, cues)
			return
		}
	}
}

// hasObject reports whether the verb at token i, in the statement from..to, is done to something that may be the sender's trouble.
func (r *reading) hasObject(from, i, to int, cues []cue) bool {
	if i+1 == to {
		return false
	}
	verb, next := r.tokens[i].own.text, &r.tokens[i+1]
	if i+3 < to && (next.own.text == "care" || next.own.text == "and" && r.tokens[i+2].own.text == "got") {
		next = &r.tokens[i+3] // "took care of it", "came and got us"
	}
	person, it := slices.Contains(objectPronouns, next.own.text), next.own.text == "it"
	switch c := cues[i]; {
	case slices.Contains(giving, verb):
		return !slices.Contains([]string{"them", "their"}, next.own.text)
	case c&cueHave != 0: // "my sister got it back" is of her own
		tells := slices.ContainsFunc(cues[i+1:to], func(c cue) bool { return c&goodNews != 0 })
		return (verb == "got" || verb == "has" || verb == "have") && tells && (person && next.own.text != "her" || it && !r.anyPerson(from, i))
	case c&(cueFound|cueTaken|cueSaved|cueTreated) != 0:
		return person
	case c&(cueBack|cueOpen) != 0 && verb != "opened", c&(cueOut|cueDown) != 0 && c&(cueIt|cueDry) == 0:
		return false
	}
	return it || person || slices.Contains([]string{"the", "our", "my", "both", "all"}, next.own.text)
}

// markHarmless marks the tokens from..to, unless one may be a trouble: "the wind took him", "with the water rising".
func (r *reading) markHarmless(from, to int, cues []cue) bool {
	for i := from; i < to; i++ {
		_, topic := r.tokens[i].own.group()
		tells := cues[i]&(cueBad|cueWorse|cueWant|cueStill|cueNot|cueNone|cueCannot|cueVerb) != 0 || r.tokens[i].as.sense.supplies != 0 && cues[i] != cueCrew
		if tells && !r.namesFirm(i) || topic == "river" || topic == "rescuer" || topic == "weather" && !r.anyCue(0, i, cueQuelled) {
			return false
		}
	}
	for i := from; i < to; i++ {
		if r.tokens[i].pronoun() == 0 {
			if r.tokens[i].own.text == "some" {
				cues[i] = 0
			}
			cues[i] = cues[i]&(cueCrew|cueHedge|cueNow|cueIt|goodNews&^(cueBack|cueHave)) | cueDoer
		}
	}
	return true
}

func isElement(t token) bool {
	_, topic := t.own.group()
	return topic == "water" || topic == "flood" || topic == "river" || topic == "weather"
}

// namesFirm is true of the "gas" of "gas company".
func (r *reading) namesFirm(i int) bool {
	next := r.after(i).own.text
	return next == "company" || next == "co" || cueOf(next) == cueCrew
}

// isContent is true of "we're good" after a delivery that does not say what it was of.
func (r *reading) isContent(s, delivery *statement) bool {
	gave := r.anyWord(delivery.from, delivery.to, giving) && delivery.has(cueDoer) && delivery.kinds() == 0 && !delivery.has(cueNot|cueNone|cueHedge|cueBad)
	return gave && s.subject&sender != 0 && s.cues&^(cueIdle|cueVerb|cueNow|cueAll) == cueFine && !s.specific() && r.anyWord(s.from, s.to, []string{"good"})
}

// isSupplied reports whether a statement says that what was asked for came, without naming it: "a neighbour gave us some", "ya lo conseguimos".
func (r *reading) isSupplied(from, to int, cues []cue) bool {
	verb := slices.IndexFunc(r.tokens[from:to], func(t token) bool {
		return slices.Contains(giving, t.own.text) || slices.Contains(obtaining, t.own.text)
	}) + from
	if verb < from || r.tokens[to-1].asks {
		return false
	}
	own := !slices.Contains(giving, r.tokens[verb].own.text)
	if !own && (r.anyOwn(from, verb) || r.after(verb).own.text == "them" && verb+2 < to) || r.anyWord(from, to, []string{"too"}) {
		return false // "we gave them everything"
	}
	what := false
	for i := from; i < to; i++ {
		t, c := &r.tokens[i], cues[i]
		switch text := t.own.text; {
		case i == verb:
		case i < verb && slices.Contains(clitics, text), i > verb && slices.Contains(whatWasAsked, text):
			what = what || text != "them" || r.tokens[verb].own.text != "found"
		case i > verb && what && slices.Contains([]string{"from", "at", "we", "i", "en"}, text):
			return !slices.ContainsFunc(cues[i:to], func(c cue) bool { return c&(cueNot|cueNone|cueCannot|cueStill|cueBad|cueWorse|cueHedge) != 0 })
		case i > verb && text == "it" && r.anyCue(i, to, cueNow):
			what = true // "I have it now"
		case i > verb && (text == "us" || text == "me" || text == "off"):
		case i < verb && own && t.pronoun()&sender == 0 && c&(cueNow|cueHave) == 0 && text != "just" && text != "finally":
			return false // "someone got some"
		case i > verb && c&(cueNow|cueDoer) == 0 && text != "finally" && text != "over" && text != "by", c&^(cueDoer|cueIdle|cueNow|cueCrew|cueHave|cueAnd) != 0 && i < verb:
			return false
		}
	}
	return what
}

//nolint:misspell // Spanish
var (
	obtaining    = strings.Fields("got found received bought borrowed have tengo consegui conseguimos recibi recibimos compre compramos trajeron trajo dieron entregaron tenemos")
	whatWasAsked = strings.Fields("some one them both everything enough plenty todo suficiente")
)
