package feature

import (
	"slices"
	"strings"
)

// Words such as "back", "out" and "gone" only say that a thing has come or left. That is good news if a harm has left or an aid has
// come, and bad news otherwise: the fire is out, but so is the power. The model leans to an all-clear wherever it sees one of them.
// So an all-clear needs both the model and the grammar. journal/a-sure-all-clear.md has the rates of error.

// worth says whether it is good that a thing is there.
type worth uint8

const (
	// unsaid is of a thing that only the earlier report can tell the worth of: "the tree", "she", "it".
	unsaid worth = iota
	harm
	aid
	// anyWater is a harm in a house, and an aid in its taps.
	anyWater
)

// The worth of a word goes by its spelling, or else by its symbol or ~topic in the model's word groups.
var (
	groupWorths = byWord(map[worth]string{
		harm: "trouble smell ~cloud ~sewer ~slope ~weather ~chemical ~river ~hole ~rubble",
		aid:  "supply ~responder ~bridge ~road ~levee ~wall ~perch ~home ~room ~boat ~gadget", anyWater: "~water",
	})
	wordWorths = byWord(map[worth]string{
		harm: "pain pains dolor spark sparks sparking chispas hissing crack cracks",
		aid:  "pump pumps bomba sandbags sprinkler sprinklers hose extinguisher ladder rope air backup heat heater corriente",
	})
)

// motion says whether a thing has come or left.
type motion int8

const come, left motion = 1, -1

var motions = byWord(map[motion]string{
	come: "back returned returns returning arrived moving volvio volvieron regreso regresaron vuelto llego llegaron",
	left: "out off down gone over left stopped finished done acabo acabaron",
})

var (
	// helpingVerbs may stand between a thing and its motion.
	helpingVerbs = strings.Fields("came come comes coming went go goes going started starting keeps kept then se me nos all both on up")
	// With "out" or "off", these verbs end their object. The Spanish ones do so alone.
	cuttingVerbs   = strings.Fields("knock knocks knocked took takes taken wipes wiped blew blown cut cuts shut turned switched put")
	spanishCutting = strings.Fields("quito quitaron corto cortaron tumbo tumbaron")
	// leadingOn words make a way of "out" or "down": "down the hall".
	leadingOn    = strings.Fields("the our my a to into onto through toward towards back")
	// taming words follow a harm that is back where it belongs.
	taming       = strings.Fields("control its su where under")
	prepositions = strings.Fields("from of by in at on near for after since during de del en por tras")
)

// tiding is what a text says of one thing.
type tiding struct {
	// subject is the thing's token, or -1. at is that of its motion.
	subject, at int
	motion      motion
}

// verdict is what the grammar makes of a text that the model takes for an all-clear.
type verdict uint8

const (
	mayBeOver verdict = iota
	inDoubt
	goesOn
	// floods is goesOn, of water that the model takes for a tap's.
	floods
)

// secondOpinion returns the worst of a text's last words on each thing.
func (r *reading) secondOpinion(inText int) (worst verdict) {
	isHearsay := func(t token) bool { return t.asks || t.own.topic == "hearsay" || t.own.symbol == "that" }
	if inText > longestClause || slices.ContainsFunc(r.tokens[:inText], isHearsay) {
		return mayBeOver
	}
	if r.fleesAHazard(inText) {
		return goesOn
	}
	tidings := r.tidings(inText)
	for n, t := range tidings {
		isSame := func(later tiding) bool { return later.subject >= 0 && r.isSameThing(later.subject, t.subject) }
		if t.subject < 0 || slices.ContainsFunc(tidings[n+1:], isSame) {
			continue
		}
		said := r.weigh(t, inText)
		if said != mayBeOver && !r.isOutweighed(t, tidings, inText) {
			worst = max(worst, said)
		}
	}
	return worst
}

// isOutweighed reports whether other good news makes a story of some bad. Only a later deed or denial does so for a harm.
func (r *reading) isOutweighed(bad tiding, all []tiding, inText int) bool {
	if r.worthOf(bad.subject) != aid && bad.motion == come {
		return r.anyCue(bad.at+1, inText, cueDeed|cueUntrue|cueNone)
	}
	isOtherGood := func(t tiding) bool {
		return t.subject < 0 || !r.isSameThing(t.subject, bad.subject) && r.weigh(t, inText) == mayBeOver
	}
	const sure = cueFine | cueDeed | cueUntrue | cueOpen | cueNone | cueNot
	return slices.ContainsFunc(all, isOtherGood) || r.anyCue(0, bad.subject, sure) || r.anyCue(bad.at+1, inText, sure|cueHave)
}

