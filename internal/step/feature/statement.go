package feature

import (
	"cmp"
	"slices"
	"strings"

	trained "crest/internal/step/sense"
)

// statement is a clause of a text that may be an all-clear.
type statement struct {
	// from and to are its tokens.
	from, to int
	cues     cue
	scope
	// about is what the lexicon knows of its subjects, which leaves out the places that only say where.
	about sense
	// named is true if a subject is a name, and strange if it is any other thing that the lexicon does not know.
	named, strange bool
	// turnedBack is true if it has the word "back", which is no good news of an ambulance.
	turnedBack bool
	// onlyFreed is true if somebody was pulled out, which treats no injury.
	onlyFreed bool
	// leak is true if it speaks of one.
	leak bool
	// wasNot is true of "it wasn't gas", unlike "there was no gas".
	wasNot bool
	// backOn is true of those words, which are of no people, and quenched of "put it out".
	backOn, quenched bool
	// negatesVerb is true if its negation is of what a trouble does, and not of the trouble.
	negatesVerb bool
	// only are the kinds that its verb can be of, if those are few: what is shut off is a leak.
	only KindSet
	// halted are the kinds of which its verb is no good news: a road that is shut.
	halted KindSet
	// hospital is true if it speaks of one.
	hospital bool
	// implied is whom its verb is of, if it has no subject.
	implied People
	// closes is true of a set phrase such as "resolved", and supplied of one such as "got some".
	closes, supplied bool
	// medics is true if it speaks of some, and explains if it says what a thing turned out to be: "it was steam".
	medics, explains bool
	// limits is true if it opens with "just" or "only", and belittles of "it was only steam".
	limits, belittles bool
	// hearsay is true if it passes on what somebody says.
	hearsay bool
	// onRoad is true if the place that it gives is a road. The others are true if it speaks of such.
	onRoad, company, home bool
	// placed is true if it says where, and mistakes if it says what was wrong: "wrong street".
	placed, mistakes bool
	// detailed is true if it has a name or a number anywhere.
	detailed bool
	// subject and object are its pronouns, and nouns the people whom it names.
	subject, object, nouns People
	// antecedent is the statement before, if that says what this one is about.
	antecedent *statement
}

func (s *statement) has(cues cue) bool { return s.cues&cues != 0 }

func (s *statement) kinds() KindSet { return s.about.kinds() | s.about.subjects }

// hazards returns the kinds that s names outright, as "fire" does and "water" does not.
func (s *statement) hazards() KindSet { return s.about.words &^ s.about.supplies }

// specific reports whether s says what or whom it is about.
func (s *statement) specific() bool { return s.kinds() != 0 || s.named || s.strange || s.nouns != 0 }

// people returns whom s is about, or zero.
func (s *statement) people() People {
	who := s.subject
	switch {
	case s.partial || s.ofThing || s.backOn && !s.placed:
		return 0
	case s.object != 0:
		who = s.object
	case s.nouns != 0 && s.has(cueTheirs):
		return 0
	case s.nouns != 0:
		who = s.nouns
	case s.implied != 0 && who == 0 && (!s.placed || s.has(cueHaven)) && !s.has(cueAll) && !s.specific() && s.has(cueSafe|cueOut|cueHaven|cueBack):
		who = s.implied
	case s.has(cueAll) && who == 0 && !s.has(cueIt|cueDown|cueQuelled):
		who = everyone
	}
	if who&party != 0 && s.has(cueAll) && s.has(cueSaved|cueOut) {
		return who | somebody | several // "all of us" are the people of "three people trapped"
	}
	if who&somebody != 0 {
		who |= others &^ several
	}
	if who&others != 0 && s.has(cueAll) {
		who |= several
	}
	return who
}

var (
	objectPronouns = []string{"us", "me", "nos", "him", "her", "them"}
	havens         = []string{"shelter", "albergue", "refugio", "hospital", "er", "shore"}
	// ofOthers are Spanish verbs whose subject, if they have none, is a third person.
	ofOthers = map[string]People{"estan": somebody | several, "salieron": somebody | several, "salio": somebody, "esta": somebody, "regreso": somebody, "llego": somebody}
	// quenching are the verbs of "put it out", and leaving the others after which "it out" is good news.
	quenching = strings.Fields("put got has have had stomped beat hosed knocked blew snuffed smothered")
	leaving   = strings.Fields("made get pumped drained sorted")
	// auxiliaries open a question if a pronoun or one of questioned follows.
	auxiliaries = strings.Fields("is are was has did does can could")
	questioned  = strings.Fields("it the this that there everything everyone my you u someone anyone")
	// clitics are pronouns only before a verb.
	clitics = []string{"lo", "la", "los", "las"}
)

