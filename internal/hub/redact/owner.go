package redact

import (
	"regexp"
	"slices"
	"strings"
)

// callSign is one or two words and a short number. A house number with its street's sort is none.
var callSign = regexp.MustCompile(`^\pL+(?: \pL+)?[ -]\d{1,3}$`)

// Owner is Text for who has a call or an incident, and keeps a name such as "Boat 3".
func Owner(name string) string {
	lower := strings.ToLower(name)
	isAddress := streetBehind.MatchString(lower+" ") || slices.ContainsFunc(strings.Fields(lower), func(word string) bool { return slices.Contains(ways, word) })
	if callSign.MatchString(name) && !isAddress {
		return name
	}
	return Text(name)
}
