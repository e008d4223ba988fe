package feature

import (
	"slices"
	"strings"
)

// bearing is what the words of its own clause say of a listed place.
type bearing uint8

const (
	unmarked bearing = iota
	// whereabouts is where somebody or the trouble is: "we are at X".
	whereabouts
	// passed is named on the way to something else: "too deep to swim to X".
	passed
	// errand is where somebody must go, or whence something must come: "an ambulance to X".
	errand
	// spared may not be the scene: "X is ok", "we left X".
	spared
	// disowned is not the scene: "we are not at X".
	disowned
)

//nolint:misspell // Spanish
var (
	// ways lead to a place or from it, and nearWays are the words before one that make it say where: "next to".
	ways     = strings.Fields("to toward towards into for from reach a al para pa hacia hasta desde")
	nearWays = strings.Fields("next close adjacent across up junto frente cerca pegado")
	// journeys are of somebody who goes, and summons of help that is to come.
	journeys = strings.Fields("ambulance ride transport transfer go going get take taken taking reach drive driving walk walking head heading headed way evacuate " +
		"ambulancia ir vamos llevar llevarlo llevarla llevarnos llegar trasladar traslado camino rumbo")
	summons = strings.Fields("come coming dispatch vengan venga")
	havens  = strings.Fields("shelter albergue refugio hospital er shore")

	// within put something at a place, and not beside it. residing say that a place is somebody's home.
	within   = strings.Fields("at in en on inside")
	residing = strings.Fields("live lives living address vivo vivimos direccion domicilio")

	articles      = strings.Fields("the el la los las")
	tying         = strings.Fields("a an un una out up right reported coming needed")
	subordinators = strings.Fields("who which that since because like than before after where que porque como donde")
)

// putSceneFirst orders the listed places of a report of trouble by what its clauses say of them. told is the token
// that tells of the trouble. A place yields only to another that the text offers, unless it is disowned outright.
func (r *reading) putSceneFirst(told, inText int) {
	if len(r.hits) == 0 || told >= inText {
		return
	}
	clauses, bearings := r.clauses(inText), map[hit]bearing{}
	for _, h := range r.hits {
		if h.to <= inText {
			bearings[h] = r.bearingOf(h, clauses[h.from])
		}
	}
	own := func(h hit) bool { return h.to <= inText && clauses[h.from] == clauses[told] }
	tied := func(h hit) bool {
		return own(h) && bearings[h] <= whereabouts && r.tiedToTrouble(h, clauses[told], told)
	}
	offered := func(h hit) bool {
		return h.to > inText || bearings[h] == whereabouts && !own(h) || bearings[h] == unmarked && r.standsFree(h) || tied(h)
	}
	elsewhere := slices.ContainsFunc(r.hits, offered) || r.namesUnlisted(clauses[told], inText)
	stays := slices.DeleteFunc(slices.Clone(r.hits), func(h hit) bool { return bearings[h] != whereabouts })
	stays = stays[:min(len(stays), MaxPhrases)]
	housed := slices.ContainsFunc(r.addresses, func(a address) bool { return a.from >= r.inBox || a.to <= inText && clauses[a.from] == clauses[told] })
	r.hits = slices.DeleteFunc(r.hits, func(h hit) bool {
		if housed && h.to <= inText && !own(h) && !r.saysWhereHouseIs(h, clauses[h.from]) {
			return true
		}
		switch bearings[h] {
		case errand:
			return slices.ContainsFunc(stays, func(stay hit) bool { return r.rivals(stay, h) })
		case spared:
			return elsewhere && !own(h)
		}
		return bearings[h] == disowned && (elsewhere || !own(h))
	})
	i := slices.IndexFunc(r.hits, tied)
	if i <= 0 || r.hits[0].to > inText {
		return
	}
	scene, first := r.hits[i], r.hits[0]
	// "We need water at X. Y is flooded", and "We are at X. He was hurt at Y".
	troubled := !own(first) && r.anyCue(clauses[first.from], first.from, cueBad|cueWant)
	earlier := bearings[first] == whereabouts && r.anyCue(clauses[told], scene.from, cuePast) && r.anyPerson(clauses[told], scene.from)
	if !troubled && !earlier && r.rivals(scene, first) && r.gazetteer.extent(scene.place) < max(unknownExtentM, r.gazetteer.extent(first.place)+1) {
		r.hits = slices.Insert(slices.Delete(r.hits, i, i+1), 0, scene)
	}
}

