package feature

import (
	"slices"
	"strings"
)

// IsHouse reports whether a normalised name is a house's address.
func IsHouse(name string) bool {
	return strings.HasPrefix(name, houseMark) && strings.Contains(name, " "+houseKey)
}

// House is an address in its normalised parts. People often leave out the last two.
type House struct{ Number, Street, Direction, Sort string }

// HouseOf takes apart a name for which IsHouse is true.
func HouseOf(name string) (h House) {
	words := strings.Fields(name)
	for _, word := range words[1:] {
		switch {
		case word == houseKey:
		case directions[word] == word:
			h.Direction += word
		case slices.Contains(streetSorts, word) || otherSorts[word] == word:
			h.Sort += word
		default:
			h.Street += word
		}
	}
	h.Number = strings.TrimPrefix(words[0], houseMark)
	return h
}
