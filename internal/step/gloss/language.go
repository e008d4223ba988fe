package gloss

import (
	"embed"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
)

//go:embed languages/*.txt languages/*.pairs
var files embed.FS

// All returns the languages that have a file.
var All = sync.OnceValue(func() (all []*Language) {
	names, _ := fs.Glob(files, "languages/*.txt") // The pattern is valid, and the files are embedded.
	for _, file := range names {
		text, _ := files.ReadFile(file)
		pairs, _ := files.ReadFile(strings.TrimSuffix(file, ".txt") + ".pairs") // A language need have none.
		l, err := Parse(strings.TrimSuffix(path.Base(file), ".txt"), string(text), string(pairs))
		if err != nil {
			panic(file + ": " + err.Error())
		}
		all = append(all, l)
	}
	return all
})

// Lists reports whether some language has a spelling in lower case, without accents.
func Lists(folded string) bool {
	return slices.ContainsFunc(All(), func(l *Language) bool { return l.knows(&word{folded: folded}) })
}

// Language is a glossary. It never changes, and is safe for concurrent use.
type Language struct {
	// Code is its file's name, such as "fr", and Source the text of its files.
	Code, Source string
	// Sexed is true if it has two words for "he" and "she".
	Sexed bool

	// tones is true if an accent makes another word.
	tones                                bool
	plurals, endings, prefixes, suffixes []string
	respell                              *strings.Replacer
	// spellings has all the words of its entries. It is false for one that is only clipped.
	spellings map[string]bool
	// phrases takes megabytes, so it is worked out when a text first needs it. Telling a text's language does not.
	phrases func() *phrases
}

// phrases is what it takes to put a text in English.
type phrases struct {
	// entries holds them by the stem of their first word.
	entries map[string][]*entry
	// usage is nil without a file of pairs.
	usage *usage
}

// entry is a phrase with its English.
type entry struct {
	words   []word
	english string
	// class is that of its section. context, unless empty, is the class that it must follow, or start or end.
	class, context string
	move           byte
	// clipped is true if its words have lost their accented letters.
	clipped bool
}

// An English word may go back before the last phrase, or ahead of the next.
const back, ahead = '<', '>'

// Parse reads a language's file, and its file of pairs, which may be empty.
func Parse(code, source, pairs string) (*Language, error) {
	l := &Language{Code: code, Source: source + pairs, spellings: map[string]bool{}}
	source, pairs = l.Source[:len(source)], l.Source[len(source):]
	err := l.read(source, func(e *entry) {
		for _, w := range e.words {
			l.spellings[w.folded] = l.spellings[w.folded] || !e.clipped
		}
	})
	l.phrases = sync.OnceValue(func() *phrases { return phrasesOf(source, pairs) })
	return l, err
}

// phrasesOf reads a file that Parse has accepted.
func phrasesOf(source, pairs string) *phrases {
	p := &phrases{entries: map[string][]*entry{}}
	var listed, clipped []*entry
	_ = new(Language).read(source, func(e *entry) {
		if e.clipped {
			clipped = append(clipped, e)
		} else {
			listed = append(listed, e)
		}
	})
	for _, e := range slices.Concat(listed, clipped) { // which yield to real words
		if len(e.words) > 0 {
			p.entries[e.words[0].stem] = append(p.entries[e.words[0].stem], e)
		}
	}
	if pairs != "" {
		p.usage = newUsage(pairs, listed)
	}
	return p
}

// read takes l's settings from its file, and passes on each entry.
func (l *Language) read(source string, use func(*entry)) error {
	l.respell = strings.NewReplacer()
	var section *entry
	for n, line := range strings.Split(source, "\n") {
		var err error
		switch line = strings.TrimSpace(line); {
		case line == "" || line[0] == '#':
		case line[0] == '[':
			class, context, _ := strings.Cut(strings.Trim(line, "[]"), "@")
			section = &entry{class: strings.TrimSpace(class), context: strings.TrimSpace(context)}
		case section == nil:
			err = l.set(line)
		default:
			err = eachPhrase(line, *section, func(e entry, phrase string) {
				whole := l.withWords(e, phrase)
				use(whole)
				if e.clipped = true; l.tones || clip(phrase) == phrase {
					return
				}
				if short := l.withWords(e, clip(phrase)); len(short.words) == len(whole.words) {
					use(short)
				}
			})
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", n+1, err)
		}
	}
	return nil
}

// clip leaves out the letters with accents, as some gateways for text messages do.
func clip(phrase string) string {
	return strings.Map(func(r rune) rune {
		if r >= utf8.RuneSelf {
			return -1
		}
		return r
	}, phrase)
}

func (l *Language) set(line string) error {
	key, value, _ := strings.Cut(line, ":")
	switch values := strings.Fields(value); {
	case key == "sexed":
		l.Sexed = true
	case key == "tones":
		l.tones = true
	case key == "endings":
		l.endings = values
		slices.SortStableFunc(l.endings, func(a, b string) int { return len(b) - len(a) })
	case key == "plurals":
		l.plurals = values
	case key == "prefixes":
		l.prefixes = values
	case key == "suffixes":
		l.suffixes = values
	case key == "respell" && len(values)%2 == 0:
		l.respell = strings.NewReplacer(values...)
	default:
		return fmt.Errorf("%q is no setting: see languages/README.md", line)
	}
	return nil
}

// eachPhrase reads a line such as "english: phrase, phrase; english: phrase".
func eachPhrase(line string, e entry, use func(entry, string)) error {
	for part := range strings.SplitSeq(strings.TrimSuffix(line, ";"), ";") {
		english, phrases, found := strings.Cut(part, ":")
		if e.english, e.move = strings.TrimSpace(english), 0; strings.IndexAny(e.english, "<>") == 0 {
			e.english, e.move = e.english[1:], e.english[0]
		}
		if !found || e.english == "" || strings.Contains(phrases, ":") || e.english == "-" && e.class == places {
			return fmt.Errorf(`%q is not of the form "english: phrase, phrase"`, part)
		}
		e.english = strings.TrimPrefix(e.english, "-")
		for phrase := range strings.SplitSeq(phrases, ",") {
			use(e, strings.TrimSpace(phrase))
		}
	}
	return nil
}

func (l *Language) withWords(e entry, phrase string) *entry {
	for _, w := range Split(phrase).words {
		e.words = append(e.words, l.wordOf(w.raw))
	}
	return &e
}

func (l *Language) wordOf(raw string) word {
	w := newWord(raw)
	w.stem = l.stem(w.folded)
	return w
}

func (l *Language) knows(w *word) bool {
	whole, listed := l.spellings[w.folded]
	if w.native || listed {
		return whole
	}
	_, _, glued := l.parts(w.folded)
	return glued
}

// KnowsAll reports whether l lists every word of t.
func (l *Language) KnowsAll(t *Text) bool {
	return !slices.ContainsFunc(t.words, func(w word) bool { _, listed := l.spellings[w.folded]; return !listed })
}

// stem returns what the forms and the loose spellings of a word have in common.
func (l *Language) stem(folded string) string {
	const shortest = 4
	for _, endings := range [...][]string{l.plurals, l.endings} {
		if i := slices.IndexFunc(endings, func(e string) bool { return len(folded)-len(e) >= shortest && strings.HasSuffix(folded, e) }); i >= 0 {
			folded = strings.TrimSuffix(folded, endings[i])
		}
	}
	if loose := l.respell.Replace(folded); len(loose) >= shortest {
		return loose
	}
	return folded
}
