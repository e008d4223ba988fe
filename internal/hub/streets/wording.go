package streets

import (
	"regexp"
	"slices"
	"strings"

	"crest/internal/model/call"
)

// A text may give an address and still be about another place. Such a call keeps its words, and gets no position.

//nolint:misspell // Spanish and French
var (
	word     = regexp.MustCompile(`[\pL\d]+`)
	postcode = regexp.MustCompile(`\b\d{5}\b`)

	// placing words put a trouble at what follows.
	placing  = strings.Fields("at in on inside en dans au à nan")
	articles = strings.Fields("the our my el la le un una")
	// displacing words make what follows a place that was left or is still to be reached, or else make its number a count or a flat's.
	displacing = strings.Fields("left leaving fled evacuated not longer from to toward towards of apt apartment unit room lot " +
		"no de desde hacia dejamos pas quitté kite")
)

type wording []string

func wordsOf(text string) wording { return word.FindAllString(strings.ToLower(text), -1) }

// before returns the last word before the i-th that is not among some, or nothing.
func (w wording) before(i int, skipped ...[]string) string {
	for _, word := range slices.Backward(w[:max(i, 0)]) {
		if !slices.Contains(slices.Concat(skipped...), word) {
			return word
		}
	}
	return ""
}

// disownsAddress reports whether the words that lead up to a call's address say that it is not the scene.
func disownsAddress(c *call.Call, number string) bool {
	text := wordsOf(c.Text)
	i := slices.Index(text, number)
	summons := slices.ContainsFunc(text[:max(i, 0)], func(word string) bool { return word == "send" || word == "come" })
	lead := text.before(i, wordsOf(c.Place), placing, articles)
	return slices.Contains(displacing, lead) && (lead != "to" || !summons)
}

// mayGiveAnotherPlace reports whether the name beside a call's address may be its town, or where its trouble really is.
func mayGiveAnotherPlace(c *call.Call) bool {
	text, name := wordsOf(c.Text), strings.Fields(c.Area)
	if len(name) == 0 {
		return false
	}
	i := slices.IndexFunc(text, func(word string) bool {
		return slices.ContainsFunc(name, func(stem string) bool { return strings.HasPrefix(word, stem) })
	})
	lead, isBuilding := text.before(i, articles), c.Area == c.Name
	hasCapital, followsAddress := !strings.Contains(c.Text, name[0]), slices.Contains(wordsOf(c.Place), lead)
	return slices.Contains(placing, lead) || !isBuilding && (hasCapital || followsAddress)
}
