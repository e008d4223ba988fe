package feature

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"crest/internal/step/gloss"
)

// A need of help that does not say what for is as grave as a bare "help". Glossed languages come here in English.
var (
	needWords = strings.Fields("need needs needed needing require requires required necesito necesita necesitamos necesitan ocupo ocupamos")
	helpWords = strings.Fields("help assistance ayuda auxilio socorro asistencia")
	// A purposeWord after the help says what it is for, and a waiverWord before it that nobody has asked for any.
	purposeWords = strings.Fields("with to con para")
	waiverWords  = strings.Fields("no not t dont doesnt never nobody if who whoever anyone anybody you si quien nadie")
)

// needsHelp reports whether a clause says that help is needed, and not what for.
func (r *reading) needsHelp(inText int) bool {
	among := func(words []string) func(token) bool {
		return func(t token) bool { return slices.Contains(words, t.spelling().text) }
	}
	for from, to := 0, 0; from < inText; from = to {
		to = r.clauseEnd(from, inText)
		clause := r.tokens[from:to]
		need, help := slices.IndexFunc(clause, among(needWords)), slices.IndexFunc(clause, among(helpWords))
		const furthest = 3 // "need some urgent help"
		first, last := min(need, help), max(need, help)
		if first < 0 || last-first > furthest || clause[help].asks {
			continue
		}
		next := clause[last+1 : min(last+2, len(clause))]
		saysWhatFor := slices.ContainsFunc(next, func(t token) bool { return among(purposeWords)(t) || strings.HasSuffix(t.own.text, "ing") })
		if !saysWhatFor && !slices.ContainsFunc(clause[:last], among(waiverWords)) {
			return true
		}
	}
	return false
}

// MayBeForeign reports whether at least half of a text's words, as they were typed, are unknown. The reader
// makes names, typos and run-ons of such words where it can, and so may not see that it has understood nothing.
func (e *Extractor) MayBeForeign(text string) bool {
	text = text[:min(len(text), maxTextBytes)]
	known, strange, surelyNoNames := 0, 0, 0
	for _, typed := range strings.FieldsFunc(text, func(c rune) bool { return unicode.IsSpace(c) || c == ',' }) {
		words := gloss.Split(typed).Words()
		if len(words) != 1 || strings.ContainsAny(typed, "#@/0123456789") {
			continue
		}
		if w := e.lookupWord([]byte(words[0])); w.class != unknown || w.listed || w.learnt(e.model).Familiar() {
			known++
			continue
		}
		strange++
		if initial, _ := utf8.DecodeRuneInString(typed); !unicode.IsUpper(initial) || text == strings.ToUpper(text) {
			surelyNoNames++
		}
	}
	if strange < max(known, 2) || surelyNoNames == 0 {
		return false
	}
	language, _ := e.Gloss(text)
	return language == ""
}