// maxStatement is the most words of a statement.
const maxStatement = 64

// statements splits the text at its pauses, at "but", and wherever another statement starts without one.
func (r *reading) statements(cues []cue) (all []statement) {
	inText := len(cues)
	for from, to := 0, 0; from < inText; from = to {
		to = r.clauseEnd(from, min(from+maxStatement, inText))
		for i := from + 1; i < to; i++ {
			if r.opensAnother(from, i, to, cues) || r.joinsTwo(from, i, to, cues) {
				to = i
			}
		}
		r.markDoers(from, to, cues)
		s := r.statement(from, r.tailOf(from, to), cues)
		if r.tellsHowItWas(&s, to) || s.medics && r.anyWord(from, to, earlier) || r.onlySees(&s) {
			s.cues |= cueHedge
		}
		all = append(all, s)
	}
	return all
}

// tellsHowItWas reports whether a statement, in a clause that ends before to, gives a state of an earlier time: "he was fine this morning".
// A deed is in the past too, but lasts.
func (r *reading) tellsHowItWas(s *statement, to int) bool {
	state := s.has(cueFine|cueSafe|cueOpen|cueWorking|cueDry|cueOut|cueHaven) || s.home
	deed := s.has(cueSaved|cueFound|cueTreated|cueQuelled|cueTaken|cueHave|cueRetract|cueOutright|cueUntrue|cueMistaken) || s.has(cueMended) && !s.has(cueOpen) ||
		slices.ContainsFunc(r.tokens[s.from:s.to], looksPast)
	if !r.anyCue(s.from, to, cuePast) || s.has(cueNot|cueNone) {
		return false
	}
	if r.anyWord(s.to, to, []string{"ago"}) && !s.has(cueSaved|cueFound|cueTreated|cueMended|cueQuelled) {
		return true
	}
	return state && !deed && !s.has(cueNow) && (r.anyWord(s.from, to, earlier) || r.anyWord(s.from, s.to, []string{"was", "estaba", "estaban"}) && s.subject|s.nouns != 0)
}

// earlier are the words of a time that has passed.
var earlier = strings.Fields("yesterday earlier morning last before ayer antes anoche")

// onlySees is true of "we can see dry land".
func (r *reading) onlySees(s *statement) bool {
	return s.has(cueSafe) && r.anyWord(s.from, s.to, []string{"see", "vemos", "veo", "near", "toward", "towards"})
}

// isName is true of a word in a name. The lexicon's neutral phrases, such as "power back", are none,
// nor is a lone word whose capital may only open its sentence.
func (r *reading) isName(i int) bool {
	t, after := &r.tokens[i], r.after(i)
	switch {
	case t.listed:
		return true
	case t.shape != title:
		return false
	case t.class == unknown && t.own.cue == 0 && t.own.sense == sense{}:
		return !t.initial || after.shape == title || after.class == facility
	}
	return !t.initial && t.name != unlikely
}

