package calls

import (
	"bytes"
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const (
	// A sought word of stemLetters or more also finds the words that begin with it.
	stemLetters     = 4
	longStemLetters = 7
	// A phone is known by its last phoneDigits, however it is written.
	phoneDigits = 7
	// mostWordBytes is about 1,200 different words, which only a crowd or a flood has.
	mostWordBytes = 8 << 10
)

// appendPlain appends a text's words and numbers, without capitals or accents, and with a space after each. Each Chinese character is a word.
func appendPlain(plain []byte, text string) []byte {
	for _, r := range norm.NFKD.String(text) {
		switch r = unicode.ToLower(r); {
		case 'a' <= r && r <= 'z':
			plain = append(plain, byte(r))
		case r == 'đ':
			plain = append(plain, 'd')
		case r >= utf8.RuneSelf && unicode.Is(unicode.Han, r):
			plain = append(plain, " "+string(r)+" "...)
		case unicode.IsLetter(r) || unicode.IsDigit(r):
			plain = utf8.AppendRune(plain, r)
		case r < utf8.RuneSelf || !unicode.IsMark(r):
			plain = append(plain, ' ')
		}
	}
	return append(plain, ' ')
}

func isNumber(word string) bool {
	return !strings.ContainsFunc(word, func(r rune) bool { return r < '0' || r > '9' })
}

// wordSet has each word once, with a space on either side.
type wordSet string

func (s wordSet) with(texts ...string) wordSet {
	const usualBytes = 256
	all, sought := append(make([]byte, 0, usualBytes), max(s, " ")...), make([]byte, 0, usualBytes)
	add := func(word string) {
		sought = append(append(append(sought[:0], ' '), word...), ' ')
		if len(all)+len(word) < mostWordBytes && !bytes.Contains(all, sought) {
			all = append(all, sought[1:]...)
		}
	}
	for _, text := range texts {
		digits := ""
		for word := range strings.FieldsSeq(string(appendPlain(sought[:0], text))) {
			if add(word); !isNumber(word) {
				digits = ""
			} else if digits += word; len(digits) >= phoneDigits {
				digits = digits[len(digits)-phoneDigits:]
				add(digits)
			}
		}
	}
	return wordSet(all)
}

// Search holds what a row's words must all have.
type Search []string

// NewSearch returns an empty Search for a text without a word or a number.
func NewSearch(text string) (s Search) {
	for words := strings.Fields(string(appendPlain(nil, text))); len(words) > 0; {
		numbers := slices.IndexFunc(append(words, "end"), func(word string) bool { return !isNumber(word) })
		switch digits := strings.Join(words[:numbers], ""); {
		case len(digits) >= phoneDigits:
			s, words = append(s, " "+digits[len(digits)-phoneDigits:]+" "), words[numbers:]
		case numbers > 0 || utf8.RuneCountInString(words[0]) < stemLetters:
			s, words = append(s, " "+words[0]+" "), words[1:]
		default:
			s, words = append(s, " "+words[0]), words[1:]
		}
	}
	return s
}

func (s Search) finds(words wordSet) bool {
	return !slices.ContainsFunc(s, func(sought string) bool { return !strings.Contains(string(words), sought) })
}

// NamesAnotherTeam reports whether a search is an owner's name with another number, as "Boat 3" is beside "Boat 4",
// and none of the row's messages or notes can have those words side by side.
func (s Search) NamesAnotherTeam(row *Row) bool {
	hasPhrase := func(text string) bool {
		return strings.Contains(strings.Join(NewSearch(text), ""), strings.Join(s, ""))
	}
	showsAll := len(row.History) >= row.Version-row.Moved
	return s.differsByNumber(row.Owner) && showsAll && !slices.ContainsFunc(row.History, func(p Past) bool { return p.Message != nil && hasPhrase(p.Text) }) &&
		!slices.ContainsFunc(row.Decisions, func(d *Decision) bool { return hasPhrase(d.Note) })
}

func (s Search) differsByNumber(owner string) bool {
	team, last := NewSearch(owner), len(s)-1
	isNumbered := func(name Search) bool { return isNumber(strings.TrimSpace(name[last])) }
	return last > 0 && len(team) == len(s) && slices.Equal(team[:last], s[:last]) && isNumbered(s) && isNumbered(team) && team[last] != s[last]
}

// stemsOf returns what stands for a word in a filter. Each word that a sought one finds has the sought one's long stem as one of its two.
func stemsOf(word string) (short, long string) {
	short, long = word, word
	if isNumber(word) {
		return short, long
	}
	letters := 0
	for i := range word + " " {
		switch letters {
		case stemLetters:
			short, long = word[:i], word[:i]
		case longStemLetters:
			return short, word[:i]
		}
		letters++
	}
	return short, long
}

func (s wordSet) stems() iter.Seq[string] {
	return func(yield func(string) bool) {
		for word := range strings.FieldsSeq(string(s)) {
			if short, long := stemsOf(word); !yield(short) || long != short && !yield(long) {
				return
			}
		}
	}
}

func (s Search) stems() (stems []string) {
	for _, sought := range s {
		_, long := stemsOf(strings.TrimSpace(sought))
		stems = append(stems, long)
	}
	return stems
}
