package gloss

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/gosimple/unidecode"
	"golang.org/x/text/unicode/norm"
)

// Text is a message as words.
type Text struct {
	words []word
	// tail follows the last word.
	tail string
	// accented is true if its writer uses accents, and allTitled if every word has a capital.
	accented, allTitled bool
}

type word struct {
	// raw is the word as written, at offset in its text, and before is what parts it from the last.
	raw, before string
	offset      int
	// folded is in lower case without accents. marks has a bit for each sort of accent.
	folded, stem string
	marks        uint64
	// opens is true for the first word of a clause, and titled for one with a capital and then small letters.
	opens, titled bool
	// kept is true for one that must stay as it is, and native for one that the reader knows unglossed.
	kept, native bool
}

// joiners stand between words that are written as one.
const joiners = "-'’‘`´"

func isJoiner(between string) bool { return between != "" && strings.Trim(between, joiners) == "" }

func inWord(r rune) bool {
	return unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.Is(unicode.Mn, r)
}

// Split returns the words of a text. Hashtags, handles and web addresses are kept.
func Split(text string) *Text {
	t, lower, literal := new(Text), false, false
	for at := 0; ; {
		gap := strings.IndexFunc(text[at:], inWord)
		if gap < 0 {
			t.tail, t.allTitled = text[at:], len(t.words) > 3 && !lower
			return t
		}
		rest := text[at+gap:]
		w := newWord(rest[:len(rest)-len(strings.TrimLeftFunc(rest, inWord))])
		w.before, w.offset = text[at:at+gap], at+gap
		w.opens = at == 0 || strings.ContainsAny(w.before, ".,;:!?()\n") || strings.Contains(w.before, " - ")
		literal = literal && !strings.ContainsFunc(w.before, unicode.IsSpace) ||
			strings.HasSuffix(w.before, "#") || strings.HasSuffix(w.before, "@") || strings.HasPrefix(rest[len(w.raw):], "://")
		w.kept, lower = literal, lower || !w.titled && strings.ContainsFunc(w.raw, unicode.IsLower)
		t.words, t.accented = append(t.words, w), t.accented || w.marks != 0 && (!w.titled || w.opens)
		at = w.offset + len(w.raw)
		for i := len(t.words) - 1; w.titled && i > 0 && t.words[i].before == "-" && !t.words[i].kept; i-- {
			t.words[i].kept, t.words[i-1].kept = true, t.words[i-1].before != "-" || t.words[i-1].kept // "Port-au-Prince"
		}
	}
}

func newWord(raw string) word {
	first, size := utf8.DecodeRuneInString(raw)
	w := word{raw: raw, folded: strings.ToLower(raw), titled: unicode.IsUpper(first) && strings.ContainsFunc(raw[size:], unicode.IsLower)}
	if len(raw) == utf8.RuneCountInString(raw) {
		return w
	}
	for _, r := range norm.NFD.String(w.folded) {
		if r >= utf8.RuneSelf {
			w.marks |= 1 << (r % 64)
		}
	}
	w.folded = strings.ToLower(unidecode.Unidecode(norm.NFC.String(w.folded)))
	return w
}

func (w *word) isNumber() bool { return '0' <= w.raw[0] && w.raw[0] <= '9' }

func (w *word) asWritten() piece { return piece{w.before, w.raw, name} }

// spaced returns what parts w's gloss from the word before.
func (w *word) spaced() string {
	if isJoiner(w.before) {
		return " "
	}
	return w.before
}

// Keep marks the words that start between two offsets as a name.
func (t *Text) Keep(from, to int) {
	for i := range t.words {
		w := &t.words[i]
		w.kept = w.kept || from <= w.offset && w.offset < to
	}
}

// MarkNative marks the words that the reader knows unglossed. Those say nothing of a text's language,
// and are not taken for loose spellings.
func (t *Text) MarkNative(native func(folded string) bool) {
	for i := range t.words {
		w := &t.words[i]
		w.native = w.native || w.folded != "" && native(w.folded)
	}
}

// plainWords yields t's words, but for its names and numbers.
func (t *Text) plainWords(yield func(*word) bool) {
	for i := range t.words {
		w := &t.words[i]
		opensSentence := w.opens && !strings.Contains(w.before, ",")
		inName := !t.allTitled && w.titled && (!opensSentence || i+1 < len(t.words) && t.words[i+1].titled && !t.words[i+1].opens)
		if !w.kept && !inName && !w.isNumber() && !yield(w) {
			return
		}
	}
}

// Words returns the spellings of t's words, but for its names and numbers.
func (t *Text) Words() (folded []string) {
	for w := range t.plainWords {
		folded = append(folded, w.folded)
	}
	return folded
}

// Language returns the language that t is in, or nil for a native text or a language that has no file.
func (t *Text) Language() (best *Language) {
	const (
		fewestLetters = 4
		// mixedWords of a language show that a part of the text is in it.
		mixedWords = 4
	)
	top := 0
	for _, l := range All() {
		var all, known, own, ownWords, others int
		for w := range t.plainWords {
			letters := len(w.folded)
			switch all += letters; {
			case !l.knows(w):
				if w.native {
					others += letters
				}
			case w.native:
				known += letters
			default:
				known, own, ownWords = known+letters, own+letters, ownWords+1
			}
		}
		outweighsNative := own >= fewestLetters && 2*own > 3*others || ownWords >= mixedWords && 3*own > others
		if outweighsNative && 5*known >= 2*(all-others) && known > top {
			best, top = l, known
		}
	}
	return best
}
