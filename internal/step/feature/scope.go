package feature

import (
	"slices"
	"strings"

	trained "crest/internal/step/sense"
)

// Good news ends a trouble only if it is asserted, and is of all whom the trouble was about.
// This file reads the grammar that tells so.

//nolint:misspell // Spanish
var (
	// unasserting words make what follows them a time to come, a wish or a task.
	unasserting = strings.Fields("when whenever once till til after before unless soon wait waiting awaiting sure being getting putting " +
		"cuando cuanto apenas antes despues esperando espero esperamos ojala")
	// infinitives follow "to" in a purpose, and achieved are the words before it that say it was done.
	infinitives = strings.Fields("be get put come have make")
	achieved    = strings.Fields("managed able")
	// moments make a time to come, "the minute it is out", and spans one that has passed, "back for a minute".
	spans   = strings.Fields("second seconds sec minute minutes min mins moment while hour hours")
	moments = strings.Fields("second minute moment while sec rato ratito minuto")
	// quantifiers and numbers pick some of a group.
	quantifiers = strings.Fields("most many few first second another part mayoria algunos algunas alguno alguna muchos pocos primero primera primeros parte")
	determiners = strings.Fields("the a an my our your his her their el la los las un una mi mis nuestro nuestra nuestros su sus al")
	// prepositions make a pronoun something else than who was saved: "safe with us".
	prepositions = strings.Fields("with without con sin to from beside above below across opposite like than")
	restricting  = strings.Fields("who quienes")
	possessing   = strings.Fields("has have tiene tienen")
	upwards      = strings.Fields("to onto on in into a al en hacia hasta sobre")
)

// scope is how far the good news of a statement goes.
type scope struct {
	// unasserted is true of "text me when it is out".
	unasserted bool
	// partial is true if it is of some people only: "two were rescued", "those on the first floor".
	partial bool
	// ofThing is true if what is said to be safe is no person: "we have the dog safe".
	ofThing bool
	// ofAnother is true if something unknown has what was lacking: "downtown has power". ofWeather is true of "the storm is over".
	ofAnother, ofWeather bool
	// bare is true if no word of any meaning comes before the news: "rescued!"
	bare bool
	// perched is true if its people have only climbed higher: "we got out onto the roof".
	perched bool
}

// scopeOf reads the statement from..to.
func (r *reading) scopeOf(from, to int, cues []cue) (s scope) {
	news := slices.IndexFunc(cues[from:to], func(c cue) bool { return c&goodNews&^cueHave != 0 })
	if news < 0 {
		news = slices.IndexFunc(cues[from:to], func(c cue) bool { return c&cueHave != 0 })
	}
	if news < 0 {
		return s
	}
	s.bare = !slices.Contains(cues[from:from+news], 0)
	news += from
	all := slices.ContainsFunc(cues[from:to], func(c cue) bool { return c&cueAll != 0 })
	newsFrom := func(i int) bool { return slices.ContainsFunc(cues[i:to], func(c cue) bool { return c&goodNews != 0 }) }
	thirdParty, located, saved := false, false, false
	for i := from; i < to; i++ {
		t, before := &r.tokens[i], r.before(i).own.text
		text := t.own.text
		_, topic := trained.Group(text)
		if i > news && cues[news]&(cueSaved|cueSafe|cueOut) != 0 && r.person(i) != 0 && i+1 < to && (looksPast(r.tokens[i+1]) && cues[i+1]&goodNews == 0 || r.after(i).own.text == "se") {
			s.partial = true // "we are safe and dad stayed"
		}
		if r.isName(i) || cues[i]&cueDoer != 0 {
			continue
		}
		located = cues[i] == cuePlace || located && i != news && cues[i]&(cueVerb|cuePast) == 0
		switch {
		case slices.Contains(unasserting, text) && !r.opensSpan(i) && (i < news || text != "after" && newsFrom(i)),
			slices.Contains(moments, text) && (before == "the" && newsFrom(i) || before == "un"),
			slices.Contains(spans, text) && (before == "for" || r.before(max(i-1, 0)).own.text == "for") && !r.anyWord(from, news, []string{"been"}),
			before == "to" && slices.Contains(infinitives, text) && newsFrom(i) && !slices.Contains(achieved, r.before(i-1).own.text):
			s.unasserted = true
		case i < news && topic == "weather" && !located:
			s.ofWeather = true
		case !located && !all && r.picksSome(i, cues), i < news && slices.Contains(restricting, text) && !r.anyOwn(i, to), text == "ones":
			s.partial = true
		case i < news && thirdParty && (located || slices.Contains(prepositions, text)) && !r.leadsToName(i, to):
			s.partial = true
		case i > news && (topic == "perch" || topic == "tree") && slices.Contains(upwards, r.governor(i, from)):
			s.perched = true
		case r.person(i) != 0, cues[i]&cueAll != 0 && cues[i]&cueIt == 0 && !r.anyOwn(from, to):
			thirdParty, saved = true, saved || i > news
		case r.isObject(i):
			saved = true
		case i < news && !located && cues[i]&^(cueHeight|cuePart) == 0 && slices.Contains(determiners, before) && !slices.Contains(prepositions, r.governor(i, from)):
			s.ofThing = true
		}
	}
	s.ofThing = s.ofThing && !saved
	has := slices.IndexFunc(r.tokens[from:to], func(t token) bool { return slices.Contains(possessing, t.own.text) }) + from
	if has > from {
		owner, owned := &r.tokens[has-1], r.after(has).as.sense.supplies
		s.ofAnother = cues[has-1] == 0 && !r.isName(has-1) && owned != 0 && owner.as.sense.kinds()&owned == 0
	}
	return s
}

