package feature

import (
	"iter"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// gap is what stands between a word and the one before it.
type gap uint8

const (
	joined gap = iota // a hyphen, an underscore or nothing
	space
	edge // the start or end of a hashtag, a quotation mark or an emoji
	comma
	period   // a full stop, which may only end an abbreviation
	sentence // the start of the text, of a sentence or of a tag
)

// piece is a word as written.
type piece struct {
	raw     string
	gap     gap
	hashtag bool
	// asks is true before a question mark.
	asks bool
	// and is true after a sign that may join two streets, and numbered after a number sign.
	and, numbered bool
	// colon is true after one.
	colon bool
}

// pieces yields the words of text, without web addresses, handles and a
// terminal's escape codes.
func pieces(text string) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		next := piece{gap: sentence}
		for i := 0; i < len(text); {
			if skip := escapeLength(text[i:]); skip > 0 {
				i += skip
				continue
			}
			n := wordLength(text[i:])
			if skip := addressLength(text[i:], n); skip > 0 && (n > 0 || next.gap != joined) {
				i, next = i+skip, piece{gap: max(next.gap, comma)}
				continue
			}
			if n == 0 {
				r, size := utf8.DecodeRuneInString(text[i:])
				i += size
				next.after(r, text[i:])
				continue
			}
			next.raw, next.asks = text[i:i+n], opensWithQuestionMark(text[i+n:])
			if !yield(next) {
				return
			}
			i, next = i+n, piece{hashtag: next.hashtag}
		}
	}
}

func opensWithQuestionMark(text string) bool {
	for i := range len(text) {
		if b := text[i]; b != ' ' && b != '!' && b != '.' {
			return b == '?'
		}
	}
	return false
}

// after notes a character between words, which rest follows.
func (p *piece) after(r rune, rest string) {
	g := edge
	p.and = p.and || r == '&' || r == '/' || r == '@'
	p.colon = p.colon || r == ':'
	switch r {
	case '_':
		g = joined
	case '-', '‐':
		if g = joined; p.gap != joined {
			g = comma
		}
	case ' ', '\t', '\u00a0', '&':
		g = space
	case ',', ':', '(', ')', '[', ']', '–', '—', '|':
		g = comma
	case '.':
		g = period
	case '!', '?', ';', '\n', '\r', '¡', '¿', '…':
		g = sentence
	case '\'', '’':
		if p.gap == joined {
			g = space
		}
	case '#':
		// "Pier #12" has a number sign, not a hashtag.
		if n := wordLength(rest); n > 0 && isDigit(rest[0]) && strings.Trim(rest[:n-1], digits+"-") == "" && (n < 6 || isDigit(rest[n-1])) || len(rest) > 1 && rest[0] == ' ' && isDigit(rest[1]) {
			g, p.numbered = space, true
		} else {
			p.gap, p.hashtag = max(p.gap, edge), true
			return
		}
	}
	if p.hashtag && g > joined {
		g, p.hashtag = max(g, edge), false
	}
	p.gap = max(p.gap, g)
}

// wordLength returns the length of the word that text starts with. Apostrophes
// stay inside a word, except after an elided article as in "l'eau". So do the
// marks inside a number, as in "10:30" and "555-0100". A run of a script without spaces is one word.
func wordLength(text string) int {
	n, unspaced := 0, text != "" && text[0] >= utf8.RuneSelf && startsUnspaced(text)
	for n < len(text) {
		if b := text[n]; (isLetter(b) || isDigit(b)) && !unspaced {
			n++
			continue
		}
		r, size := utf8.DecodeRuneInString(text[n:])
		if isUnspaced(r) != unspaced && !unicode.IsMark(r) {
			break
		}
		if !isWordRune(r, n > 0) && (n == 0 || !continuesWord(text[:n], r, text[n+size:])) {
			break
		}
		n += size
	}
	return n
}

// isWordRune is false at a word's start for a letter that folds to nothing, such as the apostrophe in "ʼ05".
func isWordRune(r rune, inside bool) bool {
	switch {
	case r < utf8.RuneSelf:
		return false
	case unicode.IsLetter(r) || unicode.IsDigit(r):
		return inside || !isApostrophe(r) && folded(r) != ""
	}
	return inside && unicode.IsMark(r) && !unicode.Is(unicode.Variation_Selector, r)
}

func continuesWord(before string, r rune, rest string) bool {
	if r == ' ' || rest == "" {
		return false
	}
	const softHyphen, nonJoiner, joiner = '\u00ad', '\u200c', '\u200d'
	if isApostrophe(r) || r == softHyphen || r == nonJoiner || r == joiner {
		next, _ := utf8.DecodeRuneInString(rest)
		return unicode.IsLetter(next) && (len(before) > 1 || !strings.Contains("lLdD", before))
	}
	return isDigit(before[0]) && isDigit(before[len(before)-1]) && isDigit(rest[0]) && strings.ContainsRune(numberMarks, r)
}

// addressLength returns the length of the web address, mail address or handle
// that text starts with, or 0. Its first word has n bytes.
func addressLength(text string, n int) int {
	rest := text[n:]
	if n == 0 && strings.HasPrefix(text, "///") { // three words of what3words
		return len(text) - len(strings.TrimLeftFunc(text, func(r rune) bool { return !unicode.IsSpace(r) }))
	}
	if rest == "" || rest[0] == ' ' {
		return 0
	}
	handle := rest[0] == '@' && wordLength(rest[1:]) > 0
	if !handle && !strings.HasPrefix(rest, "://") && (rest[0] != '.' || !strings.EqualFold(text[:n], "www")) {
		return 0
	}
	if end := strings.IndexFunc(text, unicode.IsSpace); end >= 0 {
		text = text[:end]
	}
	if handle && n > 0 && !strings.Contains(strings.TrimRight(text, "."), ".") {
		return 0
	}
	return len(text)
}

// escapeCode matches a terminal's control sequence, command string or short escape.
var escapeCode = regexp.MustCompile(`^(?:(?:\x1b\[|\x{9b})[0-?]*[ -/]*[@-~]|\x1b[\]PX^_][^\a\x1b]*(?:\a|\x1b\\)|\x1b[ -/]*[0-~])`)

// escapeLength returns the length of the escape code that text starts with, or 0.
func escapeLength(text string) int {
	if text[0] != '\x1b' && !strings.HasPrefix(text, "\u009b") {
		return 0
	}
	return len(escapeCode.FindString(text))
}

// letterCase is how a word is capitalised.
type letterCase uint8

const (
	caseless letterCase = iota // digits, a script without case, or ALL CAPS
	lower
	title
)

func caseOf(raw string) letterCase {
	first, size := utf8.DecodeRuneInString(raw)
	switch {
	case unicode.IsLower(first):
		return lower
	case unicode.IsUpper(first) && strings.ContainsFunc(raw[size:], unicode.IsLower):
		return title
	}
	return caseless
}

// numberStart returns where the number starts in a word such as "route9", or 0
// for any other word.
func numberStart(raw string) int {
	if !isDigit(raw[len(raw)-1]) {
		return 0
	}
	if letters := strings.TrimRight(raw, digits); !strings.ContainsAny(letters, digits) {
		return len(letters)
	}
	return 0
}
