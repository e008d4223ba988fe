package redact

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/sense"
)

// A name may be in lower case, or stand alone. So a word that is in no dictionary is hidden unless its neighbours show it to be a place's.

const (
	// A place's name has at most longestName words beside its sort, and a listed one at most longestListed in all.
	longestName, longestListed = 2, 5
	shortestName               = 3
)

var (
	// wordOrMark also matches what an earlier step has put in place of hidden text.
	wordOrMark = regexp.MustCompile(`\[[a-z.-]+\]|[\pL\pM\pN]+`)
	// beforePlace are the words after which "Ines Lane" is a street.
	beforePlace = strings.Fields(`at on in near off by along across behind past under from the en sur pres nan ` + hiddenNumber)
	// beforeTown are those after which a capitalized word is a place by itself.
	beforeTown = strings.Fields(`in near en`)
	// plainSorts are no one's surname. The name follows leadingSorts, as in "Calle Sol".
	plainSorts   = slices.Concat(institutions, strings.Fields(`street st`))
	leadingSorts = strings.Fields(`calle avenida carretera camino puente rio barrio colonia escuela colegio iglesia rue route avenue boulevard pont ri wout duong cau`)
)

// phrase is a text's words, by where each starts and ends.
type phrase struct {
	text  string
	spans [][]int
}

// word returns one as it is written, or "" past either end.
func (p phrase) word(i int) string {
	if i < 0 || i >= len(p.spans) {
		return ""
	}
	return p.text[p.spans[i][0]:p.spans[i][1]]
}

func (p phrase) isOneOf(i int, words []string) bool { return slices.Contains(words, plain(p.word(i))) }

// runOn reports whether only spaces and hyphens part some words.
func (p phrase) runOn(first, last int) bool {
	if first < 0 || last >= len(p.spans) {
		return false
	}
	return !strings.ContainsAny(p.text[p.spans[first][0]:p.spans[last][1]], ",;:!?\n'’")
}

// withoutUnknownWords hides each run of words that may be a name.
func withoutUnknownWords(text string, r *rules.Rules) string {
	p := phrase{text, wordOrMark.FindAllStringIndex(text, -1)}
	var shown strings.Builder
	copied, lastHidden := 0, -2
	for i, span := range p.spans {
		if !isUnknown(p.word(i), r) || p.namesAPlace(i, r) || p.namesAColumn(i) {
			continue
		}
		if continues := lastHidden == i-1 && p.runOn(i-1, i); !continues {
			shown.WriteString(text[copied:span[0]] + hiddenName)
		}
		copied, lastHidden = span[1], i
	}
	return shown.String() + text[copied:]
}

func isUnknown(word string, r *rules.Rules) bool {
	if utf8.RuneCountInString(word) < shortestName || word[0] == '[' || strings.ContainsFunc(word, unicode.IsDigit) {
		return false
	}
	return isUncommon(word) && !sense.Builtin().Word(plain(word)).Glossed && !playsAPart(word) && !namesASort(strings.ToLower(word), r)
}

// namesAPlace reports whether a word is part of a listed name, or of one with a sort of place, or is a town after "in".
func (p phrase) namesAPlace(i int, r *rules.Rules) bool {
	for away := 1; away <= longestName; away++ {
		if p.runOn(i-away, i) && p.isOneOf(i-away, leadingSorts) {
			return true
		}
		sort := i + away
		isIntroduced := func() bool {
			return p.isOneOf(sort-2, beforePlace) || p.isOneOf(sort-3, beforePlace) && p.runOn(sort-3, sort) || strings.ContainsFunc(p.word(i-1), unicode.IsDigit)
		}
		if p.runOn(i, sort) && (away == 1 && p.isOneOf(sort, plainSorts) || namesASort(strings.ToLower(p.word(sort)), r) && isIntroduced()) {
			return true
		}
	}
	first, _ := utf8.DecodeRuneInString(p.word(i))
	isPossessive := p.word(i+1) == "s"
	return unicode.IsUpper(first) && p.isOneOf(i-1, beforeTown) && !isPossessive || p.isInListedName(i, r)
}

// namesAColumn reports whether a word is in the heading of one of an import's remarks.
func (p phrase) namesAColumn(i int) bool {
	_, remarks, isRemark := strings.Cut(p.text[:p.spans[i][0]], report.RemarksFollow)
	own := remarks[strings.LastIndex(remarks, ";")+1:]
	rest, _, _ := strings.Cut(p.text[p.spans[i][1]:], ";")
	return isRemark && !strings.Contains(own, ":") && strings.Contains(rest, ": ")
}

func (p phrase) isInListedName(i int, r *rules.Rules) bool {
	for first := max(i-longestListed+1, 0); first <= i; first++ {
		for last := i; last < min(first+longestListed, len(p.spans)); last++ {
			if isListed(p.text[p.spans[first][0]:p.spans[last][1]], r) {
				return true
			}
		}
	}
	return false
}
