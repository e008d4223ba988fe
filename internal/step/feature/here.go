package feature

import (
	"slices"
	"strings"
)

// The words for "here", and the neighbours that change their sense, folded.
var (
	hereWords = strings.Fields("here aqui aca")
	// With one of these "here" is the very spot: "right here", "aquí mismo".
	stressedBefore = strings.Fields("right justo")
	stressedAfter  = strings.Fields("mismo mismito")
	// With one of these it is not the scene: "far from here", "we got here", "here is a photo".
	elsewhereBefore = strings.Fields("from to of de desde hasta hacia para not isnt arent no nobody new got get getting come came coming made arrived " +
		"walked drove moved brought bring send sent click tap safe ok okay fine im am estoy vine vinimos llegue llegamos")
	elsewhereAfter = strings.Fields("is are comes goes we you esta va van tienen")
	thisWords      = strings.Fields("this este esta")
	siteWords      = []string{"shelter", "station", "camp", "site", "center", "building", "gym"}
)

// saysHere says whether the report puts its event where the sender stands: surely by
// "right here" or "at this shelter", and perhaps by a plain "here" and nothing that may be a name.
func (r *reading) saysHere(f *Features) (says certainty) {
	if r.namesPlace(f) {
		return unlikely
	}
	for i := range r.tokens {
		t, before, after := &r.tokens[i], r.before(i), r.after(i)
		switch {
		case t.class == facility && slices.Contains(siteWords, t.as.key):
			if slices.Contains(thisWords, before.own.text) && r.before(i-1).as.sense.roles&near != 0 && !slices.Contains(elsewhereBefore, r.before(i-1).own.text) {
				return surely
			}
		case !slices.Contains(hereWords, t.own.text) || slices.Contains(elsewhereBefore, before.own.text):
		case slices.Contains(stressedBefore, before.own.text), slices.Contains(stressedAfter, after.own.text), i >= r.inBox:
			return surely
		case len(f.Phrases) == 0 && (before != nobody || !slices.Contains(elsewhereAfter, after.own.text)):
			says = perhaps
		}
	}
	return says
}

// tellsOfTheShelter reports whether "the shelter" is on fire or has a leak, and the report names no place.
func (r *reading) tellsOfTheShelter(f *Features) bool {
	for i := range r.tokens {
		if t := &r.tokens[i]; t.class == facility && t.as.key == "shelter" && r.isShelterInPeril(f, i) {
			return !r.namesPlace(f)
		}
	}
	return false
}

// isShelterInPeril reports whether token i is "the shelter", and a fire or a leak is told of it with only words such as "is" or "in" between.
// Its sender is likely to be there. With other words, people go to it, come from it, or hear there of a fire elsewhere.
func (r *reading) isShelterInPeril(f *Features, i int) bool {
	from := r.clauseStart(i)
	lead, perils := r.leadOf(hit{from: i}, from), r.sorts.fire|r.sorts.leaks
	isThere := lead < from || slices.Contains(within, r.tokens[lead].own.text) && !r.anyPerson(from, lead)
	saysMore := func(t token) bool {
		text := t.own.text
		return t.own.cue&(cueVerb|cuePast|cueStill|cueNow|cueHave) == 0 && text != "caught" && !slices.Contains(within, text) && !slices.Contains(determiners, text)
	}
	tellsOfIt := func(m mention) bool {
		first := min(m.to, i+1)
		isFromElsewhere := r.after(m.to-1).own.text == "from"
		return m.words&perils != 0 && r.clauseStart(m.from) == from && !isFromElsewhere && !slices.ContainsFunc(r.tokens[first:max(first, m.from, i)], saysMore)
	}
	return lead == i-2 && isThere && perils.Has(f.Kind) && slices.ContainsFunc(r.mentions, tellsOfIt)
}

var (
	myWords   = strings.Fields("my mi mis our nuestro nuestra nuestros")
	relatives = strings.Fields("parents mother father mom mum dad sister brother son daughter aunt uncle cousin grandmother grandfather grandma grandpa " +
		"grandparents nephew niece friend friends folks relatives padres papas madre padre mama papa hermana hermano hijo hija tia tio tios prima primo " +
		"abuela abuelo abuelos abuelita sobrino sobrina amiga amigo suegra suegro wife husband family esposa esposo familia")
)

// tellsOfRelative reports whether the sender writes for somebody else: "my parents", "mi anciana tía".
func (r *reading) tellsOfRelative() bool {
	for i := range r.tokens[:r.inBox] {
		if r.tokens[i].own.isRelative && (slices.Contains(myWords, r.before(i).own.text) || r.before(i) != nobody && slices.Contains(myWords, r.before(i-1).own.text)) {
			return true
		}
	}
	return false
}