// cues returns the cue of each token.
func (r *reading) cues(inText int) []cue {
	cues := make([]cue, inText)
	for i := range cues {
		t, before, after := &r.tokens[i], r.before(i).own.text, r.after(i).own.text
		switch text := t.spelling().text; {
		case r.isName(i), t.class != telling && r.inSiteName(i):
			if cueOf(text)&goodNews != 0 {
				cues[i] = cueMisleading
			}
		case text == "one" && before == "no", text == "bad" && after == "info", slices.Contains(courtesies, text):
			cues[i] = cueIdle
		case r.doubtsNews(i, inText), text == "working" && after == "on", text == "much" && before == "so" && after == "for", text == "list",
			text == "out" && (strings.HasSuffix(before, "ing") && before != "everything" || after == "back" || after == "front"), text == "afuera" && !r.anyWord(0, i, []string{"ya"}),
			(text == "quiet" || text == "calm") && r.anyPerson(max(i-3, 0), i):
			cues[i] = cueHedge
		case text == "out" && before == "it" && !slices.Contains(quenching, r.before(i-1).own.text) && !slices.Contains(leaving, r.before(i-1).own.text): // "checked it out"
			cues[i] = cueIdle
		case (text == "off" || text == "out" && after == "of") && before == "is" && r.before(i-1).own.text == "water" && after != "" && cueOf(after)&(cueNow|cuePlace) == 0:
			cues[i] = cueDown // "the water is off the road"
		case text == "over" && (after == "its" || slices.Contains(determiners, after)) && cueOf(before)&(cueVerb|cueIt|cueAll|cueNow) != 0:
			cues[i] = cueHeight
		case text == "over" && slices.Contains([]string{"by", "near", "there"}, after), text == "back" && slices.Contains([]string{"turn", "turned", "turning"}, before) && after != "on":
			cues[i] = cueHedge
		case text == "on" && (after == "" || cueOf(after)&cueNow != 0) && r.onlyPower(i):
			cues[i] = cueBack
		case text == "got" && slices.Contains(objectPronouns, after) && r.endsAt(i+2, r.tailOf(i, r.clauseEnd(i, min(i+runOn, inText)))) && r.byRescuer(i),
			text == "took" && slices.Contains(objectPronouns, after) && r.after(i+1).own.text == "to" && r.byRescuer(i):
			cues[i] = cueSaved
		case text == "peligro" && before == "de" && r.before(i-1).own.text == "fuera":
			cues[i] = cueSafe
		case before == "they" && (text == "showed" || (text == "came" || text == "arrived") && after == ""):
			cues[i] = cueCrew // not who was missing
		case text == "up" && before == "showed" && r.before(i-1).own.text != "they":
			cues[i] = cueFound
		case text == "casa" && before == "en" && r.anyWord(max(i-2, 0), i, []string{"esta", "estan"}), text == "with" && r.after(i).pronoun()&sender != 0 && (r.after(i+1).own.cue == cueNow || r.after(i+1) == nobody && r.before(i).pronoun()&somebody != 0):
			cues[i] = cueBack
		case text == "vinieron" && after == "por" && r.after(i+1).pronoun() != 0:
			cues[i] = cueSaved
		case text == "gave" && slices.Contains(objectPronouns, after):
			cues[i] = cueBack
		case text == "free" && (after == "" || after == "now" || after == "and") && (before == "" || r.before(i).pronoun() != 0 || cueOf(before) == cueVerb && r.before(i-1).pronoun() != 0):
			cues[i] = cueSaved
		case text == "fuera" && after == "de" && r.after(i+1).own.text != "peligro": // "fuera de control"
			cues[i] = cueHedge
		case text == "down" && r.isObject(max(i-1, 0)) && r.before(i-1).own.text == "got", text == "outside" && before == "it" && r.before(i-1).own.text == "made":
			cues[i] = cueOut
		case text == "escaped" && r.anyPerson(max(i-1, 0), i):
			cues[i] = cueOut
		case text == "opened" && slices.Contains([]string{"they", "door", "doors", "road", "street"}, before):
			cues[i] = cueMended | cueOpen
		case text == "up" && (before == "back" || after == "again") && r.isService(i):
			cues[i] = cueBack
		case text == "fire" && cueOf(after) == cueCrew:
			cues[i] = cueCrew
		case text == "ourselves" || text == "myself" || text == "self":
			cues[i] = cueIdle
		case text == "moved" && (before == "been" || after == "it" && (r.anyPerson(max(i-1, 0), i) || strings.HasPrefix(before, "some"))), text == "away" && r.anyWord(max(i-2, 0), i, []string{"took", "taken", "hauled"}):
			cues[i] = cueQuelled
		case text == "right" && before == "yeah":
			cues[i] = cueWorse
		case (text == "acabo" || text == "paso") && r.anyWord(max(i-2, 0), i, []string{"ya"}) && r.before(i).own.text != "no" && slices.Contains(articles, after) &&
			(r.after(i+1).as.sense.words&r.sorts.passing != 0 || r.after(i+1).own.text == "peligro"):
			cues[i] = cueGone // "ya se acabó el incendio"
		case text == "now" && before == "for", text == "ahora" && before == "por", text == "out" && after == "of" && r.after(i+1).own.text == "control":
			cues[i] = cueHedge
		case text == "again" && (before == "out" || before == "off" || before == "down" || before == "gone"):
			cues[i] = cueWorse
		case text == "fue" && before == "se":
			cues[i] = cueGone
		case text == "false" && after == "alarm", text == "falsa" && after == "alarma":
			cues[i] = cueOutright
		case text == "clear" && before == "all":
			cues[i] = cueRetract
		case text == "pie" && before == "en":
			cues[i] = cueFine
		case text == "vez" && before == "otra", text == "otra" && after == "vez":
			cues[i] = cueNow
		case text == "scratch" && after != "that", text == "out" && (before == "turns" || before == "turned"), t.contractsWe(),
			text == "alarm" && before == "false", text == "alarma" && before == "falsa":
			cues[i] = cueIdle
		case text == "went" && before == "and":
			cues[i] = cueGone
		case text == "stopped" && strings.HasSuffix(after, "ing") && r.after(i).as.sense.words&r.sorts.passing == 0 && after != "leaking":
			cues[i] = cueHedge // what stops moving or sparking is still there
		case text == "passed" && (cueOf(before)&cueIt != 0 || cueOf(r.before(max(i-1, 0)).own.text)&cueIt != 0):
			cues[i] = cueHedge // what it did is still there
		case text == "paso" && before == "hay", text == "pasar" && before == "puede" && after == "": // not "se puede pasar a pie"
			cues[i] = cueMended
		case text == "up" && before == "turned", text == "heard" && after == "from":
			cues[i] = cueFound
		case text == "up" && before == "made":
			cues[i] = cueUntrue
		case text == "no" && r.before(i).own.text != "" && after == "":
			cues[i] = cueNot // "a nosotros no"
		default:
			cues[i] = cmp.Or(newsWords[t.own.text], t.own.cue, r.deedOf(i), cueOf(text))
		}
	}
	r.readIdioms(cues)
	for i, c := range cues {
		if r.demandsEscape(i, inText) {
			cues[i] = cueWorse
		}
		if c&cueHarmless != 0 && !r.turnsOutToBe(i) {
			cues[i] = r.tokens[i].own.cue
		}
	}
	return cues
}

