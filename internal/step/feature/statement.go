package feature

import (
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
	// closes is true of a set phrase such as "resolved", and supplied of one such as "got some".
	closes, supplied bool
	// medics is true if it speaks of some, and explains if it says what a thing turned out to be: "it was steam".
	medics, explains bool
	// hearsay is true if it passes on what somebody says.
	hearsay bool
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
	case s.partial || s.ofThing:
		return 0
	case s.object != 0:
		who = s.object
	case s.nouns != 0 && s.has(cueTheirs):
		return 0
	case s.nouns != 0:
		who = s.nouns
	case s.has(cueAll) && who == 0 && !s.has(cueIt):
		who = everyone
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
	havens         = []string{"shelter", "albergue", "refugio", "hospital", "shore"}
	// clitics are pronouns only before a verb.
	clitics = []string{"lo", "la", "los", "las"}
)

// maxStatement is the most words of a statement.
const maxStatement = 64

// statements splits the text at its pauses, at "but", and at an "and" that has a statement on each side.
func (r *reading) statements(cues []cue) (all []statement) {
	inText := len(cues)
	tells := func(c cue) bool { return c&(goodNews|cueBad|cueWant|cueWorse|cueNot|cueNone|cueCannot) != 0 }
	for from, to := 0, 0; from < inText; from = to {
		to = r.clauseEnd(from, min(from+maxStatement, inText))
		for i := from + 1; i < to; i++ {
			if r.explainsRetraction(i, cues[from:i]) || cues[i] == cueAnd && slices.ContainsFunc(cues[from:i], tells) && slices.ContainsFunc(cues[i:to], tells) {
				to = i
			}
		}
		s := r.statement(from, r.tailOf(from, to), cues)
		if r.anyWord(s.to, to, []string{"ago"}) && r.anyCue(from, to, cuePast) && !s.has(cueSaved|cueFound|cueTreated|cueMended|cueQuelled) {
			s.cues |= cueHedge // "we were safe an hour ago"
		}
		all = append(all, s)
	}
	return all
}

// explainsRetraction is true of the "it was" in "false alarm it was steam".
func (r *reading) explainsRetraction(i int, earlier []cue) bool {
	text := r.tokens[i].own.text
	explains := text == "it" && r.after(i).own.text == "was" || text == "era"
	return explains && slices.ContainsFunc(earlier, func(c cue) bool { return c&(cueOutright|cueRetract) != 0 })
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
	case t.class == unknown && cueOf(t.own.text) == 0 && t.own.sense == sense{}:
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
		case text == "never" && after == "mind", text == "under" && after == "control", text == "bajo" && after == "control", text == "one" && before == "no",
			text == "bad" && after == "info":
			cues[i] = cueIdle
		case r.doubtsNews(i, inText), text == "working" && after == "on", text == "much" && before == "so" && after == "for", text == "list",
			text == "out" && (strings.HasSuffix(before, "ing") && before != "everything" || after == "back" || after == "front"), text == "afuera" && !r.anyWord(0, i, []string{"ya"}),
			(text == "quiet" || text == "calm") && r.anyPerson(max(i-3, 0), i):
			cues[i] = cueHedge
		case text == "on" && (after == "" || cueOf(after)&cueNow != 0) && r.onlyPower(i):
			cues[i] = cueBack
		case text == "got" && slices.Contains(objectPronouns, after) && r.tailOf(i, r.clauseEnd(i, min(i+runOn, inText))) == i+2 && r.byRescuer(i):
			cues[i] = cueSaved
		case text == "peligro" && before == "de" && r.before(i-1).own.text == "fuera", text == "land" && before == "dry":
			cues[i] = cueSafe
		case before == "they" && (text == "showed" || (text == "came" || text == "arrived") && after == ""):
			cues[i] = cueCrew // not who was missing
		case text == "up" && before == "showed" && r.before(i-1).own.text != "they":
			cues[i] = cueFound
		case text == "casa" && before == "en" && r.anyWord(max(i-2, 0), i, []string{"esta", "estan"}), text == "with" && r.after(i).pronoun()&sender != 0 && cueOf(r.after(i+1).own.text) == cueNow:
			cues[i] = cueBack
		case text == "vinieron" && after == "por" && r.after(i+1).pronoun() != 0:
			cues[i] = cueSaved
		case text == "gave" && slices.Contains(objectPronouns, after):
			cues[i] = cueBack
		case text == "free" && (after == "" || after == "now") && (before == "" || r.before(i).pronoun() != 0 || cueOf(before) == cueVerb && r.before(i-1).pronoun() != 0):
			cues[i] = cueSaved
		case text == "ourselves" || text == "myself" || text == "self":
			cues[i] = cueIdle
		case text == "moved" && (before == "been" || after == "it" && r.anyPerson(max(i-1, 0), i)), text == "away" && r.anyWord(max(i-2, 0), i, []string{"took", "taken", "hauled"}), text == "up" && before == "it" && r.before(i-1).own.text == "cut":
			cues[i] = cueQuelled
		case text == "right" && before == "yeah":
			cues[i] = cueWorse
		case text == "nothing" && before == "was" && after == "", text == "nada" && (before == "era" || before == "fue") && after == "":
			cues[i] = cueOutright
		case text == "no" && (after == "era" || after == "fue") && r.after(i+1).own.text == "nada":
			cues[i] = cueIdle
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
		case text == "salir" && slices.Contains([]string{"logramos", "lograron", "logro", "pudimos", "pudieron", "pudo"}, before):
			cues[i] = cueOut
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
			cues[i] = cueOf(text)
		}
	}
	return cues
}

