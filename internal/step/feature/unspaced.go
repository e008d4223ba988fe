package feature

import (
	"unicode"
	"unicode/utf8"
)

// isUnspaced reports whether r is of a script that is written without spaces between words.
func isUnspaced(r rune) bool {
	const firstOfThem, longVowel, narrowLongVowel = '\u0e00', 'ー', 'ｰ'
	return r >= firstOfThem && (r == longVowel || r == narrowLongVowel || r == 'ﾞ' || r == 'ﾟ' ||
		unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar))
}

func startsUnspaced(text string) bool {
	r, _ := utf8.DecodeRuneInString(text)
	return isUnspaced(r)
}

// unspacedWords holds the folded words of such scripts that the rules know as true, and their beginnings as false.
type unspacedWords map[string]bool

func (u unspacedWords) add(text string) {
	if !startsUnspaced(text) || utf8.RuneCountInString(text) < 2 {
		return
	}
	for end := range text {
		if !u[text[:end]] {
			u[text[:end]] = false
		}
	}
	u[text] = true
}

// longestAt returns the length of the longest known word that raw starts with, or 0.
func (r *reading) longestAt(raw string) (n int) {
	r.buffer = r.buffer[:0]
	for end := 0; end < len(raw); {
		letter, size := utf8.DecodeRuneInString(raw[end:])
		r.buffer, end = append(r.buffer, folded(letter)...), end+size
		var whole, begun bool
		for _, words := range []unspacedWords{r.gazetteer.unspaced, r.gazetteer.file.unspaced, r.gazetteer.ruled.unspaced} {
			is, begins := words[string(r.buffer)]
			whole, begun = whole || is, begun || begins
		}
		if !begun {
			break
		}
		if next, _ := utf8.DecodeRuneInString(raw[end:]); whole && !unicode.IsMark(next) {
			n = end
		}
	}
	return n
}

// addUnspaced splits a run of such a script at the words that the rules know.
func (r *reading) addUnspaced(p piece, tag bool) {
	from := 0
	add := func(to int) {
		if raw := p.raw[from:to]; raw != "" {
			r.add(raw, r.word(raw), p.gap, tag)
			from, p.gap = to, space
		}
	}
	for i := range p.raw {
		if i < from {
			continue
		}
		if n := r.longestAt(p.raw[i:]); n > 0 {
			add(i)
			add(i + n)
		}
	}
	add(len(p.raw))
}
