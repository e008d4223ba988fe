package feature

import (
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// appendFolded appends a word in lower case, without accents or apostrophes.
func appendFolded(dst []byte, word string) []byte {
	for i, r := range word {
		switch {
		case 'A' <= r && r <= 'Z':
			dst = append(dst, byte(r)+'a'-'A')
		case isApostrophe(r):
		case r < utf8.RuneSelf:
			dst = append(dst, byte(r))
		case !unicode.Is(unicode.Mn, r):
			if parts := norm.NFD.PropertiesString(word[i:]).Decomposition(); parts != nil {
				r, _ = utf8.DecodeRune(parts)
			}
			dst = utf8.AppendRune(dst, unicode.ToLower(r))
		}
	}
	return dst
}

func isApostrophe(r rune) bool { return r == '\'' || r == '’' }

// endings are the regular inflections of English and Spanish, each with what
// the base form ends in.
var endings = []struct {
	inflected, base string
	verb            bool
}{
	{"s", "", false}, {"es", "", false}, {"ies", "y", false}, {"a", "o", false}, {"as", "o", false},
	{"ed", "e", true}, {"ed", "", true}, {"ing", "e", true}, {"ing", "", true},
}

// minStem keeps "bed" from being a form of "be".
const minStem = 3

// bases yields the words that text may be a form of, and whether as a verb.
func bases(text string) iter.Seq2[string, bool] {
	return func(yield func(string, bool) bool) {
		for _, e := range endings {
			stem, ok := strings.CutSuffix(text, e.inflected)
			if ok && len(stem) >= minStem && !yield(stem+e.base, e.verb) {
				return
			}
		}
	}
}

// verbEndings mark most verbs and adverbs of English and Spanish, and few names.
var verbEndings = []string{"ing", "ed", "ando", "iendo", "amos", "emos", "aron", "ieron", "mente"}

func looksLikeVerb(text string) bool {
	return slices.ContainsFunc(verbEndings, func(ending string) bool {
		return strings.HasSuffix(text, ending) && len(text) > len(ending)+minStem
	})
}

// edit is how one spelling differs from another, the likeliest typo last.
type edit uint8

const (
	unrelated edit = iota
	changed        // a letter replaced or added, which often makes another real word
	dropped        // a letter left out
	slipped        // two letters swapped, or one doubled
)

// editBetween returns the single edit that turns want into typed. The first
// letter may only be swapped: typists rarely miss it, and real words often
// differ in nothing else.
func editBetween(typed, want string) edit {
	i := 0
	for i < len(typed) && i < len(want) && typed[i] == want[i] {
		i++
	}
	t, w := typed[i:], want[i:]
	switch {
	case len(t) == len(w) && len(t) >= 2 && t[0] == w[1] && t[1] == w[0] && t[2:] == w[2:]:
		return slipped
	case i == 0:
		return unrelated
	case len(t) == len(w)+1 && t[1:] == w && t[0] == typed[i-1]:
		return slipped
	case len(t)+1 == len(w) && t == w[1:]:
		return dropped
	case len(t) == len(w)+1 && t[1:] == w, len(t) == len(w) && len(t) > 0 && t[1:] == w[1:]:
		return changed
	}
	return unrelated
}

// minTypoLength is the shortest word in which each edit is taken for a typo.
var minTypoLength = [...]int{slipped: 4, dropped: 5, changed: 6}

// speller finds the word that a typo stands for. One edit leaves a word's first
// two or last two letters alone, so each word is filed under both pairs.
type speller map[[3]byte][]string

func spellerKeys(text string) [2][3]byte {
	return [2][3]byte{{'^', text[0], text[1]}, {'$', text[len(text)-2], text[len(text)-1]}}
}

func (s speller) add(text string) {
	if len(text) >= minTypoLength[slipped] && !strings.ContainsAny(text, digits) {
		for _, key := range spellerKeys(text) {
			s[key] = append(s[key], text)
		}
	}
}

// correct returns the word that typed is likeliest to be, the first in the
// alphabet among equals.
func (s speller) correct(typed string) (best string, how edit) {
	if len(typed) < minTypoLength[slipped] || strings.ContainsAny(typed, digits) {
		return "", unrelated
	}
	for _, key := range spellerKeys(typed) {
		for _, want := range s[key] {
			if len(want) > len(typed)+1 || len(want) < len(typed)-1 {
				continue
			}
			e := editBetween(typed, want)
			if len(want) >= minTypoLength[e] && (e > how || e == how && want < best) {
				best, how = want, e
			}
		}
	}
	return best, how
}