func (r *reading) statement(from, to int, cues []cue) (s statement) {
	if s.scope = r.scopeOf(from, to, cues); s.unasserted {
		s.cues = cueHedge
	}
	s.from, s.to, s.turnedBack = from, to, r.anyWord(from, to, []string{"back", "regreso", "volvio", "devolvio"})
	s.onlyFreed = r.anyWord(from, to, []string{"pulled", "saco", "sacamos", "sacaron"})
	if closes, supplied := r.isOneOf(closings, from, to), r.isOneOf(supplied, from, to); closes || supplied {
		s = statement{from: from, to: to, cues: cueMended, closes: closes, supplied: supplied}
		for i := from; i < to && !r.anyWord(from+1, to, []string{"it"}); i++ {
			s.subject |= r.tokens[i].pronoun()
		}
		return s
	}
	s.medics = r.anyWord(from, to, []string{"medics", "paramedics", "paramedicos", "emts"}) //nolint:misspell // Spanish
	s.explains = r.anyWord(from, from+1, []string{"era"}) || r.anyWord(from, from+1, []string{"it"}) && r.after(from).own.text == "was"
	s.leak = r.anyWord(from, to, []string{"leak", "fuga"})
	located := false
	for i := from; i < to; i++ {
		t, c := &r.tokens[i], cues[i]
		text := t.spelling().text
		_, topic := trained.Group(text)
		if s.hearsay = s.hearsay || topic == "hearsay"; located && c&cueHedge != 0 && topic != "hearsay" {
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
		s.placed = s.placed || c == cuePlace && i+1 < to
		s.mistakes = s.mistakes || text == "wrong" && i+1 < to && cues[i+1]&^cueHeight == 0 && r.tokens[i+1].own.text != "about"
		s.strange = s.strange || text == "to" && cueOf(r.before(i).own.text)&cueNeed != 0 && !r.anyWord(i+1, to, []string{"come", "send", "be", "evacuate"})
		s.detailed = s.detailed || r.isName(i) || isDigit(text[0])
		located = c == cuePlace || located && c&(goodNews|cueVerb|cuePast|cueNot|cueNone) == 0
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
		case located:
		case r.isName(i):
			s.named = true
		case r.person(i) != 0:
			s.nouns |= r.person(i)
		case c&^(cueBad|cueSymptom|cueHarm|cueHeight|cuePart) != 0, c == cueHarm, slices.Contains(havens, text) && s.subject|s.nouns|s.object != 0:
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
	if r.putsItOut(from, to) {
		s.subject, s.strange = 0, false
	}
	if r.callsNobody(from, to) {
		s.cues = cueIdle
	}
	if to-from > 2 && (cues[to-2] == cueMended && r.tokens[to-1].own.text == "it" || cues[to-1] == cueQuelled && r.tokens[to-2].own.text == "it") {
		s.strange, s.nouns = false, 0 // in "the city fixed it", that is only who did
	}
	for i := range r.mentions {
		if m := &r.mentions[i]; from <= m.from && m.to <= to && m.to-m.from > 1 && !m.located {
			s.about.add(sense{words: m.words, things: m.things, supplies: m.supplies})
		}
	}
	return s
}

// onlyPower reports whether the words before token i in its clause are just "the power is" or "it is".
func (r *reading) onlyPower(i int) bool {
	from := i
	for i-from < runOn && r.before(from) != nobody {
		from--
	}
	power := func(t token) bool { return sameThingAs(t.own.text) == "power" || cueOf(t.own.text)&cueIt != 0 }
	other := func(t token) bool {
		return !power(t) && !slices.Contains(determiners, t.own.text) && cueOf(t.own.text)&(cueVerb|cueNow|cueBack) == 0
	}
	return slices.ContainsFunc(r.tokens[from:i], power) && !slices.ContainsFunc(r.tokens[from:i], other)
}

// byRescuer reports whether the subject of the verb at token i is somebody, and no thing: "they got her", but not "the water got us".
func (r *reading) byRescuer(i int) bool {
	before := r.before(i)
	_, topic := trained.Group(before.own.text)
	return before.own.text == "they" || before.own.text == "and" && r.before(i-1).own.text == "came" || topic == "responder" || topic == "boat" || topic == "rescuer" || topic == "ambulance"
}

// putsItOut reports whether a statement ends with "it out". Its subject is then only who did that.
func (r *reading) putsItOut(from, to int) bool {
	if r.anyWord(to-1, to, []string{"ourselves", "myself", "now", "already"}) {
		to--
	}
	return to-from > 2 && r.tokens[to-2].own.text == "it" && r.tokens[to-1].own.text == "out" && r.anyWord(to-3, to-2, []string{"put", "got"})
}

// callsNobody is true of "don't send anyone", which is no bad news.
func (r *reading) callsNobody(from, to int) bool {
	return to-from == 3 && r.tokens[from].own.text == "dont" && r.tokens[from+1].own.text == "send" && r.anyWord(from+2, to, []string{"anyone", "anybody", "help"})
}

// deniesHarmToAName is true of "Bayou Noir Levee has not broken", where the words of a listed name give no kind.
func (s *statement) deniesHarmToAName() bool {
	return s.named && !s.strange && !s.partial && s.kinds() == 0 && s.has(cueNot) && s.has(cueBad)
}
