package sense

import (
	"cmp"
	_ "embed" // for the word groups
	"slices"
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
	Shape
	Lexicon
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
	// id is its spelling, and stem what its inflections share.
	id, stem Feature
	// symbol is the part that the word plays in a sentence, and topic what it is
	// about. Either may be zero.
	symbol, topic Feature
	// fields is what it brings to mind. The first stands in for a missing topic.
	fields []Feature
	// fixed holds the features of a sign, a picture or a word of a glossed text.
	fixed []Feature
	// idle is true for one that the network passes over, such as "the", and turns for one that can make no trouble of a trouble.
	familiar, idle, turns bool
	// brought is set when the network first reads the word.
	brought atomic.Pointer[brought]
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
	if '0' <= text[0] && text[0] <= '9' && !Grouped(text) {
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
	w := &Word{Text: text, id: named(text), stem: named(stem(text) + "+"), symbol: g.symbol, topic: g.topic, fields: fields()[stem(text)]}
	if '0' <= text[0] && text[0] <= '9' && w.symbol == number {
		w.id, w.stem = number, number
	}
	if len(text) == len(firstYear) && firstYear <= text && text <= lastYear && strings.Trim(text, "0123456789") == "" {
		w.symbol, w.topic = year, named("~past")
	}
	if w.topic == 0 && w.symbol == 0 && len(w.fields) > 0 {
		w.topic = w.fields[0]
	}
	usage := m.words.find(w.id)
	w.familiar = usage != nil || w.symbol != 0 || len(w.fields) > 0
	w.Everyday = usage != nil && Usage(usage[0]) == Everyday || w.symbol != 0
	w.Glossed, w.idle = !w.Everyday && gloss.Lists(text), w.symbol == skipped && !slices.Contains(telling, text)
	w.turns = slices.Contains(turning, g.part) || w.symbol == year
	return w
}

// The symbols of groups.txt that the code treats specially.
var skipped, at, number, year = named("=skip"), named("=at"), named("=number"), named("=year")

// telling are the idle words that may say something after all. Those of Spanish are also pronouns.
var telling = strings.Fields("just la los las")

var turning = strings.Fields("not nothing nobody fine open ended saved came back already false cancel true know offer thanks pray hello if would warning recall years was")

// A number between these may be a year that somebody remembers.
const firstYear, lastYear = "1901", "2099"

const (
	gramLetters  = 4
	stemLetters  = 5
	maxWordBytes = 24
)

// ID is the feature of w itself.
func (w *Word) ID() Feature { return w.id }

// Features returns those that w has wherever it stands: itself, its topic and fields, the part that it plays, its stem,
// its runs of letters, and its ending, which tells a deed that is done from one that is under way.
func (w *Word) Features() []Feature {
	if w.Text == "" {
		return w.fixed
	}
	features := append([]Feature{w.id}, w.fields...)
	if w.topic != 0 {
		features = append(features, w.topic.in(Topic))
	}
	if w.symbol != 0 {
		features = append(features, w.symbol.in(Shape))
	}
	n := len(w.Text)
	if n < gramLetters || n > maxWordBytes || w.id == number {
		return features
	}
	features = append(features, w.stem, named(w.Text[:min(n, stemLetters)]+"-").in(Letters))
	for rest := "<" + w.Text + ">"; len(rest) >= gramLetters; rest = rest[1:] {
		features = append(features, named(rest[:gramLetters]).in(Letters))
	}
	return append(features, named("-"+w.Text[n-2:]).in(Letters), named("-"+w.Text[n-3:]).in(Letters))
}

// Picture returns the word for an emoji.
func Picture(emoji string) *Word {
	return &Word{id: named(emoji), fixed: append([]Feature{named(emoji), named("=picture").in(Shape)}, fields()[emoji]...)}
}

// Foreign returns a word of a glossed language, as it was before it was glossed.
func Foreign(language, text string) *Word {
	of := named(language)
	id := of.with(named(text)).in(Source)
	return &Word{id: id, fixed: []Feature{id, of.with(named(text[:min(len(text), stemLetters)])).in(Letters)}}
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

// Evokes reports whether the word is in one of the model's groups or fields, as "sugar" is in that of illness.
func (w *Word) Evokes() bool { return w.symbol != 0 || len(w.fields) > 0 }

// Familiar reports whether the model was taught the word.
func (w *Word) Familiar() bool { return w.familiar }