func (r *reading) statement(from, to int, cues []cue) (s statement) {
	if r.opensAsQuestion(from, to) {
		return statement{from: from, to: to, cues: cueHedge | cueFine}
	}
	if r.asksForDeed(from, to, cues) {
		return statement{from: from, to: to, cues: cueWorse}
	}
	if s.scope = r.scopeOf(from, to, cues); s.unasserted {
		s.cues = cueHedge
	}
	s.from, s.to, s.turnedBack = from, to, r.anyWord(from, to, []string{"back", "bak", "regreso", "volvio", "devolvio"})
	s.turnedBack = s.turnedBack || to-from == 2 && r.tokens[from].own.text == "ya" && r.anyWord(from, to, []string{"llego", "vino"})
	s.onlyFreed = r.anyWord(from, to, []string{"pulled", "picked", "carried", "dug", "lifted", "helped", "cut", "flew", "saco", "sacamos", "sacaron"})
	if closes, supplied := r.isOneOf(closings, from, to), r.isOneOf(supplied, from, to) || r.isSupplied(from, to, cues); (closes || supplied) && !slices.Contains(cues[from:to], cueWorse) {
		s = statement{from: from, to: to, cues: cueMended, closes: closes, supplied: supplied}
		for i := from; i < to && !r.anyWord(from+1, to, []string{"it", "help", "assistance", "ayuda", "nada", "anything"}); i++ {
			s.subject |= r.tokens[i].pronoun()
		}
		return s
	}
	s.medics = r.anyWord(from, to, []string{"medics", "paramedics", "paramedicos", "emts"}) //nolint:misspell // Spanish
	s.explains, s.limits = r.explains(from, to), slices.Contains(limiting, r.tokens[from].own.text) && !r.justDid(from)
	s.belittles = s.explains && r.anyWord(from, min(from+3, to), limiting) && !r.anyWord(from+1, to, subordinators) && !r.anyWord(from, to, earlier)
	s.negatesVerb = r.negatesVerb(from, to, cues)
	s.backOn = r.anyWord(from, to, []string{"back"}) && r.anyWord(from, to, []string{"on"})
	s.wasNot = r.anyWord(from, to, []string{"wasnt"}) || r.anyWord(from, to, []string{"no"}) && r.anyWord(from, to, []string{"era"})
	s.leak = r.anyWord(from, to, []string{"leak", "fuga"})
	s.hospital = r.anyWord(from, to, []string{"hospital", "er"})
	located := false
	for i := from; i < to; i++ {
		t, c := &r.tokens[i], cues[i]
		text := t.spelling().text
		_, topic := trained.Group(text)
		if s.hearsay = s.hearsay || topic == "hearsay"; located && c&cueHedge != 0 && topic != "hearsay" && s.subject|s.nouns|s.object != 0 {
			continue // "at the other shelter"
		}
		if text == "son" && r.person(i) != 0 {
			c = 0
		}
		s.cues |= c
		if slices.Contains(havens, text) {
			s.cues |= cueHaven
		}
		s.turnedBack = s.turnedBack || text == "on" && c == cueBack
		if c&(goodNews&^cueHave) != 0 {
			s.only |= r.onlyEnds(text, c)
		}
		if text == "stopped" || text == "shut" || text == "cerraron" || text == "taparon" {
			s.halted = r.sorts.road | r.sorts.structures
		}
		s.home = s.home || text == "home"
		s.company = s.company || text == "company" || text == "co"
		s.onRoad = s.onRoad || located && topic == "road"
		s.placed = s.placed || c == cuePlace && i+1 < to
		s.mistakes = s.mistakes || text == "wrong" && i+1 < to && cues[i+1]&^cueHeight == 0 && r.tokens[i+1].own.text != "about"
		s.mistakes = s.mistakes || c&cueMistaken != 0 && r.after(i).own.text == "de"
		s.strange = s.strange || (text == "to" || c == 0 && strings.HasSuffix(text, "ar")) && r.before(i).own.cue&cueNeed != 0 && !r.anyWord(i+1, min(i+2, to), []string{"come", "send", "be", "evacuate", "respond", "worry"})
		s.detailed = s.detailed || r.isName(i) || isDigit(text[0])
		located = c == cuePlace || text == "from" && s.has(cueHave|cueBack) || located && c&(goodNews|cueVerb|cuePast|cueNot|cueNone) == 0
		switch {
		case text == "her" && i+1 < to && cues[i+1] == 0:
			s.cues |= cueTheirs
		case t.pronoun() != 0 && r.governed(i) && (slices.Contains(objectPronouns, text) || text == "nosotros"):
		case slices.Contains(objectPronouns, text):
			s.object |= pronouns[text]
		case slices.Contains(clitics, text) && i+1 < to && cues[i+1]&(cueSaved|cueFound|cueTreated|cueTaken) != 0:
			if s.object |= somebody; strings.HasSuffix(text, "s") {
				s.object |= several
			}
		case t.pronoun() != 0:
			s.subject |= t.pronoun()
		case text == "pude" || text == "logre":
			s.subject |= sender
		case c == cueIdle && cueOf(text) != c && r.person(i) == 0: // inside an idiom
		case ofOthers[text] != 0 && (c != cueBack || r.anyWord(i, to, []string{"casa"})):
			s.implied = ofOthers[text]
		case located, c&cueDoer != 0, r.after(i).own.cue == cueCrew && i+1 < to: // "the fire crew"
		case r.isName(i):
			s.named = true
		case r.person(i) != 0:
			s.nouns |= r.person(i)
		case c&^(cueBad|cueSymptom|cueHarm|cueHeight|cuePart) != 0, c == cueHarm, slices.Contains(havens, text) && s.subject|s.nouns|s.object != 0 && !s.has(cueFound):
		case t.as.sense.kinds()|t.as.sense.subjects != 0:
			s.about.add(t.as.sense)
		case c&cueBad != 0:
			s.about.signs |= t.as.sense.signs
		case c == 0 && t.own.class != link && t.own.class != number && t.own.class != stop:
			s.strange = true
		}
	}
	if r.tokens[to-1].asks && s.has(goodNews&^cueHave) {
		s.cues |= cueHedge
	}
	if s.quenched = r.putsItOut(from, to, cues); s.quenched {
		s.subject, s.strange, s.ofWeather, s.nouns, s.about = 0, false, false, 0, sense{}
	}
	if s.belittles && !slices.ContainsFunc(cues[min(from+3, to):to], func(c cue) bool { return c&cueHedge != 0 }) {
		s.cues &^= cueHedge
	}
	if s.has(cueHarmless) && s.kinds()&^r.sorts.imagined == 0 && r.anyWord(from, min(from+3, to), limiting) && !r.anyWord(from, to, earlier) &&
		cues[to-1]&(cueHarmless|cueIdle) != 0 && !s.has(cueNot|cueNone|cueStill|cueWorse|cueHedge|cueWant) &&
		!r.anyWord(from+1, to, subordinators) {
		return statement{from: from, to: to, cues: cuePast | s.cues&cueRetract, explains: true, belittles: true} // "it was just fireworks". Without the "just", those may be the cause.
	}
	if r.isThanks(from, to, cues) {
		return statement{from: from, to: to, cues: cueIdle}
	}
	if r.isOneOf(callingOff, from, to) {
		s.cues = cueIdle
	}
	for i := range r.mentions {
		if m := &r.mentions[i]; from <= m.from && m.to <= to && m.to-m.from > 1 && !m.located && cues[m.from]&cueDoer == 0 {
			s.about.add(sense{words: m.words, things: m.things, supplies: m.supplies})
		}
	}
	return s
}

