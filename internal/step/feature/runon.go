package feature

import (
	"slices"
	"strings"
)

// People leave their commas out: "got the food need insulin", "fire is out were ok". Read as one statement,
// the second half either hides the news or takes its verb. This file finds where a comma would stand.

//nolint:misspell // Spanish
var (
	// courtesies are a statement of their own, wherever they stand.
	courtesies = strings.Fields("thanks thank thx ty tysm tyvm thanx thnx thks tks gracias grax grasias sorry sry srry perdon disculpen disculpe disculpa disculpas " +
		"lol lmao haha jaja jajaja oops whoops phew yay")
	// limiting words say what is left, or what a thing turned out to be.
	limiting = strings.Fields("just only solo nomas solamente")
	// contractions and subjectsOnly can only be the subject of a statement.
	contractions = strings.Fields("its thats theres everythings everyones")
	// binding words need the next one.
	binding = strings.Fields("of de del to a al for para por than that que q k se lo le les me nos no not so like como")
)

// opensAnother reports whether token i starts a statement after the one at from, in a clause that ends before to.
func (r *reading) opensAnother(from, i, to int, cues []cue) bool {
	text, before, c := r.tokens[i].own.text, r.tokens[i-1].own.text, cues[i]
	if r.isName(i) && r.isName(i-1) || i == from+1 && cues[from]&cueNone != 0 || r.tokens[i].pronoun() != 0 && r.isRelative(i, to) {
		return false
	}
	if r.onlyCourteous(from, i) {
		return !r.onlyCourteous(from, i+1) && !slices.Contains(binding, text) && text != "about" && c&(cueVerb|cuePlace) == 0
	}
	bound := cues[i-1]&(cueVerb|cuePast|cueAnd|cueNot|cueNone|cueCannot) != 0 && before != "nada" && before != "nothing" || slices.Contains(determiners, before) || slices.Contains(binding, before) ||
		slices.Contains(prepositions, before) || cues[i-1] == cuePlace && (before != "on" || r.before(i-1).own.text != "back")
	if !bound && slices.Contains(courtesies, text) && (r.onlyCourteous(i, to) || r.after(i).own.text == "ya") {
		return true
	}
	if !bound && slices.Contains(limiting, text) && r.anyCue(from, i, cueNeed) && r.anyCue(from, i, cueNot|cueNone) {
		return true
	}
	if !bound && text == "ya" && i > from+1 && i+1 < to && r.tokens[from].own.text == "ya" && r.asserts(from, i, cues) {
		return true // "ya lo cortaron ya hay paso"
	}
	if bound || !r.isWhole(from, i, cues) {
		return false
	}
	next := cue(0)
	if i+1 < to {
		next = cues[i+1]
	}
	restTells := slices.ContainsFunc(cues[i+1:to], func(c cue) bool { return c&(tellings|cuePast) != 0 })
	switch {
	case slices.Contains(courtesies, text):
		return true
	case i+1 == to:
		return c&cueRetract != 0
	case r.isOneOf(callingOff, i, to), c == cueNone && r.isOneOf(closings, i, to), c&cueStill != 0 && !r.anyCue(from, i, cueNot|cueNone) && (restTells || cues[i+1] == 0):
		return true
	case r.tokens[i].pronoun() != 0 && !slices.Contains(objectPronouns, text) && text != "nosotros", slices.Contains(contractions, text), slices.Contains(limiting, text):
		return true
	case text == "were", text == "era", text == "fue", text == "eran", text == "esta", text == "estan", text == "nos":
		return restTells || c == cuePast
	case c&cueNeed != 0:
		return !r.anyCue(from, i, cueNot|cueNone) || r.anyCue(from, i, cueNeed) && text != "needed"
	case c&(cueNot|cueNone|cueCannot) != 0:
		return restTells && !takesObject(cues[from:i]) // not "found no help"
	case text == "ya", c&cueAll != 0 && next&(cueFine|cueSafe|cueRetract) != 0, c&(cueRetract|cueOutright) != 0:
		return restTells || c&(cueRetract|cueOutright) != 0
	case c&cueBad != 0 && !r.anyCue(from, i, cueBad|cueNot|cueNone) && (before == "it" || slices.Contains(clitics, r.before(i-1).own.text)):
		return true
	case i > from+1 && cues[i-1]&(cueMended|cueQuelled|cueWorking) != 0 && next&(cueMended|cueQuelled|cueWorking|cueGone) != 0 && (c == cueBad || r.tokens[i].as.sense.kinds() != 0):
		return true // "street reopened leak fixed"
	case text == "there" && next&(cueVerb|cuePast) != 0, text == "my" && next&cueMistaken != 0:
		return true
	case text == "you" || text == "u":
		return r.after(i).own.text == "can"
	}
	return r.isSubjectAt(i, to, cues)
}

// isRelative is true of the "we" of "the help we needed" and "all the diapers we need".
func (r *reading) isRelative(i, to int) bool {
	return r.after(i).own.text == "needed" && r.tailOf(i, to) == i+2 || r.after(i).own.text == "need" && r.anyWord(max(i-3, 0), i, []string{"all", "everything", "what"})
}