func (r *reading) isSameThing(i, j int) bool {
	a, b := r.tokens[i].spelling(), r.tokens[j].spelling()
	return a == b || a.topic != "" && a.topic == b.topic
}

func (r *reading) worthOf(i int) worth {
	w := r.tokens[i].spelling()
	switch known := wordWorths[w.text]; {
	case known != unsaid:
		return known
	case r.isName(i), w.topic == "body":
		return unsaid
	case groupWorths["~"+w.topic] != unsaid:
		return groupWorths["~"+w.topic]
	}
	return groupWorths[w.symbol]
}

// weigh says what one tiding comes to by itself.
func (r *reading) weigh(t tiding, inText int) verdict {
	word, next := r.tokens[t.at].own.text, r.after(t.at).own.text
	end := r.clauseEnd(t.at, inText)
	switch r.worthOf(t.subject) {
	case harm:
		isTamed := r.anyCue(t.at+1, end, cueFine|cueDeed) || r.anyWord(t.at+1, end, taming) && next != "of"
		isAWay := slices.Contains([]string{"out", "down", "over"}, word) && t.subject < t.at &&
			(slices.Contains(leadingOn, next) || r.anyWord(t.at+1, end, []string{"control"}) || r.anyCue(t.at+1, end, cueHeight) && next != "of")
		switch {
		case isTamed:
		case t.motion == come:
			return goesOn
		case isAWay, word == "over" && r.before(t.at).own.text == "all":
			return inDoubt
		}
	case aid:
		if t.motion == left && (t.subject > t.at || r.endsItsClause(t.at, inText) || r.after(t.at).own.cue == cuePlace) {
			return r.lackOf(t, inText)
		}
	case anyWater:
		isHigh := next == "up" && r.after(t.at+1).own.cue != cueAnd || r.anyCue(t.at+1, end, cueHeight|cueWorse) ||
			r.anyWord(t.at+1, end, []string{"inside", "adentro", "arriba"}) || next == "over" && r.anyWord(t.at+1, end, determiners) || next == "in" && r.anyWord(t.at+1, end, dwellings)
		switch {
		case t.motion == come && isHigh && !r.anyCue(t.at+1, end, cueFine|cueOpen):
			return floods
		case t.motion == left && (t.subject > t.at && word != "fue" || r.endsItsClause(t.at, inText) && (word == "off" || word == "finished")):
			return r.lackOf(t, inText)
		}
	}
	return mayBeOver
}

// lackOf says what the loss of an aid comes to. That the crew or the ladder is gone ends nothing, but is no report either.
func (r *reading) lackOf(t tiding, inText int) verdict {
	switch w := r.tokens[t.subject].spelling(); {
	case w.symbol == "supply" && w.topic != "rescuer" && w.topic != "ambulance", w.topic == "bridge", w.topic == "levee":
		return goesOn
	case t.subject < t.at && r.clauseEnd(0, inText) == inText:
		return inDoubt
	}
	return mayBeOver
}

// tidings returns each coming and going that a text tells of, in order. In "back off" and the like, the last word counts if nothing follows it.
func (r *reading) tidings(inText int) (all []tiding) {
	last := -1
	for i := 0; i < inText; i++ {
		t := tiding{at: i, motion: r.motionAt(i, inText)}
		if t.motion == 0 {
			continue
		}
		t.subject = r.subjectOf(i, inText, last)
		for r.after(i) != nobody && i+1 < inText && motions[r.after(i).own.text] != 0 {
			if i++; r.endsItsClause(i, inText) && r.tokens[i].own.text != "back" {
				t.at, t.motion = i, motions[r.tokens[i].own.text]
			}
		}
		if r.isNegated(t) {
			t.motion = -t.motion
		}
		if t.subject >= 0 {
			last = t.subject
		}
		all = append(all, t)
	}
	return all
}

// motionAt returns that of token i, or zero. A crew shuts things off to end a danger, so "shut off" counts only for the sender's own.
func (r *reading) motionAt(i, inText int) motion {
	text, before := r.tokens[i].own.text, r.before(i).own.text
	from, to := r.clauseStart(i), r.clauseEnd(i, inText)
	isOwn := func() bool { return r.anyWord(from, to, possessives) || r.anyWord(from, i, []string{"nos", "me"}) }
	switch {
	case r.isName(i), slices.Contains(determiners, before):
		return 0
	case slices.Contains(spanishCutting, text) && isOwn(), text == "fue" && before == "se":
		return left
	case text == "off" && r.anyWord(from, i, cuttingVerbs) && !isOwn(), text == "out" && before == "turned":
		return 0
	case text == "on" && (r.before(i).own.cue == cueVerb || before == "came") && r.endsItsClause(i, inText):
		return come
	}
	return motions[text]
}

