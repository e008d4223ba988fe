package address

import (
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// word is a run of letters, or one of digits.
type word struct {
	from, to int
	lower    string
	// isCapital means that it begins with one, and is not all in capitals.
	isCapital bool
}

func (w word) is(other word) bool { return w.lower == other.lower }

func (w word) isNumber() bool { return strings.ContainsFunc(w.lower, unicode.IsNumber) }

func (w word) isLetter() bool { return utf8.RuneCountInString(w.lower) == 1 && !w.isNumber() }

func wordsOf(text string) (words []word) {
	const neither, letter, digit, fraction = 0, 1, 2, 3
	sortOf := func(r rune) int {
		switch {
		case unicode.IsLetter(r), unicode.IsMark(r):
			return letter
		case unicode.IsDigit(r):
			return digit
		case unicode.IsNumber(r):
			return fraction
		}
		return neither
	}
	from, last := 0, neither
	for i, r := range text + " " {
		sort := sortOf(r)
		if sort != last && last != neither {
			written := text[from:i]
			initial, size := utf8.DecodeRuneInString(written)
			words = append(words, word{from, i, strings.ToLower(written), unicode.IsUpper(initial) && !strings.ContainsFunc(written[size:], unicode.IsUpper)})
		}
		if sort != last {
			from, last = i, sort
		}
	}
	return words
}

// without takes the first of some words that is like one out of them, and reports whether there was any.
func without(words []word, w word) ([]word, bool) {
	if i := slices.IndexFunc(words, w.is); i >= 0 {
		return slices.Delete(words, i, i+1), true
	}
	return words, false
}

var fractions = strings.NewReplacer("½", "1 2", "¼", "1 4", "¾", "3 4")

func spell(words []word) string {
	var all []string
	for _, w := range words {
		all = append(all, w.lower)
	}
	return fractions.Replace(strings.Join(all, " "))
}

// vocabulary has the built-in lexicon's words, so that every hub makes the same scenes.
type vocabulary struct{ everyday, counted map[string]bool }

var builtin = sync.OnceValue(func() vocabulary {
	l := rules.Default().Lexicon
	firstWords := func(phrases []string) map[string]bool {
		set := map[string]bool{}
		for _, phrase := range phrases {
			if words := wordsOf(phrase); len(words) > 0 && !feature.IsStreetSort(words[0].lower) {
				set[words[0].lower] = true
			}
		}
		return set
	}
	everyday := slices.Concat(l.Stop, l.Near, l.Links, l.Fillers, l.Negations, l.Damage, l.Lack, l.Counted, partsOfAHouse)
	for _, kind := range l.Kinds {
		everyday = append(everyday, slices.DeleteFunc(slices.Concat(kind.Words, kind.Background, kind.Supplies), func(phrase string) bool { return strings.Contains(phrase, " ") })...)
	}
	return vocabulary{firstWords(everyday), firstWords(l.Counted)}
})

// has also finds a plural and the forms of a verb.
func has(set map[string]bool, lower string) bool {
	return slices.ContainsFunc([]string{"", "s", "es", "d", "ed", "ing"}, func(ending string) bool {
		stem, ends := strings.CutSuffix(lower, ending)
		return ends && set[stem] && (ending == "" || len(stem) > 2)
	})
}

func isEveryday(lower string) bool { return has(builtin().everyday, lower) }

func isCounted(lower string) bool { return has(builtin().counted, lower) }

func isPerson(lower string) bool { return isCounted(lower) || feature.IsRelative(lower) }

var (
	// partsOfAHouse say where in it somebody is, as a flat does.
	partsOfAHouse = strings.Fields("upstairs downstairs inside indoors attic roof rooftop basement cellar kitchen bedroom bathroom porch balcony " +
		"arriba abajo adentro ático techo azotea sótano cocina baño")
	floorWords = strings.Fields("floor fl flr story storey piso étage")
	// statingWords join people to their number or age.
	statingWords = strings.Fields("of is are aged age de tiene")
	// These say how many a party are, and name nobody.
	countingPairs = []string{"we are", "we re", "they are", "they re", "there are"}
	countingVerbs = strings.Fields("somos sommes")
)