// opensSpan reports whether token i is the "after" of a length of time: "after four days".
func (r *reading) opensSpan(i int) bool {
	if r.tokens[i].own.text != "after" && r.tokens[i].own.text != "despues" {
		return false
	}
	next := r.after(i)
	if next.own.text == "de" {
		next = r.after(i + 1)
	}
	symbol, _ := next.own.group()
	return symbol == "number" || next.own.text == "a" || next.own.text == "una"
}

// picksSome reports whether token i counts people out of more: "two were", "most of us", but not "the five" or "two hours ago".
func (r *reading) picksSome(i int, cues []cue) bool {
	text, before, after := r.tokens[i].own.text, r.before(i).own.text, r.after(i)
	switch symbol, _ := trained.Group(text); {
	case slices.Contains([]string{"us", "them", "nosotros", "ellos"}, text):
		return (before == "of" || before == "de") && !r.anyWord(max(i-3, 0), i, []string{"the"})
	case text == "una":
		return after == nobody
	case slices.Contains(quantifiers, text):
	case symbol != "number" || slices.Contains(articles, before) || cues[i]&cueCrew != 0:
		return false
	}
	measure := after != nobody && i+1 < len(cues) && cues[i+1] == 0 && r.person(i+1) == 0 && after.class != link && after.own.text != "con"
	return !measure
}

// governor returns the nearest word before token i, in its statement, that says where or with what.
func (r *reading) governor(i, from int) string {
	const reach = 3
	for at := i - 1; at >= max(from, i-reach); at-- {
		text := r.tokens[at].own.text
		symbol, _ := trained.Group(text)
		if symbol == "of" || text == "off" || slices.Contains(prepositions, text) || slices.Contains(upwards, text) {
			return text
		}
	}
	return ""
}

// leadsToName reports whether a name comes within a few words of token i.
func (r *reading) leadsToName(i, to int) bool {
	const reach = 3
	for at := max(i-1, 0); at < min(i+reach, to); at++ {
		if r.isName(at) {
			return true
		}
	}
	return false
}

// isObject reports whether token i is a pronoun that a verb acts on, and no preposition governs.
func (r *reading) isObject(i int) bool {
	return slices.Contains(objectPronouns, r.tokens[i].own.text) && !r.governed(i)
}

func (r *reading) governed(i int) bool {
	before := r.before(i).own.text
	return r.tokens[i].own.text != "nos" && (slices.Contains(prepositions, before) || cueOf(before) == cuePlace)
}

// anyOwn reports whether the sender is among the pronouns from..to.
func (r *reading) anyOwn(from, to int) bool {
	return slices.ContainsFunc(r.lastWords(from, to), func(t token) bool { return t.pronoun()&sender != 0 })
}