// onlyEnds returns the kinds that a verb of good news ends if it has no subject, or zero if it may end any.
func (r *reading) onlyEnds(text string, c cue) KindSet {
	begins := func(stems string) bool {
		return slices.ContainsFunc(strings.Fields(stems), func(stem string) bool { return strings.HasPrefix(text, stem) })
	}
	switch {
	case c&cueDry != 0, begins("drain reced pumped desagu dren escurr"):
		return r.sorts.flood
	case c&cueQuelled != 0 && begins("shut cerr turned tap") || begins("capped sealed"):
		return r.sorts.leaks
	case begins("apag exting sofoc doused smothered"):
		return r.sorts.fire
	case text == "gone", text == "went" && c == cueGone:
		return r.sorts.passing &^ r.sorts.fire // a house that is gone has burnt down
	case begins("arrest detuv captur caught"):
		return r.sorts.crimes
	}
	return 0
}

// isService reports whether one of the few words before token i is power or a signal, of which "up" is good news.
func (r *reading) isService(i int) bool {
	return slices.ContainsFunc(r.tokens[max(i-3, 0):i], func(t token) bool { return t.as.sense.supplies&r.sorts.services != 0 })
}

// justDid is true of the "just" of "just drove it", which says when.
func (r *reading) justDid(i int) bool {
	return r.tokens[i].own.text == "just" && slices.Contains([]string{"drove", "crossed", "checked", "looked", "walked"}, r.after(i).own.text)
}

