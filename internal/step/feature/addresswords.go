package feature

import "slices"

// IsUnitWord reports whether a word in lower case stands before the number of a flat, a room or a lot.
func IsUnitWord(word string) bool { return slices.Contains(unitWords, word) }

// IsNumberWord reports whether a word in lower case may stand before a house's number, as "No." does.
func IsNumberWord(word string) bool { return slices.Contains(numberWords, word) }
