package feature

import "strings"

// IsHouse reports whether a normalised name is a house's address.
func IsHouse(name string) bool {
	return strings.HasPrefix(name, houseMark) && strings.Contains(name, " "+houseKey)
}
