package feature

import (
	"slices"
	"strings"
	"unicode"

	"crest/internal/step/gloss"
	"crest/internal/step/screen"
)

// glossed is a text as the reader takes it.
type glossed struct {
	english string
	// language is nil for a text that is read as written. Otherwise source holds its own words.
	language *gloss.Language
	source   *gloss.Text
}

// Gloss returns the language of a text and the rough English that it is read as. Both are empty if it is read as written.
func (e *Extractor) Gloss(text string) (language, english string) {
	r := e.newReading()
	defer e.readings.Put(r)
	r.tokens, text = r.tokens[:0], text[:min(len(text), maxTextBytes)]
	r.addText(text)
	if g := r.putInEnglish(0, text, r.addText); g.language != nil {
		return g.language.Code, g.english
	}
	return "", ""
}

// LanguageOf returns the code of a text's language: "en", "es" or a glossary's. It is empty if that is another, or the text does not show it.
func (e *Extractor) LanguageOf(text string) string {
	if language, _ := e.Gloss(text); language != "" {
		return language
	}
	const clearly = screen.Unit / 2
	switch spanish := screen.Read(text[:min(len(text), maxTextBytes)])[screen.Spanish]; {
	case e.MayBeForeign(text), !strings.ContainsFunc(text, unicode.IsLetter):
	case spanish > clearly:
		return "es"
	case spanish < -clearly:
		return "en"
	}
	return ""
}

// putInEnglish replaces the last tokens, which are those of a text, if that is in a language that has a glossary.
func (r *reading) putInEnglish(from int, text string, add func(string)) glossed {
	mayBeGlossed := func(t token) bool { return t.own.learnt(r.model).Glossed }
	if r.model == nil || r.verbatim || !slices.ContainsFunc(r.tokens[from:], mayBeGlossed) {
		return glossed{english: text}
	}
	g := glossed{english: text, source: gloss.Split(text)}
	if g.source.MarkNative(r.isNative); g.source.Language() == nil {
		return g
	}
	ofAddresses := r.keepOwnWords(text, g.source)
	g.source.MarkNative(func(folded string) bool { return slices.Contains(ofAddresses, folded) })
	if g.language = g.source.Language(); g.language != nil {
		g.english = g.language.English(g.source, r.isSortOfPlace)
		r.tokens = r.tokens[:from]
		add(g.english)
	}
	return g
}

func (r *reading) isSortOfPlace(folded string) bool {
	return r.word(folded).class == facility || slices.Contains(frenchSorts, folded)
}

// hereInEnglish returns the English of a place box that says "here" in a glossed language, and any other box as it is.
// A box is too short to tell its language by, and is mostly names, which must stay as they were typed.
func (r *reading) hereInEnglish(box string) string {
	typed := gloss.Split(box)
	if words := typed.Words(); r.model == nil || len(words) == 1 && strings.EqualFold(box, words[0]) && r.isNative(words[0]) { // "Day" is no "đây"
		return box
	}
	for _, l := range gloss.All() {
		if l.KnowsAll(typed) {
			if english := l.English(typed, r.isSortOfPlace); slices.Contains(gloss.Split(english).Words(), "here") {
				return english
			}
		}
	}
	return box
}

// isNative is also true of a sort of place, since an English text may say "rue".
func (r *reading) isNative(folded string) bool {
	w := r.word(folded)
	return w.class == facility || w.learnt(r.model).Everyday
}

// keepOwnWords keeps the operator's words and listed places from being glossed: "croix des bouquets".
// It returns the words of the text's addresses, which say nothing of its language.
func (e *Extractor) keepOwnWords(text string, source *gloss.Text) (ofAddresses []string) {
	r := e.newReading()
	defer e.readings.Put(r)
	r.tokens = r.tokens[:0]
	r.addText(text)
	r.inBox, r.foreign = len(r.tokens), false
	r.readContext()
	r.findAddresses()
	offset, keptUntil := 0, 0
	for i := range r.tokens {
		if h, _, misspelt := r.longestName(i); !misspelt {
			keptUntil = max(keptUntil, h.to)
		}
		for _, c := range r.changesAt(i) {
			keptUntil = max(keptUntil, r.changeEnd(i, c.rest))
		}
		if r.inHouse(i) {
			ofAddresses = append(ofAddresses, r.tokens[i].own.text)
		}
		raw := r.tokens[i].raw
		if at := strings.Index(text[offset:], raw); at >= 0 {
			if offset += at + len(raw); i < keptUntil {
				source.Keep(offset-len(raw), offset)
			}
		}
	}
	return ofAddresses
}
