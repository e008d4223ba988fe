package catalog

import (
	"math/bits"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const (
	// shortestMisspelt is the length of the shortest word in which a typo is
	// forgiven. Shorter words that differ by a letter are usually other words.
	shortestMisspelt = 5
	// maxAlike bounds the work of a look-up when many names share a half.
	maxAlike = 64
)

// Spellings finds the known name that a name misspells. One edit leaves a name's
// first or last half whole, so names are indexed by their halves.
type Spellings map[uint64][]spelling

// spelling is a name with the set of its letters, which rules out most names without a look at them.
type spelling struct {
	name    string
	letters uint64
}

func lettersOf(name string) (letters uint64) {
	for i := range len(name) {
		letters |= 1 << (name[i] % 64)
	}
	return letters
}

// halves returns hashes of the first and last half of a name that is looked up with some length.
func halves(name string, length int) [2]uint64 {
	n := (length - 1) / 2
	return [2]uint64{xxhash.Sum64String(name[:n]) + uint64(length), xxhash.Sum64String(name[len(name)-n:]) - uint64(length)}
}

// Add makes name known. A name with a digit is never taken to be misspelt.
func (s Spellings) Add(name string) {
	if len(name) < shortestMisspelt || hasDigit(name) {
		return
	}
	for length := len(name) - 1; length <= len(name)+1; length++ {
		for _, h := range halves(name, length) {
			if len(s[h]) < maxAlike {
				s[h] = append(s[h], spelling{name, lettersOf(name)})
			}
		}
	}
}

// Near appends to found the known names that are one typo from name.
func (s Spellings) Near(found []string, name string) []string {
	if len(name) < shortestMisspelt-1 || hasDigit(name) {
		return found
	}
	letters := lettersOf(name)
	for i, h := range halves(name, len(name)) {
		for _, known := range s[h] {
			if bits.OnesCount64(letters^known.letters) > 2 {
				continue
			}
			if (i == 0 || !strings.HasPrefix(known.name, name[:(len(name)-1)/2])) && OneTypo(name, known.name) {
				found = append(found, known.name)
			}
		}
	}
	return found
}

// OneTypo reports whether a and b differ by one letter added, changed or swapped
// with the next, in a word long enough to be recognised all the same.
func OneTypo(a, b string) bool {
	if len(a) < len(b) {
		a, b = b, a
	}
	i := 0
	for i < len(b) && a[i] == b[i] {
		i++
	}
	shortest := shortestMisspelt
	if strings.Contains(b, " ") {
		shortest-- // the other words bear it out
	}
	switch {
	case i == len(a) || len(a) > len(b)+1 || isDigit(a[i]):
		return false
	case len(a) > len(b):
		return a[i+1:] == b[i:] && (a[i] == ' ' || wordLength(a, i) >= shortest)
	case a[i+1:] == b[i+1:]:
		// Of all typos, a changed letter is the likeliest to be another name, above all a first letter.
		return !isDigit(b[i]) && i > 0 && a[i-1] != ' ' && wordLength(a, i) > shortestMisspelt
	}
	return a[i] == b[i+1] && a[i+1] == b[i] && a[i+2:] == b[i+2:] && wordLength(a, i) >= shortest
}

func hasDigit(name string) bool {
	for i := range len(name) {
		if isDigit(name[i]) {
			return true
		}
	}
	return false
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// wordLength returns the length of the word that holds s[i].
func wordLength(s string, i int) int {
	after, _, _ := strings.Cut(s[i:], " ")
	return i - strings.LastIndexByte(s[:i], ' ') - 1 + len(after)
}