// joinsTwo reports whether token i is an "and" or a "so" with a statement on each side.
func (r *reading) joinsTwo(from, i, to int, cues []cue) bool {
	tells := func(c cue) bool { return c&tellings != 0 }
	if cues[i] != cueAnd && r.tokens[i].own.text != "so" || i+1 == to {
		return false
	}
	next := r.after(i)
	subject := next.pronoun() != 0 && !slices.Contains(objectPronouns, next.own.text) || slices.Contains(contractions, next.own.text) || next.own.text == "there"
	if cues[i] == cueAnd && slices.ContainsFunc(cues[from:i], tells) && slices.ContainsFunc(cues[i:to], tells) {
		return true
	}
	if !slices.ContainsFunc(r.tokens[from:i], looksPast) && !slices.ContainsFunc(cues[from:i], tells) || !r.asserts(from, i, cues) {
		return false
	}
	if cues[i] != cueAnd {
		return subject && !slices.Contains(cues[i:to], cueHave) // not "the generator runs so we have lights"
	}
	return subject || looksPast(r.tokens[i-1]) && slices.ContainsFunc(cues[i:to], tells)
}

// looksPast is true of "checked" and "revisaron".
func looksPast(t token) bool {
	return strings.HasSuffix(t.own.text, "ed") || strings.HasSuffix(t.own.text, "ron")
}

// asserts is false if the tokens from..to have a word such as "say" or "when". All that follows is under it, however long.
func (r *reading) asserts(from, to int, cues []cue) bool {
	for i := from; i < to; i++ {
		if text := r.tokens[i].own.text; cues[i]&(cueHedge|cueTrue) != 0 && !slices.Contains(someOf, text) || slices.Contains(unasserting, text) || slices.Contains(subordinators, text) {
			return false
		}
	}
	return true
}

// tellings are the cues of which a statement has one, if it says anything of a trouble.
const tellings = goodNews | cueBad | cueWant | cueWorse | cueNot | cueNone | cueCannot

// onlyCourteous reports whether the tokens from..to are just "thank you" or "sorry".
func (r *reading) onlyCourteous(from, to int) bool {
	return slices.Contains(courtesies, r.tokens[from].own.text) && !slices.ContainsFunc(r.tokens[from:to], func(t token) bool {
		return !slices.Contains(courtesies, t.own.text) && !slices.Contains(afterThanks, t.own.text)
	})
}

// isWhole reports whether the tokens from..to assert some news, and could end there.
func (r *reading) isWhole(from, to int, cues []cue) (whole bool) {
	open := false
	for i := from; i < to; i++ {
		text, c := r.tokens[i].own.text, cues[i]
		switch {
		case c&goodNews&^cueHave != 0:
			whole = true
		case c&(cueHave|cueNot|cueNone|cueTaken|cuePast) != 0:
			open = true
		case c&cueHarmless != 0, open && cues[from]&cueHave != 0 && c == 0 && slices.Contains(articles, r.before(i).own.text):
			whole = true
		case c&(cueBad|cueHarm) != 0, text == "peligro", text == "danger", r.tokens[i].as.sense.kinds() != 0, c&cueWant != 0 && (c&cueNeed == 0 || text == "needed"), text == "anymore", r.isObject(i):
			whole = whole || open || c&cueBad != 0 && slices.ContainsFunc(cues[from:to], func(c cue) bool { return c&(cueVerb|cueStill) != 0 }) ||
				cues[from]&cueNeed != 0
		}
	}
	return whole && r.asserts(from, to, cues)
}

// takesObject reports whether a statement ends with a verb that may yet get an object.
func takesObject(cues []cue) bool {
	const verbs = cueFound | cueSaved | cueMended | cueQuelled | cueBack | cueWorking | cueTreated
	return cues[len(cues)-1]&verbs != 0 && !slices.Contains(cues, cueVerb)
}

// isSubjectAt reports whether the words from token i are a subject and its verb: "the cars are", "everybody is", "traffic moving".
func (r *reading) isSubjectAt(i, to int, cues []cue) bool {
	if slices.Contains(determiners, r.tokens[i].own.text) {
		if i++; cues[i-2]&cueRetract != 0 || takesObject(cues[:i-1]) && (r.before(i-2).own.text == "ya" || r.before(i-2) == nobody) { // "ya apareció el perro"
			return false
		}
	} else if cues[i-1] == cueMended && takesObject(cues[:i]) && !slices.Contains(clitics, r.before(i-1).own.text) || cues[i-1] == 0 && r.tokens[i-1].as.sense.kinds() == 0 || cues[i]&(cueIt|cueAll) == 0 && cues[i-1]&(goodNews|cueNow|cueIt) == 0 {
		return false // it may be the end of a longer name
	}
	if i+1 >= to || cues[i]&^(cueBad|cueIt|cueAll|cueCrew|cueHeight|cuePart) != 0 && r.tokens[i].own.text != "there" {
		return false
	}
	symbol, _ := r.tokens[i+1].own.group()
	if r.tokens[i+1].own.text == "were" && !strings.HasSuffix(r.tokens[i].own.text, "s") {
		return false // it is "we're"
	}
	return i+2 < to && (cues[i+1] == cueVerb || symbol == "was" || symbol == "has") || cues[i+1]&cueOpen != 0 && strings.HasSuffix(r.tokens[i+1].own.text, "ing")
}
