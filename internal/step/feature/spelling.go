package feature

import (
	"slices"
	"strings"
)

// ending is a regular inflection, with what the base form ends in.
type ending struct {
	inflected, base string
	verb            bool
}

// endings holds those of English and Spanish by their last letter.
var endings = func() (byLast [256][]ending) {
	for _, group := range []struct {
		base, inflected string
		verb            bool
	}{
		{"", "s es", false},
		{"y", "ies", false},
		{"o", "a as", false},
		{"e", "ed ing", true},
		{"", "ed ing", true},
		{"ar", "a o an en amos aron aba ando ado ada ados adas", true},
		{"er", "e io en emos imos ieron iendo ido ida idos idas", true},
		{"ir", "e io en imos ieron iendo ido ida idos idas", true},
	} {
		for inflected := range strings.FieldsSeq(group.inflected) {
			last := inflected[len(inflected)-1]
			byLast[last] = append(byLast[last], ending{inflected, group.base, group.verb})
		}
	}
	return byLast
}()

// minStem keeps "bed" from being a form of "be".
const minStem = 3

// verbEndings mark most verbs and adverbs of English and Spanish, and few names.
var verbEndings = []string{"ing", "ed", "ando", "iendo", "amos", "emos", "aron", "ieron", "mente"}

func looksLikeVerb(text string) bool {
	return slices.ContainsFunc(verbEndings, func(ending string) bool {
		return strings.HasSuffix(text, ending) && len(text) > len(ending)+minStem
	})
}

// unstretched returns what a word such as "heeelppp" may stand for: each long run of a letter is two, or else each is one.
func unstretched(text string) []string {
	var two, one []byte
	for rest := text; rest != ""; {
		run := 1
		for run < len(rest) && rest[run] == rest[0] {
			run++
		}
		if two = append(two, rest[:min(run, 2)]...); run == 2 {
			one = append(one, rest[0])
		}
		one, rest = append(one, rest[0]), rest[run:]
	}
	if len(two) == len(text) {
		return nil
	}
	return []string{string(two), string(one)}
}

// edit is how one spelling differs from another, the likeliest typo last.
type edit uint8

const (
	unrelated edit = iota
	changed        // a letter replaced or added, which often makes another real word
	dropped        // a letter left out
	slipped        // two letters swapped, or one doubled
)

// minLongWord is the length from which few words are one letter from another.
const minLongWord = 9

// editBetween returns the single edit that turns want into typed. The first
// letter may only be swapped, or dropped from a long word: typists rarely miss
// it, and real words often differ in nothing else.
func editBetween(typed, want string) edit {
	i := 0
	for i < len(typed) && i < len(want) && typed[i] == want[i] {
		i++
	}
	t, w := typed[i:], want[i:]
	switch {
	case len(t) == len(w) && len(t) >= 2 && t[0] == w[1] && t[1] == w[0] && t[2:] == w[2:]:
		return slipped
	case i == 0 && len(w) >= minLongWord && t == w[1:]:
		return changed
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
// A gazetteer may have very many, so the words under a pair are one text, a word to a line.
type speller map[[3]byte]*strings.Builder

func (s speller) file(key [3]byte, text string) {
	if s[key] == nil {
		s[key] = &strings.Builder{}
	}
	s[key].WriteString(text + "\n")
}

func spellerKeys(text string) [2][3]byte {
	return [2][3]byte{{'^', text[0], text[1]}, {'$', text[len(text)-2], text[len(text)-1]}}
}

func (s speller) add(text string) {
	if len(text) >= minTypoLength[slipped] && !strings.ContainsAny(text, digits) {
		for _, key := range spellerKeys(text) {
			s.file(key, text)
		}
		// The exception is a swap in the middle of four letters: "frie".
		if swapped := [3]byte{'^', text[0], text[2]}; len(text) == 4 {
			s.file(swapped, text)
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
		if s[key] == nil {
			continue
		}
		for line := range strings.Lines(s[key].String()) {
			want := line[:len(line)-1]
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