// saysWhereHouseIs reports whether a place in another clause than the trouble's address may be that of the address:
// its town, its street, or a landmark beside it. The shelter that the sender writes from is none.
func (r *reading) saysWhereHouseIs(h hit, clause int) bool {
	lead := r.leadOf(h, clause)
	if lead < clause || r.inAddress(h) || r.gazetteer.extent(h.place) > compactM {
		return true
	}
	word := r.tokens[lead].own
	beside := word.sense.roles&near != 0 && !slices.Contains(ways, word.text) || slices.Contains(nearWays, r.before(lead).own.text) || word.text == "of" || word.text == "de"
	return beside && (!slices.Contains(within, word.text) || !r.anyPerson(clause, lead))
}

// bestAddresses returns the first few addresses, with that of the trouble's clause before the others.
// One that was left or is denied yields to any other.
func (r *reading) bestAddresses(told, inText int) []address {
	if len(r.addresses) == 0 || told >= inText {
		return r.addresses[:min(len(r.addresses), maxListed)]
	}
	var own, rest, denied []address
	clauses := r.clauses(inText)
	for _, a := range r.addresses {
		switch {
		case a.to > inText:
			rest = append(rest, a)
		case r.yieldsToBox(a, told, clauses):
		case r.bearingOf(hit{from: a.from, to: a.to}, clauses[a.from]) >= spared:
			denied = append(denied, a)
		case clauses[a.from] == clauses[told]:
			own = append(own, a)
		default:
			rest = append(rest, a)
		}
	}
	if own = append(own, rest...); len(own) == 0 {
		own = denied
	}
	return own[:min(len(own), maxListed)]
}

// yieldsToBox reports whether an address in the text is not the scene, since the place box says where that is. Only one that the
// trouble is plainly at stands beside a house in the box. Beside another spot, one falls if it is only where the sender lives or is from.
func (r *reading) yieldsToBox(a address, told int, clauses []int) bool {
	h, clause := hit{from: a.from, to: a.to}, clauses[a.from]
	lead := r.leadOf(h, clause)
	// A text that has no word for its trouble is told of at its start.
	troubled := told > 0 || r.tokens[0].as.sense.kinds() != 0 || r.anyCue(0, 1, cueBad)
	tied := troubled && clause == clauses[told] && (a.from > told || lead < clause) && r.tiedToTrouble(h, clause, told)
	boxed := func(b address) bool { return b.from >= r.inBox }
	if slices.ContainsFunc(r.addresses, func(b address) bool { return boxed(b) && b.house >= 0 }) {
		return !tied || lead >= clause && !slices.Contains(within, r.tokens[lead].own.text)
	}
	spot := slices.ContainsFunc(r.addresses, boxed) || slices.ContainsFunc(r.tokens[r.inBox:], func(t token) bool { return t.class == facility }) ||
		slices.ContainsFunc(r.hits, func(h hit) bool { return h.from >= r.inBox && r.gazetteer.extent(h.place) <= compactM })
	isFrom := lead >= clause && slices.Contains([]string{"from", "de", "desde"}, r.tokens[lead].own.text) && clause != clauses[told]
	if tied || !spot || !isFrom && !r.isHome(clause, lead) {
		return false
	}
	return !r.mayBeAtHome(a, clause, len(clauses))
}

// isHome reports whether the address after token lead is given as where its sender lives.
func (r *reading) isHome(clause, lead int) bool {
	from := max(clause, lead-2)
	return lead >= clause && r.anyWord(from, lead+1, residing) && (r.anyOwn(clause, lead+1) || r.anyWord(clause, lead+1, possessives) || r.anyWord(from, lead+1, []string{"vivo", "vivimos"}))
}

