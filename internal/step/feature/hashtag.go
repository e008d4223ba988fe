package feature

import (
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

// The costs of the parts of a word that was written without spaces. They let a
// distinctive word be split off an unknown one ("pelican|bridge", "big|rusty"),
// but not a short or common word ("peli|can").
const (
	distinctiveCost = 2
	linkCost        = 3
	commonCost      = 4
	unknownCost     = 3 // plus one a letter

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
	var ends []int
	convincing := false
	for end := len(text); end > 0; end = best[end].from {
		ends = append(ends, utf8.RuneCountInString(text[:end]))
		from := best[end].from
		cost := best[end].cost - best[from].cost
		convincing = convincing || cost == distinctiveCost || cost == commonCost && end-from >= minDistinctive
	}
	if !convincing {
		return ends[:1] // "delmas" is not "del mas"
	}
	slices.Reverse(ends)
	return ends
}

func (e *Extractor) partCost(text string, from, end int) (cost int, ok bool) {
	part := text[from:end]
	w, last := e.vocabulary.words[part], end == len(text)
	switch {
	case !last && !utf8.RuneStart(text[end]), !last && isDigit(text[end]) && isDigit(text[end-1]):
		return 0, false
	case w != nil && w.class == modifier && len(part) >= minUnknownPart && !last:
		return distinctiveCost, true
	case len(part) >= minDistinctive && (e.gazetteer.words[part] || w != nil && (w.class == facility || w.class == telling)):
		return distinctiveCost, true
	case w != nil && w.class == link && len(part) > 1:
		return linkCost, true
	case w != nil && len(part) > 1, len(part) >= minUnknownPart && e.gazetteer.words[part]:
		return commonCost, true
	case isDigit(part[0]):
		c, _ := numeral(part)
		return distinctiveCost, c == modifier || c == number && isDigit(part[len(part)-1])
	}
	return unknownCost + len(part), len(part) >= minUnknownPart && !strings.ContainsAny(part, digits)
}

// letterOffset returns where in raw the letter with the given index starts,
// counting as appendFolded does.
func letterOffset(raw string, index int) int {
	for i, r := range raw {
		if isApostrophe(r) || unicode.Is(unicode.Mn, r) {
			continue
		}
		if index == 0 {
			return i
		}
		index--
	}
	return len(raw)
}