// explains reports whether a statement opens as one that says what a thing turned out to be: "it was", "solo era".
func (r *reading) explains(from, to int) bool {
	if r.after(from).own.text == "out" && r.anyWord(from, from+1, []string{"turns", "turned"}) && from+2 < to {
		from += 2
	}
	if text := r.tokens[from].own.text; text == "it" || text == "that" || slices.Contains(limiting, text) {
		from++
	}
	return from+1 < to && slices.Contains([]string{"was", "era", "eran", "fue"}, r.tokens[from].own.text)
}

// demandsEscape reports whether token i is the verb of "pull us out" or "get my dad out", and is not surely in the past.
func (r *reading) demandsEscape(i, inText int) bool {
	verb, out := r.tokens[i].own.text, i+2
	if next := r.after(i); slices.Contains(determiners, next.own.text) && next != nobody && r.after(i+1) != nobody && r.person(i+2) != 0 {
		out++
	} else if !slices.Contains(objectPronouns, next.own.text) && next.own.text != "everyone" && next.own.text != "everybody" {
		return false
	}
	if out < inText && r.tokens[out].own.text == "all" {
		out++
	}
	if out >= inText || r.tokens[out].own.cue&(cueOut|cueDown) == 0 || cueOf(verb)&^(cueHave|cueTaken|cueWant|cueIdle|cueBack) != 0 || r.tokens[i].pronoun()|r.person(i) != 0 {
		return false
	}
	before := r.before(i).own.text
	_, topic := trained.Group(before)
	switch {
	case looksPast(r.tokens[i]), slices.Contains([]string{"got", "dug", "took", "flew", "brought", "led", "drove", "of"}, verb):
		return false
	case verb == "cut" || verb == "let":
		return before != "they" && before != "we" && topic != "responder" || r.anyWord(0, inText, []string{"please", "pls", "plz"})
	}
	return before != "to" || !slices.Contains(achieved, r.before(i-1).own.text)
}

