package streets

import (
	"slices"
	"strings"

	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/step/feature"
)

// besideWords put a trouble next to what follows.
//
//nolint:misspell // Spanish, French and Haitian Creole
var (
	besideWords = strings.Fields("near nearby by behind beside opposite across next past around close outside " +
		"cerca junto detrás detras frente enfrente lado près pres derrière derriere face côté bò kote dèyè")
	// joiningWords stand between such a word and the place: "across from", "al lado de".
	joiningWords = strings.Fields("to from of door de del du des a al à")
)

// IsBeside reports whether a call gives its address or building only as a landmark, or as a place that was left.
func IsBeside(c *call.Call) bool {
	typed := *c
	typed.Text, _, _ = strings.Cut(c.Text, report.RemarksFollow)
	text, place := wordsOf(typed.Text), wordsOf(c.Place)
	first := slices.IndexFunc(text, func(word string) bool { return slices.Contains(place, word) && !slices.Contains(joiningWords, word) })
	if slices.Contains(besideWords, text.before(first, articles, joiningWords)) {
		return true
	}
	if !feature.IsHouse(c.House) {
		return false
	}
	number := feature.HouseOf(c.House).Number
	return disownsAddress(&typed, number) || mayBeAwayFromHome(typed.Text, number)
}
