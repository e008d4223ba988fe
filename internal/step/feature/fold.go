package feature

import (
	"strings"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"github.com/gosimple/unidecode"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// appendFolded appends a word as all its encodings and cases agree on it:
// decomposed, in lower case, and without accents or apostrophes.
func appendFolded(dst []byte, word string) []byte {
	for _, r := range word {
		switch {
		case 'A' <= r && r <= 'Z':
			dst = append(dst, byte(r)+'a'-'A')
		case isApostrophe(r):
		case r < utf8.RuneSelf:
			dst = append(dst, byte(r))
		default:
			dst = append(dst, folded(r)...)
		}
	}
	return dst
}

func isApostrophe(r rune) bool {
	return r == '\'' || r == '’' || r == '‘' || r == '´' || r == 'ʼ' || r == 'ʻ'
}

// foldPages remembers foldRune, for each block of characters that has been met.
var foldPages [(unicode.MaxRune + 1) / pageRunes]atomic.Pointer[[pageRunes]string]

const pageRunes = 128

func folded(r rune) string {
	slot := &foldPages[r/pageRunes]
	page := slot.Load()
	if page == nil {
		page = new([pageRunes]string)
		for i := range page {
			page[i] = foldRune(r/pageRunes*pageRunes + rune(i))
		}
		slot.Store(page)
	}
	return page[r%pageRunes]
}

// sameLetter joins the Arabic letters that keyboards and writers use for each other.
var sameLetter = strings.NewReplacer("ة", "ه", "ى", "ي", "ی", "ي", "ک", "ك", "ٱ", "ا", "ـ", "")

func foldRune(r rune) string {
	if r == 'º' || r == 'ª' { // these end ordinals
		return string(r)
	}
	var out strings.Builder
	for _, part := range sameLetter.Replace(norm.NFKD.String(cases.Fold().String(norm.NFKD.String(string(r))))) {
		switch {
		case unicode.In(part, unicode.Latin, unicode.Nd): // ø, ł, æ and other scripts' digits
			out.WriteString(romanised(string(part)))
		case unicode.IsLetter(part), unicode.IsMark(part) && !isAccent(part):
			out.WriteRune(part)
		}
	}
	return out.String()
}

// isAccent is true of a mark that people often leave out. Those of Indic scripts, Thai and kana tell words apart.
func isAccent(mark rune) bool {
	const voiced, halfVoiced = '\u3099', '\u309a'
	return mark != voiced && mark != halfVoiced && unicode.In(mark, unicode.Inherited, unicode.Hebrew, unicode.Arabic, unicode.Cyrillic)
}

// romanised returns a folded word in the letters a to z, if it can be.
func romanised(text string) string {
	if isASCII(text) {
		return text
	}
	roman := strings.Map(func(r rune) rune {
		if r < utf8.RuneSelf && (isLetter(byte(r)) || isDigit(byte(r))) {
			return unicode.ToLower(r)
		}
		return -1
	}, unidecode.Unidecode(norm.NFC.String(text)))
	if roman == "" {
		return text
	}
	return roman
}

// plainDigits writes the numbers of other scripts in ASCII.
func plainDigits(text string) string {
	if isASCII(text) {
		return text
	}
	return strings.Map(func(r rune) rune {
		switch {
		case r == '．' || r == '٫':
			return '.'
		case r == '－':
			return '-'
		case r >= utf8.RuneSelf && unicode.IsDigit(r) && len(folded(r)) == 1:
			return rune(folded(r)[0])
		}
		return r
	}, text)
}

func isASCII(text string) bool {
	for i := range len(text) {
		if text[i] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

// letterOffset returns where in raw the letter with the given index starts,
// counting those that appendFolded gives.
func letterOffset(raw string, index int) int {
	for i, r := range raw {
		letters := 1
		if isApostrophe(r) {
			letters = 0
		} else if r >= utf8.RuneSelf {
			letters = utf8.RuneCountInString(folded(r))
		}
		if letters > 0 && index <= 0 {
			return i
		}
		index -= letters
	}
	return len(raw)
}