func (r *reading) endsItsClause(i, inText int) bool {
	next := r.after(i)
	return i+1 == inText || next == nobody || next.own.cue&(cueNow|cueBut|cueAnd) != 0 || r.isAdverb(i+1)
}

func (r *reading) isNegated(t tiding) bool {
	for i := t.at - 1; i >= 0 && r.after(i) != nobody && r.standsBetween(i); i-- {
		if r.tokens[i].own.cue&(cueNot|cueNone|cueCannot) != 0 {
			return true
		}
	}
	return false
}

// standsBetween reports whether token i may stand between a thing and its motion.
func (r *reading) standsBetween(i int) bool {
	w := r.tokens[i].own
	const verbs = cueVerb | cuePast | cueHave | cueNow | cueStill | cueNot | cueNone | cueCannot
	return r.tokens[i].pronoun() == 0 && (w.cue&verbs != 0 || r.isAdverb(i) || slices.Contains(helpingVerbs, w.text) || slices.Contains(cuttingVerbs, w.text))
}

func (r *reading) isAdverb(i int) bool {
	w := r.tokens[i].own
	return w.symbol == "skip" && !slices.Contains(determiners, w.text) || w.text == "too" || w.text == "otra"
}

// subjectOf returns the token of the thing whose motion is token i, or -1. "It", or no word at all, stands for the last thing.
func (r *reading) subjectOf(i, inText, last int) int {
	from, head := r.clauseStart(i), i-1
	for head >= from && r.standsBetween(head) {
		head--
	}
	opens := head < from || r.tokens[head].own.cue&(cueAnd|cueBut) != 0
	comesFirst := opens && r.tokens[i].own.text != "back" || slices.Contains(cuttingVerbs, r.before(i).own.text) || slices.Contains(spanishCutting, r.tokens[i].own.text)
	if object := r.nounAfter(i, inText); object >= 0 && comesFirst {
		return object
	}
	if opens || r.tokens[head].own.symbol == "it" {
		return last
	}
	for { // "the smoke from the kitchen"
		start := r.phraseStart(head, from)
		if start-2 < from || !slices.Contains(prepositions, r.tokens[start-1].own.text) || r.tokens[start-2].own.cue&^cueBad&^cueHeight != 0 {
			return head
		}
		if r.worthOf(start-2) == anyWater && r.worthOf(head) == harm { // "the water from the flood"
			return head
		}
		head = start - 2
	}
}

// nounAfter returns the last word of the thing that follows token i, if its worth is known, and else -1.
func (r *reading) nounAfter(i, inText int) int {
	found := -1
	for ; i+1 < inText && r.after(i) != nobody; i++ {
		if r.worthOf(i+1) != unsaid {
			found = i + 1
		} else if found >= 0 || !slices.Contains(determiners, r.tokens[i+1].own.text) {
			break
		}
	}
	return found
}

// phraseStart returns the first token of a thing's own words, as in "the lumber yard" and "12 Elm Street".
func (r *reading) phraseStart(head, from int) int {
	const mostWords = 4
	for start := head; start > from && head-start < mostWords; start-- {
		switch before := r.tokens[start-1].own; {
		case slices.Contains(determiners, before.text):
			return start - 1
		case slices.Contains(prepositions, before.text):
			return start
		case before.cue&^cueBad&^cueHeight != 0 && before.class != number:
			return head
		}
	}
	return head
}

// fleesAHazard finds "fire! they are running out": the hazard's clause has no news, and those who are out are people.
func (r *reading) fleesAHazard(inText int) bool {
	first := r.clauseEnd(0, inText)
	if first == inText || !r.anyHazard(0, first) || r.anyCue(0, first, goodNews) || first > longestCry {
		return false
	}
	const otherNews = cueFine | cueDeed | cueUntrue | cueNot | cueNone | cueBut | cuePast
	if last := r.clauseEnd(first, inText); last != inText || r.anyHazard(first, last) || r.anyCue(0, inText, otherNews) {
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

// hazardTopics are the model's word groups for troubles that people flee.
var hazardTopics = strings.Fields("fire smoke flood leak violent theft outage")

func isPeople(t token) bool {
	symbol, _ := t.own.group()
	return t.pronoun()|t.own.person != 0 || symbol == "everyone"
}

func (r *reading) anyHazard(from, to int) bool {
	return slices.ContainsFunc(r.tokens[from:to], func(t token) bool { return !t.listed && slices.Contains(hazardTopics, t.own.topic) })
}