// mayBeAtHome reports whether a trouble may be at its sender's own address a: the rest of the text tells of
// the sender or of a home, or the place box only says what that is near.
func (r *reading) mayBeAtHome(a address, clause, inText int) bool {
	start := a.from
	for start > clause && r.tokens[start-1].own.cue != cueAnd {
		start--
	}
	for i := range inText {
		t := &r.tokens[i]
		_, topic := t.own.group()
		own := t.pronoun()&sender != 0 && !r.anyWord(i, min(i+3, inText), witnessing) || topic == "home" || topic == "room" || topic == "perch"
		if (i < start || i >= a.to) && own {
			return true
		}
	}
	first := r.after(r.inBox).own
	return (first.sense.roles&near != 0 || slices.Contains(nearWays, first.text)) && !slices.Contains(within, first.text) && r.anyWord(0, inText, possessives)
}

// tiedToTrouble reports whether a place in the trouble's clause is plainly where that is: "fire at X", "X is on fire".
// It is not in "a nurse from X is hurt", "my wife who works at X fell" and "he is bleeding and X is far".
func (r *reading) tiedToTrouble(h hit, clause, told int) bool {
	lead := r.leadOf(h, clause)
	if lead < clause || lead == clause && r.tokens[lead].own.cue&(cueBut|cueAnd) != 0 {
		return true
	}
	word := r.tokens[lead].own.text
	locative := cueOf(word) == cuePlace || r.tokens[lead].own.sense.roles&near != 0 && !slices.Contains(ways, word)
	switch {
	case r.anyWord(clause, h.from, subordinators):
		return false
	case told >= h.from:
		return locative || cueOf(word) == cueAnd
	case r.anyCue(clause, h.from, cueNeed) && r.anyWord(h.from, h.to, havens):
		return false // "he needs a doctor at X Hospital"
	}
	if !locative && (!slices.Contains(ways, word) || r.anyCue(clause, h.from, cueNeed)) {
		return false
	}
	if word == "from" && r.tokens[told].as.sense.kinds()&r.sorts.spreading == 0 {
		return false // smoke comes from its scene, but the injured have left theirs
	}
	// Only more words for the trouble may stand between it and its place.
	for i := max(told+1, lead-longestClause); i < lead; i++ {
		t := &r.tokens[i]
		c := t.own.cue
		ofTrouble := t.as.sense.kinds() != 0 || c&(cueBad|cueWorse|cueVerb|cueHave|cueStill|cueNow|cuePlace) != 0 || locative && r.person(i) != 0
		if !ofTrouble && t.class != link && !slices.Contains(tying, t.own.text) && !slices.Contains(nearWays, t.own.text) || c == cueAnd {
			return false
		}
	}
	return true
}

// standsFree reports whether a place is a clause by itself.
func (r *reading) standsFree(h hit) bool {
	return r.before(h.from) == nobody && r.after(h.to-1) == nobody
}

// rivals reports whether a is another place than b, and not just the town around it.
func (r *reading) rivals(a, b hit) bool {
	extentM := r.gazetteer.extent(a.place)
	return extentM <= r.gazetteer.extent(b.place) || r.gazetteer.At(a.place).Distance(r.gazetteer.At(b.place)) > coarser*int64(extentM)
}

// namesUnlisted reports whether the report has an address or an unlisted place, or its trouble's clause a home.
func (r *reading) namesUnlisted(clause, inText int) bool {
	r.findCandidates()
	unlisted := func(c candidate) bool {
		return c.place && !slices.ContainsFunc(r.tokens[c.from:c.to], func(t token) bool { return t.listed })
	}
	home := func(t token) bool {
		_, topic := t.own.group()
		return topic == "home" && !t.listed && t.class != facility
	}
	return len(r.addresses) > 0 || slices.ContainsFunc(r.candidates, unlisted) ||
		slices.ContainsFunc(r.tokens[clause:r.clauseEnd(clause, inText)], home)
}

