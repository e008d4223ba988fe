package sense

import (
	_ "embed" // for the things
	"strings"
	"sync"
)

//go:embed things.txt
var thingsFile string

// things holds the line of things.txt that each word is on, counted from 1.
var things = sync.OnceValue(func() map[string]int {
	all, last, n := map[string]int{}, "", 0
	for head, word := range listed(thingsFile) {
		if head != last {
			last, n = head, n+1
			all[head] = n
		}
		all[word] = n
	}
	return all
})

// ThingOf returns a number from 1 that the words for one thing share, or 0 for a word that things.txt lacks.
func ThingOf(text string) int {
	if n := things()[text]; n != 0 {
		return n
	}
	return things()[strings.TrimSuffix(text, "s")]
}