// negatesVerb reports whether a statement has a negation, and after that no word of trouble but some other.
func (r *reading) negatesVerb(from, to int, cues []cue) bool {
	not := from + slices.IndexFunc(cues[from:to], func(c cue) bool { return c&(cueNot|cueNone) != 0 })
	if not <= from || not+1 == to || slices.ContainsFunc(cues[not:to], func(c cue) bool { return c&(cueBad|cueHave|cuePast|cueHarm|cueVerb) != 0 }) {
		return false
	}
	return !slices.ContainsFunc(r.tokens[not:to], func(t token) bool { return t.as.sense.kinds() != 0 })
}

// turnsOutToBe reports whether token i closely follows "it was" or "just".
func (r *reading) turnsOutToBe(i int) bool {
	const reach = 4
	from := i
	for i-from < reach && r.before(from) != nobody {
		from--
	}
	return r.anyWord(from, i, limiting) || r.anyWord(from, i, []string{"was", "era", "eran", "fue"})
}

// opensAsQuestion is true of "has it been fixed" without its question mark.
func (r *reading) opensAsQuestion(from, to int) bool {
	next := r.after(from).own.text
	inverted := slices.Contains(auxiliaries, r.tokens[from].own.text) && (r.after(from).pronoun() != 0 || slices.Contains(questioned, next))
	return to-from > 2 && (inverted || slices.Contains([]string{"why", "who", "how", "where"}, r.tokens[from].own.text))
}

// isThanks is true of "thanks for the help" and "sorry for the trouble", which ask for none and tell of none.
func (r *reading) isThanks(from, to int, cues []cue) bool {
	return slices.Contains(courtesies, r.tokens[from].own.text) && !slices.ContainsFunc(cues[from:to], func(c cue) bool {
		return c&(goodNews|cueNot|cueNone|cueCannot|cueStill|cueNeed|cueWorse|cueBad|cueHeight|cueVerb) != 0
	})
}

// onlyPower reports whether the words before token i in its clause are just "the power is" or "it is".
func (r *reading) onlyPower(i int) bool {
	from := i
	for i-from < runOn && r.before(from) != nobody {
		from--
	}
	power := func(t token) bool { return sameThingAs(t.own.text) == "power" || t.own.cue&cueIt != 0 }
	other := func(t token) bool {
		return !power(t) && !slices.Contains(determiners, t.own.text) && t.own.cue&(cueVerb|cueNow|cueBack) == 0
	}
	return slices.ContainsFunc(r.tokens[from:i], power) && !slices.ContainsFunc(r.tokens[from:i], other)
}

// endsAt reports whether a clause that ends before to has nothing from token i on but "all".
func (r *reading) endsAt(i, to int) bool {
	return i == to || i+1 == to && r.tokens[i].own.cue == cueAll
}

// byRescuer reports whether the subject of the verb at token i is somebody, and no thing: "they got her", but not "the water got us".
func (r *reading) byRescuer(i int) bool {
	before := r.before(i)
	_, topic := before.own.group()
	return before.own.text == "they" || before.own.text == "and" && r.before(i-1).own.text == "came" || topic == "responder" || topic == "boat" || topic == "rescuer" || topic == "ambulance"
}

// putsItOut reports whether a statement ends with "it out" or "it put out". Its subject is then only who did that.
func (r *reading) putsItOut(from, to int, cues []cue) bool {
	for to > from && (cues[to-1]&cueDoer != 0 || r.anyWord(to-1, to, []string{"ourselves", "myself", "now", "already"})) {
		to--
	}
	if to-from < 3 || r.tokens[to-1].own.text != "out" {
		return false
	}
	first, second := r.tokens[to-3].own.text, r.tokens[to-2].own.text
	return first == "it" && second == "put" || second == "it" && slices.Contains(quenching, first)
}

// deniesHarmToAName is true of "Bayou Noir Levee has not broken", where the words of a listed name give no kind.
func (s *statement) deniesHarmToAName() bool {
	return s.named && !s.strange && !s.partial && s.kinds() == 0 && s.has(cueNot) && s.has(cueBad)
}
