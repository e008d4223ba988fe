package sense

import (
	"cmp"
	_ "embed" // for the word groups
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"crest/internal/step/gloss"
)

// Feature is the hash of something that a text has.
type Feature uint32

// Family is a sort of feature. Training trusts some sorts more than others.
type Family uint8

// The families. Shape is the part that words play, whatever they are.
const (
	Spelling Family = iota
	Letters
	Topic
	WordPair
	Shape
	Lexicon
	TopicPair
	Field
	Source
	Families
)

const familyShift = 28

// Family returns the family of a feature that a Text or a Word lists.
func (f Feature) Family() Family { return Family(f >> familyShift) }

func (f Feature) in(family Family) Feature {
	return f&(1<<familyShift-1) | Feature(family)<<familyShift
}

func named(name string) Feature { return Feature(xxhash.Sum64String(name)).in(Spelling) }

// with returns the feature of having f and then g.
func (f Feature) with(g Feature) Feature {
	h := (uint64(f)<<32 | uint64(g)) * 0x9e3779b97f4a7c15
	return Feature((h ^ h>>29) * 0xbf58476d1ce4e5b9 >> 32)
}

// Word is a folded spelling as one model sees it.
type Word struct {
	Text string
	id   Feature
	// symbol is the part that the word plays in a sentence, and topic what it is
	// about. Either may be zero.
	symbol, topic Feature
	// fields is what it brings to mind. The first stands in for a missing topic.
	fields []Feature
	// weights is the sum over Features.
	weights  [Familiar]int16
	familiar bool
	// language is set for a word of a text that is glossed, and taps when the network first reads the word.
	language Feature
	taps     atomic.Pointer[taps]
	// Everyday is true for a common word, as opposed to a name.
	Everyday bool
	// Glossed is true for one that is not, and that another language has.
	Glossed bool
}

// Unspelt stands for a word whose spelling must not count.
var Unspelt = &Word{}

//go:embed groups.txt
var groupsFile string

type group struct {
	symbol, topic Feature
	// part and about are their names.
	part, about string
}

// groups holds groups.txt by word. The first group of a word counts.
var groups = sync.OnceValue(func() map[string]group {
	all := map[string]group{}
	for head, word := range listed(groupsFile) {
		symbol, topic, _ := strings.Cut(head, " ")
		g := group{symbol: named("=" + symbol), part: symbol, about: topic}
		if topic != "" {
			g.topic = named("~" + topic)
		}
		if _, taken := all[word]; !taken {
			all[word] = g
		}
	}
	for taught, other := range listed(spellingsFile) {
		if g, grouped := all[taught]; grouped {
			all[other] = g
		}
	}
	return all
})

//go:embed spellings.txt
var spellingsFile string

// spellings holds spellings.txt by the other spelling, and by its plural.
var spellings = sync.OnceValue(func() map[string]string {
	all := map[string]string{}
	for taught, other := range listed(spellingsFile) {
		all[other], all[other+"s"] = taught, taught+"s"
	}
	return all
})

// Respell returns the form of a word that the model was taught: "neighbor" for the British spelling, and "mom" for "mum".
func Respell(text string) string { return cmp.Or(spellings()[text], text) }

// groupOf also finds a plural, and a Spanish feminine.
func groupOf(text string) group {
	if '0' <= text[0] && text[0] <= '9' {
		return group{symbol: number, part: "number"}
	}
	const minStem = 3
	all := groups()
	for _, e := range [...][2]string{{"", ""}, {"s", ""}, {"es", ""}, {"a", "o"}, {"as", "o"}} {
		if stem, ok := strings.CutSuffix(text, e[0]); ok && (e[0] == "" || len(stem) >= minStem) {
			if g, found := all[stem+e[1]]; found {
				return g
			}
		}
	}
	return group{}
}

// Word describes a spelling in lower case, without accents or apostrophes.
func (m *Model) Word(text string) *Word {
	if text == "" {
		return Unspelt
	}
	text = Respell(text)
	g := groupOf(text)
	w := &Word{Text: text, id: named(text), symbol: g.symbol, topic: g.topic, fields: fields()[stem(text)]}
	if '0' <= text[0] && text[0] <= '9' {
		w.id = number
	}
	if len(text) == len(firstYear) && firstYear <= text && text <= lastYear && strings.Trim(text, "0123456789") == "" {
		w.symbol, w.topic = year, named("~past")
	}
	if w.topic == 0 && w.symbol == 0 && len(w.fields) > 0 {
		w.topic = w.fields[0]
	}
	var s sums
	m.add(&s, w.Features())
	w.familiar = s[Familiar] > 0 || w.symbol != 0 || len(w.fields) > 0
	w.Everyday = s[Familiar] >= Everyday || w.symbol != 0
	w.Glossed = !w.Everyday && gloss.Lists(text)
	for o := range w.weights {
		w.weights[o] = int16(s[o])
	}
	return w
}

// A number between these may be a year that somebody remembers.
const firstYear, lastYear = "1901", "2099"

const (
	gramLetters  = 4
	stemLetters  = 5
	maxWordBytes = 24
)

// ID is the feature of w itself.
func (w *Word) ID() Feature { return w.id }

// Features returns those that w has wherever it stands: itself first, then its
// topic, its fields, its stem and its runs of letters.
func (w *Word) Features() []Feature {
	if w == Unspelt {
		return nil
	}
	features := []Feature{w.id}
	if w.topic != 0 {
		features = append(features, w.topic.in(Topic))
	}
	features = append(features, w.fields...)
	if len(w.Text) < gramLetters || len(w.Text) > maxWordBytes || w.id == number {
		return features
	}
	features = append(features, named(stem(w.Text)+"+").in(Spelling), named(w.Text[:min(len(w.Text), stemLetters)]+"-").in(Letters))
	for rest := "<" + w.Text + ">"; len(rest) >= gramLetters; rest = rest[1:] {
		features = append(features, named(rest[:gramLetters]).with(letters).in(Letters))
	}
	return features
}

// NetworkFeatures returns Features, with the part that w plays and its ending, which tells a deed that is done from one that is under way.
func (w *Word) NetworkFeatures() []Feature {
	if w.language != 0 {
		return []Feature{w.id, w.language.with(named(w.Text[:min(len(w.Text), stemLetters)])).in(Letters)}
	}
	features := w.Features()
	if w.symbol != 0 {
		features = append(features, w.symbol.in(Shape))
	}
	if n := len(w.Text); n >= gramLetters && w.id != number {
		features = append(features, named("-"+w.Text[n-2:]).in(Letters), named("-"+w.Text[n-3:]).in(Letters))
	}
	return features
}

// sign returns a word that no text can spell.
func sign(name string) *Word { return &Word{id: named(name + ":").in(Shape)} }

// Picture returns the word for an emoji.
func Picture(emoji string) *Word { return &Word{id: named(emoji), symbol: named("=picture")} }

// Foreign returns a word of a glossed language, as it was before it was glossed.
func Foreign(language, text string) *Word {
	return &Word{Text: text, id: named(language).with(named(text)).in(Source), language: named(language)}
}

// Grouped reports whether text is in one of the model's word groups.
func Grouped(text string) bool { return groups()[text].symbol != 0 }

// Group returns the symbol and the topic that groups.txt gives a spelling. Either may be empty.
func Group(text string) (symbol, topic string) {
	if text == "" {
		return "", ""
	}
	g := groupOf(text)
	return g.part, g.about
}
