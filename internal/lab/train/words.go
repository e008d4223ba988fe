package train

import (
	"slices"
	"strings"

	"crest/internal/model/report"
	"crest/internal/step/gloss"
	"crest/internal/step/parallel"
	"crest/internal/step/sense"
)

const (
	// familiarUses is how often the public messages, which have stray words of other
	// languages, must use a word for it to be familiar.
	familiarUses = 3
	// everydayUses is how often a careful writer must put a word in lower case for it to be no name.
	everydayUses = 2
	// frameRepeats is how many times each frame is written, to count its pairs of words.
	frameRepeats = 12
)

// usage is a text whose words each count so much towards being familiar, and towards being everyday.
type usage struct {
	text               string
	familiar, everyday int
}

// familiarWords returns how well each word of English and Spanish is known.
func (t *tutor) familiarWords() map[sense.Feature]sense.Usage {
	usages, totals := t.usages(), map[sense.Feature]usage{}
	for i, text := range parallel.Map(usages, func(u usage) *sense.Text { return t.current.reader.Example(&report.Report{Text: u.text}, true) }) {
		for _, token := range text.Tokens {
			if id := token.Word.ID(); token.Word != sense.Unspelt {
				totals[id] = usage{familiar: totals[id].familiar + usages[i].familiar, everyday: totals[id].everyday + usages[i].everyday}
			}
		}
	}
	words := map[sense.Feature]sense.Usage{}
	for id, total := range totals {
		switch {
		case total.familiar < familiarUses:
		case total.everyday >= everydayUses:
			words[id] = sense.Everyday
		default:
			words[id] = sense.Familiar
		}
	}
	return words
}

func (t *tutor) usages() (all []usage) {
	inLowerCase := func(text string) usage {
		words := slices.DeleteFunc(strings.Fields(text), func(word string) bool { return word != strings.ToLower(word) || strings.ContainsAny(word, "#~") })
		return usage{text: strings.Join(words, " "), everyday: 1}
	}
	for _, m := range t.Corpus {
		if m.Language == "" {
			all = append(all, usage{text: m.Text, familiar: familiarUses}, inLowerCase(m.Text))
		}
	}
	w := newWriter(0, t.writer.grammars, nil)
	for _, pattern := range slices.Repeat(t.writer.grammars[""].patterns, 5*expansions) {
		all = append(all, usage{text: w.expand(pattern).Text, familiar: 1})
	}
	for _, m := range t.Public {
		if m.Stance != Chatter && m.Language == "" { // Chatter is in any language.
			all = append(all, usage{text: m.Text, familiar: 1})
		}
		if m.Edited {
			all = append(all, inLowerCase(m.Text))
		}
	}
	return all
}

// Pairs returns, for each language of the corpus that is glossed, the file by which its accents are restored.
func Pairs() (map[string]string, error) {
	corpus, err := Corpus()
	if err != nil {
		return nil, err
	}
	g, err := parseGrammars()
	if err != nil {
		return nil, err
	}
	texts, files := map[string][]string{}, map[string]string{}
	for _, m := range corpus {
		if m.Language != "" {
			texts[m.Language] = append(texts[m.Language], strings.NewReplacer("{", "", "}", "", "/", ". ").Replace(m.Text))
		}
	}
	for language := range texts {
		w := newWriter(0, g, nil)
		frames := append([]Message{{Text: "$opener. $tail. $alarm. $plea. $since. $place. $passedOn. $askedAbout. $denied"}}, g[language].patterns...)
		for _, frame := range slices.Repeat(frames, frameRepeats) {
			texts[language] = append(texts[language], w.frame(Message{Language: language}, frame.Text))
		}
		files[language+".pairs"] = gloss.CountPairs(texts[language])
	}
	return files, nil
}
