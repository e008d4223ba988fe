package feature

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// humpLength returns the length of the first part of a word in CamelCase, as
// in "PelicanBridge", "NOLAFlood", "Route9Closed" and "5thStreet". A word with
// no lower case letter after a capital, such as a code, is one part.
func humpLength(raw string) int {
	var before rune
	for i, r := range raw {
		if i > 0 && unicode.IsUpper(r) {
			next, _ := utf8.DecodeRuneInString(raw[i+utf8.RuneLen(r):])
			if unicode.IsLower(before) || unicode.IsLower(next) {
				return i
			}
		}
		before = r
	}
	return len(raw)
}

// partLength is humpLength, except that the initials in "ABflood" and "COtraffic" keep their last letter.
func (r *reading) partLength(raw string) int {
	n := humpLength(raw)
	if n < len(raw) && caseOf(raw[:n]) == caseless && isLetter(raw[n]) {
		if next := raw[n : n+humpLength(raw[n:])]; len(next) > minDistinctive && !r.word(next).spelt() && r.word(next[1:]).spelt() {
			n++
		}
	}
	return n
}

// The costs of the parts of a word that was written without spaces. They let a
// distinctive word be split off an unknown one ("pelican|bridge", "big|rusty"),
// but not a short or common word ("peli|can").
const (
	closingCost     = 0 // a facility at the end
	distinctiveCost = 2
	linkCost        = 3
	commonCost      = 4
	unknownCost     = 3 // plus one a letter

	initialsBytes  = 2
	minUnknownPart = 3
	minDistinctive = 4
	minSplitBytes  = 5
)

// splitPoints returns where the parts of a folded word end, in letters, by the
// cheapest way to make it of known words and unknown stretches.
func (e *Extractor) splitPoints(text string) []int {
	type split struct{ cost, from int }
	best := make([]split, len(text)+1)
	for end := 1; end <= len(text); end++ {
		best[end].cost = unknownCost * maxWordBytes * 2
		for from := range end {
			cost, ok := e.partCost(text, from, end)
			if ok && best[from].cost+cost < best[end].cost {
				best[end] = split{best[from].cost + cost, from}
			}
		}
	}
	var parts []segment
	for end := len(text); end > 0; end = best[end].from {
		from := best[end].from
		parts = append(parts, segment{e.partWord(text[from:end]), end - from, end, best[end].cost - best[from].cost})
	}
	slices.Reverse(parts)
	if !convincing(parts) {
		parts = parts[len(parts)-1:]
	}
	var ends []int
	for _, p := range keepNameWhole(parts) {
		ends = append(ends, utf8.RuneCountInString(text[:p.end]))
	}
	return ends
}

// segment is a stretch of a word that was written without spaces.
type segment struct {
	word            *word // nobody's if it is not in the lexicon
	size, end, cost int
}

func (p segment) known() bool { return p.word != nobody.own }

// convincing is false for "del|mas", which is more likely one name, and true
// for "sin|luz".
func convincing(parts []segment) bool {
	allKnown := !slices.ContainsFunc(parts, func(p segment) bool { return !p.known() })
	return slices.ContainsFunc(parts, func(p segment) bool {
		return p.cost <= distinctiveCost || p.cost == commonCost && (p.size >= minDistinctive || allKnown && p.word.sense.supplies != 0)
	})
}

// keepNameWhole joins the parts beside a facility if they look like the pieces
// of one word: "over|look|bridge", "bright|on|street".
func keepNameWhole(parts []segment) []segment {
	from, to := 0, len(parts)
	switch {
	case parts[to-1].word.class == facility:
		to--
	case parts[0].word.class == facility:
		from++
	default:
		return parts
	}
	// "#lexingtonmall" starts with no article, but "#puentedelacruz" has two.
	for from < to && (parts[from].word.class == link && (from > 0 || parts[from].size >= minUnknownPart) || parts[from].word.sense.roles&slogan != 0) {
		from++
	}
	shattered := false
	for _, p := range parts[from:to] {
		if p.word.class == telling || p.word.listed || p.word.class == modifier && p.size > minUnknownPart || p.cost == distinctiveCost && !p.known() {
			return parts
		}
		shattered = shattered || p.known() && (p.word.class == stop || p.word.class == link) || !p.known() && p.size <= minDistinctive
	}
	if !shattered {
		return parts
	}
	return slices.Delete(parts, from, to-1)
}

// partWord returns the word of the lexicon that text is, or is the plural of.
func (e *Extractor) partWord(text string) *word {
	w := e.vocabulary.words[text]
	if w == nil && len(text) > minDistinctive {
		w = e.vocabulary.words[strings.TrimSuffix(text, "s")]
	}
	return cmp.Or(w, nobody.own)
}

func (e *Extractor) partCost(text string, from, end int) (cost int, ok bool) {
	part := text[from:end]
	w, last := e.partWord(part), end == len(text)
	switch {
	case !last && !utf8.RuneStart(text[end]), !last && isDigit(text[end]) && isDigit(text[end-1]):
		return 0, false
	case w.class == facility && len(part) >= minDistinctive && last:
		return closingCost, true
	case w.sense.roles&slogan != 0 && (from == 0 || last):
		return distinctiveCost, true
	case w.class == modifier && len(part) >= minUnknownPart && !last:
		return distinctiveCost, true
	case len(part) >= minDistinctive && (e.gazetteer.lists(keyOf(part)) || w.class == facility || w.class == telling || w.noun || w.sense.roles&storm != 0):
		return distinctiveCost, true
	case w.class == link && len(part) > 1:
		return linkCost, true
	case w != nobody.own && len(part) > 1, len(part) >= minUnknownPart && e.gazetteer.lists(part):
		return commonCost, true
	case from == 0 && end == initialsBytes && len(text) >= end+minSplitBytes && e.partWord(text[end:]).sense.words != 0: // "abflood"
		return unknownCost, true
	case isDigit(part[0]):
		c, _ := numeral(part)
		return distinctiveCost, c == modifier || c == number && isDigit(part[len(part)-1])
	}
	return unknownCost + len(part), len(part) >= minUnknownPart && !strings.ContainsAny(part, digits)
}