// clauses numbers the clause of each token, by its first token.
func (r *reading) clauses(inText int) []int {
	clauses := make([]int, inText)
	for from, to := 0, 0; from < inText; from = to {
		to = r.clauseEnd(from, inText)
		for i := from; i < to; i++ {
			clauses[i] = from
		}
	}
	return clauses
}

func (r *reading) anyPerson(from, to int) bool {
	for i := max(from, to-longestClause); i < to; i++ {
		if r.tokens[i].pronoun()|r.person(i) != 0 {
			return true
		}
	}
	return false
}

// bearingOf reads the clause of a place, which starts at a token.
func (r *reading) bearingOf(h hit, clause int) bearing {
	lead, word := r.leadOf(h, clause), ""
	if lead >= clause {
		word = r.tokens[lead].own.text
	}
	negated := r.anyCue(clause, h.from, cueNot|cueNone|cueCannot)
	switch {
	case r.disowns(clause, lead):
		return disowned
	case word == "left" && !negated && r.onlyWhoOrWhat(clause, lead) && r.anyOwn(clause, lead), !negated && r.calledFine(h):
		return spared
	case slices.Contains(ways, word):
		return r.bearingOfWay(clause, lead)
	case !negated && cueOf(word) == cuePlace && r.onlyWhoOrWhat(clause, lead):
		return whereabouts
	}
	return unmarked
}

// leadOf returns the token that governs a place, which is before its clause if the place opens that.
func (r *reading) leadOf(h hit, clause int) int {
	lead := h.from - 1
	for lead >= clause && slices.Contains(articles, r.tokens[lead].own.text) {
		lead--
	}
	return lead
}

// callsForHelp reports whether some tokens ask that help come or be sent.
func (r *reading) callsForHelp(from, to int) bool {
	return r.anyWord(from, to, summons) || slices.ContainsFunc(r.lastWords(from, to), func(t token) bool {
		symbol, _ := t.own.group()
		return symbol == "send"
	})
}

// bearingOfWay reads a place that follows one of the ways, at token way.
func (r *reading) bearingOfWay(clause, way int) bearing {
	before, from := r.before(way), slices.Contains([]string{"from", "desde", "for"}, r.tokens[way].own.text)
	switch {
	case slices.Contains(nearWays, before.own.text), r.callsForHelp(clause, way), before.own.class == facility:
		return unmarked
	case r.anyWord(clause, way+1, journeys), from && r.anyCue(clause, way, cueNeed):
		return errand
	case from, before.as.sense.words != 0, before.own.cue&(cueBad|cueWorse) != 0:
		return unmarked // "smoke from X", "it has spread to X"
	}
	return passed
}

// disowns reports whether a clause, up to the word that governs a place, denies that its sender or the trouble is there.
// "Police not at X yet" is of somebody else, and says that X is the scene.
func (r *reading) disowns(clause, lead int) bool {
	not := lead
	for not >= clause && (r.tokens[not].own.cue&(cuePlace|cueVerb) != 0 || r.tokens[not].own.text == "estamos" || r.tokens[not].own.text == "estoy") {
		not--
	}
	if not < clause || r.tokens[not].own.cue != cueNot && r.tokens[not].own.text != "no" {
		return false
	}
	return r.before(not).listed || r.onlyWhoOrWhat(clause, not) && !r.anyCue(clause, not, cueStill)
}

// onlyWhoOrWhat reports whether some tokens have no subject but people who are no responders, or a trouble.
func (r *reading) onlyWhoOrWhat(from, to int) bool {
	return !slices.ContainsFunc(r.lastWords(from, to), func(t token) bool {
		c := t.own.cue
		plain := c&(cueIdle|cueVerb|cueNow|cueStill|cueBut|cueAnd|cueBad|cueHave) != 0
		return !plain && t.pronoun()|t.own.person == 0
	})
}

// calledFine reports whether a place is followed by "is ok" or the like.
func (r *reading) calledFine(h hit) bool {
	after := h.to - 1
	for r.after(after).own.cue&(cueVerb|cueStill) != 0 {
		after++
	}
	return after >= h.to && r.after(after).own.cue&cueFine != 0
}
