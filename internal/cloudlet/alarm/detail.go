package alarm

import (
	"slices"
	"strings"
	"unicode"

	"crest/internal/model/call"
	"crest/internal/step/address"
	"crest/internal/step/feature"
)

// ordinals tell floors and doors apart as numbers do.
var ordinals = strings.Fields(`
	ground first second third fourth fifth sixth seventh eighth ninth tenth top basement front rear
	baja primer primero primera segundo segunda tercer tercero tercera cuarto cuarta quinto quinta sexto sexta sótano`)

// detailOf returns all that may tell a report's household from another at the same house: the other words of its
// place and of its address, and the numbers and lone capitals of its text. Most of them tell nothing, which costs only a row.
func detailOf(got *reading, c *call.Call) string {
	ofHouse := call.WordsOf(c.House)
	for _, p := range got.Phrases {
		if p.Address {
			ofHouse = append(ofHouse, slices.DeleteFunc(call.WordsOf(strings.ToLower(p.Text)), isNumber)...)
		}
	}
	detail := append(placeDetail(got), strings.Fields(address.Of(c).Rest)...)
	for i, word := range call.WordsOf(phoneNumber.ReplaceAllString(got.Report.Text, " ")) {
		lower := strings.ToLower(word)
		if loneCapital := i > 0 && len(word) == 1 && word != lower && word != "I"; loneCapital || isNumber(word) || slices.Contains(ordinals, lower) {
			detail = append(detail, lower)
		}
	}
	slices.Sort(detail)
	detail = slices.DeleteFunc(slices.Compact(detail), func(word string) bool { return slices.Contains(ofHouse, word) })
	return clip(strings.Join(detail, " "), maxContactBytes)
}

// placeDetail returns the words of the place box that do more than point.
func placeDetail(got *reading) (detail []string) {
	for _, word := range call.WordsOf(got.Report.Place) {
		if lower := strings.ToLower(word); len(word) == 1 || !slices.Contains(pointingWords, lower) && !feature.IsStreetSort(lower) {
			detail = append(detail, lower)
		}
	}
	return detail
}

func isNumber(word string) bool { return strings.ContainsFunc(word, unicode.IsDigit) }
