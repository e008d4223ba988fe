package sense

import (
	"math/bits"
	"slices"
	"strings"
)

// Class is what the lexicon knows of a word.
type Class uint8

const (
	// Other is a word that the lexicon says nothing of.
	Other Class = iota
	// Name is a word in a name, which means nothing else: "Flood Street".
	Name
	// Grammar is a word that no name has, such as "because".
	Grammar
	// Thing is a facility, or what can be damaged.
	Thing
	// Supply is what can be lacking.
	Supply
	// Damage says that a thing is broken.
	Damage
	// KindWord says by itself what happened.
	KindWord
)

// Token is a word of a text.
type Token struct {
	Word  *Word
	Class Class
	// Pause is true after a comma, a full stop or the like.
	Pause bool
	// Asks is true before a question mark.
	Asks bool
}

// Clue is something that the lexicon found at a token.
type Clue struct {
	Token int
	// Sort tells apart the lexicon's ways of finding a kind.
	Sort  uint8
	Kinds Set
}

// Stated is the Sort of a kind that the lexicon is sure of.
const Stated = 5

// Stated returns the kinds that the lexicon is sure of.
func (t *Text) Stated() (kinds Set) {
	for _, c := range t.Clues {
		if c.Sort == Stated {
			kinds |= c.Kinds
		}
	}
	return kinds
}

// Clued returns the kinds that the lexicon has any clue to.
func (t *Text) Clued() (kinds Set) {
	for _, c := range t.Clues {
		kinds |= c.Kinds
	}
	return kinds
}

// Text is a report as the model takes it. Reset it, fill in the fields
// above Clauses, and give it to Read.
type Text struct {
	Tokens []Token
	Clues  []Clue
	// Tags holds the words of the report's tags.
	Tags []Token
	// Emoji holds the report's pictures.
	Emoji []rune
	// IsTag is true if Tokens are one tag. The tag "urgent" says less than that word does as a message.
	IsTag bool
	// Language is that of a text whose Tokens are a gloss, and Source holds its own words.
	Language string
	Source   []string
	// Pictures and Own are Emoji and Source as the network takes them.
	Pictures, Own []*Word

	// Analyse fills in the rest. There is at least one clause.
	Clauses []Clause
	// Whole holds the features that belong to no clause.
	Whole []Feature

	// plain is true if a tag states a kind, or a clause does with nothing to turn it.
	plain                     bool
	features, symbols, topics []Feature
	sums                      []sums

	// Places is the text in one row, as Network.Lay leaves it. The rest is the network's working memory.
	Places  []Place
	inOrder []Clue
	marks   []Mark
	taps    []*taps
	found   [Found]int32
}

// Clause is a run of tokens between pauses. It has its own features, and those of its words.
type Clause struct {
	From, To int
	Features []Feature
	// Cleared is set by Read for a denial or all-clear beside a trouble.
	Cleared bool
}

// Reset empties t, and keeps its memory.
func (t *Text) Reset() {
	t.Tokens, t.Clues, t.Tags, t.Emoji = t.Tokens[:0], t.Clues[:0], t.Tags[:0], t.Emoji[:0]
	t.IsTag, t.Language, t.Source = false, "", nil
	t.Pictures, t.Own = t.Pictures[:0], t.Own[:0]
}

// Bias is a feature of every text.
var Bias = named("bias:").in(Shape)

// The symbols of groups.txt that the code treats specially.
var (
	skipped  = named("=skip")
	at       = named("=at")
	but      = named("=but")
	number   = named("=number")
	year     = named("=year")
	not      = named("=not")
	none     = named("=no")
	warning  = named("=warning")
	likely   = named("=likely")
	links    = [...]Feature{named("=of"), named("=to")}
	unknown  = named("=other")
	symbolOf = [...]Feature{Other: unknown, Name: unknown, Thing: named("=thing"), Supply: named("=supply"), Damage: named("=damage"), KindWord: named("=trouble")}
)

// turns holds the symbols that can turn the mention of a trouble into something else.
var turns = func() (symbols []Feature) {
	for name := range strings.FieldsSeq("not no nothing nobody fine open ended saved came back over already false cancel true know offer thanks pray hello if would warning") {
		symbols = append(symbols, named("="+name))
	}
	return symbols
}()

// These keep the sorts of feature apart.
var (
	letters, edge, question, negated = named("letters:"), named("edge:"), named("question:"), named("negated:")
	long, alone                      = named("long:"), named("alone:")
	plainly, foretold, opening       = named("plainly:"), named("foretold:"), named("opening:")
	near, together, clue, tag, emoji = named("near:"), named("together:"), named("clue:"), named("tag:"), named("emoji:")
)

const (
	// nearSymbols is how far apart two symbols may be and still make a feature.
	nearSymbols = 4
	// negationReach is how many words a negation covers.
	negationReach = 4
	// shortTokens is the longest text whose words count in full for its kinds.
	shortTokens = 12
	// openingWords is how many words make a text's opening.
	openingWords = 3
	// maxTopics bounds the pairs of topics in a long text.
	maxTopics = 12
)

func (t *Token) symbol() Feature {
	switch {
	case t.Word.symbol != 0:
		return t.Word.symbol
	case t.Class == Grammar:
		return t.Word.id
	case t.Class == Other && len(t.Word.fields) > 0:
		return t.Word.fields[0]
	}
	return symbolOf[t.Class]
}

// Analyse splits t into clauses and lists their features.
func (t *Text) Analyse() {
	t.Clauses, t.features, t.topics = t.Clauses[:0], t.features[:0], t.topics[:0]
	t.Whole = append(t.Whole[:0], Bias)
	t.plain = slices.ContainsFunc(t.Clues, func(c Clue) bool { return c.Sort == Stated && c.Token >= len(t.Tokens) })
	for from := 0; from < len(t.Tokens) || len(t.Clauses) == 0; {
		to := min(from+1, len(t.Tokens))
		for to < len(t.Tokens) && !t.Tokens[to].Pause && t.Tokens[to].Word.symbol != but {
			to++
		}
		start, asks := len(t.features), to > from && t.Tokens[to-1].Asks
		t.addWords(t.Tokens[from:to])
		t.addSymbols(t.Tokens[from:to], asks)
		t.addClues(from, to, asks)
		t.Clauses = append(t.Clauses, Clause{From: from, To: to, Features: t.features[start:]})
		from = to
	}
	for i, a := range t.topics {
		for _, b := range t.topics[:i] {
			t.Whole = append(t.Whole, together.with(min(a, b)).with(max(a, b)).in(TopicPair))
		}
	}
	t.addMoods()
	t.addOpening()
	if len(t.Tokens) > shortTokens {
		t.addLength()
	}
	for _, token := range t.Tags {
		t.Whole = append(t.Whole, tag.with(token.symbol()).in(Shape))
	}
	if t.IsTag {
		t.addAsTag()
	}
	t.addSource()
	for _, r := range t.Emoji {
		t.Whole = append(t.Whole, emoji.with(Feature(r)).in(Spelling))
	}
}

// moods are the topics that can turn a whole text: into a memory, a joke, sympathy or an appeal.
var moods = [...]Feature{named("~past"), named("~laugh"), named("~pity"), named("~money")}

// addMoods gives each part that a text's words play a weight of its own in each mood that the text has.
// So "was" and "now" can tell a memory of a flood from a flood that brings one back.
func (t *Text) addMoods() {
	for _, mood := range moods {
		if !slices.ContainsFunc(t.Tokens, func(token Token) bool { return token.Word.topic == mood }) {
			continue
		}
		from := len(t.Whole)
		for i := range t.Tokens {
			t.Whole = append(t.Whole, mood.with(t.Tokens[i].symbol()).in(Shape))
		}
		for _, c := range t.Clues {
			t.Whole = append(t.Whole, mood.with(clue).with(Feature(c.Sort)).in(Shape))
		}
		slices.Sort(t.Whole[from:])
		t.Whole, t.plain = t.Whole[:from+len(slices.Compact(t.Whole[from:]))], false
	}
}

// addSource adds the words of another language and their pairs, which may say what the gloss has lost.
func (t *Text) addSource() {
	last := edge
	for _, text := range t.Source {
		word := named(t.Language).with(named(text))
		t.Whole, last = append(t.Whole, word.in(Source), last.with(word).in(Source)), word
	}
}

// addAsTag gives a tag's words weights of their own, beside those that they have in a message.
func (t *Text) addAsTag() {
	all := alone
	t.Whole = append(t.Whole, alone.in(Shape))
	for i := range t.Tokens {
		w := t.Tokens[i].Word
		all = all.with(w.id)
		t.Whole = append(t.Whole, alone.with(w.id).in(Spelling), alone.with(w.topic).in(Topic), alone.with(t.Tokens[i].symbol()).in(Shape))
	}
	t.Whole = append(t.Whole, all.with(edge).in(Spelling))
}

// addOpening adds how the text begins, which tells "did a tornado hit" and "can tow cars" from reports.
func (t *Text) addOpening() {
	words, shape, n := opening, opening.with(edge), 0
	for i := 0; i < len(t.Tokens) && n < openingWords; i++ {
		if token := &t.Tokens[i]; token.symbol() != skipped {
			words, shape, n = words.with(token.Word.id), shape.with(token.symbol()), n+1
			t.Whole = append(t.Whole, words.in(WordPair), shape.in(Shape))
		}
	}
}

// foretells reports whether the word at token i is only warned of: "flood watch", "alerta de tsunami".
func (t *Text) foretells(i int) bool {
	if i+1 < len(t.Tokens) && !t.Tokens[i+1].Pause && t.Tokens[i+1].Word.symbol == warning {
		return true
	}
	if i < 2 || i >= len(t.Tokens) || t.Tokens[i].Pause {
		return false
	}
	before, link := t.Tokens[i-2].Word.symbol, t.Tokens[i-1].Word.symbol
	return before == warning && slices.Contains(links[:], link) || link == likely
}

// foretold returns the kinds that the lexicon found only where they are warned of.
func (t *Text) foretold() Set {
	var warned, told Set
	for _, c := range t.Clues {
		if t.foretells(c.Token) {
			warned |= c.Kinds
		} else if c.Token < len(t.Tokens) {
			told |= c.Kinds
		}
	}
	return warned &^ told
}

// Emphasis is how much t's clauses count for its kinds, out of FullEmphasis. In a
// long text, many words that each say little would add up to a kind.
func (t *Text) Emphasis() int32 {
	return int32(FullEmphasis * 2 * shortTokens / (max(len(t.Tokens), shortTokens) + shortTokens))
}

// FullEmphasis is that of a short text.
const FullEmphasis = 64

// addLength gives the lexicon's clues in a long text weights of their own, which Emphasis does not lessen.
func (t *Text) addLength() {
	t.Whole = append(t.Whole, long.with(Feature(bits.Len(uint(len(t.Tokens))))).in(Lexicon))
	for _, c := range t.Clues {
		for rest := uint64(c.Kinds); rest != 0; rest &= rest - 1 {
			if f := long.with(Feature(c.Sort)).with(Feature(bits.TrailingZeros64(rest))).in(Lexicon); !slices.Contains(t.Whole, f) {
				t.Whole = append(t.Whole, f)
			}
		}
	}
}

func (t *Text) add(family Family, f Feature) { t.features = append(t.features, f.in(family)) }

// addWords adds pairs of words, and words under a negation.
func (t *Text) addWords(tokens []Token) {
	last, lastTopic, reach := edge, Feature(0), 0
	for i := range tokens {
		w, symbol := tokens[i].Word, tokens[i].symbol()
		if symbol == skipped {
			continue
		}
		t.add(WordPair, last.with(w.id))
		if reach--; reach >= 0 {
			t.add(WordPair, negated.with(w.id))
			t.add(TopicPair, negated.with(w.topic))
			for _, field := range w.fields {
				t.add(TopicPair, negated.with(field))
			}
		}
		if symbol == not || symbol == none {
			reach = negationReach
		}
		if w.topic != 0 {
			t.add(TopicPair, lastTopic.with(w.topic))
			if lastTopic = w.topic; len(t.topics) < maxTopics && !slices.Contains(t.topics, w.topic) {
				t.topics = append(t.topics, w.topic)
			}
		}
		last = w.id
	}
	t.add(WordPair, last.with(edge))
}

// addSymbols adds the shape of a clause, in which "the levee has not broken"
// and "Pelican Bridge did not fall" are nearly alike.
func (t *Text) addSymbols(tokens []Token, asks bool) {
	s := append(t.symbols[:0], edge)
	for i := range tokens {
		if symbol := tokens[i].symbol(); symbol != skipped && symbol != s[len(s)-1] {
			s = append(s, symbol)
		}
	}
	end := edge
	if asks {
		end = question
		t.add(Shape, question.with(s[min(1, len(s)-1)]).with(edge))
	}
	s = append(s, end)
	for i := 1; i < len(s); i++ {
		pair := s[i-1].with(s[i]).with(together)
		t.add(Shape, s[i])
		t.add(Shape, pair)
		if i > 1 {
			t.add(Shape, pair.with(s[i-2]))
		}
		if s[i] == unknown || i == len(s)-1 {
			continue
		}
		if asks {
			t.add(Shape, question.with(s[i]))
		}
		for _, before := range s[max(i-nearSymbols, 1):i] {
			if before != unknown {
				t.add(Shape, near.with(before).with(s[i]))
			}
		}
	}
	t.symbols = s
}

// turned reports whether the latest clause has any of the turns but one.
func (t *Text) turned(except Feature) bool {
	return slices.ContainsFunc(t.symbols, func(s Feature) bool { return s != except && slices.Contains(turns, s) })
}

// addClues adds what the lexicon found in a clause, and how the clause frames it.
func (t *Text) addClues(from, to int, asks bool) {
	var seen uint64
	plain := !asks && !t.turned(0)
	if plain {
		t.add(Lexicon, plainly)
	}
	for _, c := range t.Clues {
		if c.Token < from || c.Token >= to {
			continue
		}
		sort := clue.with(Feature(c.Sort))
		for rest := uint64(c.Kinds); rest != 0; rest &= rest - 1 {
			t.add(Lexicon, sort.with(Feature(bits.TrailingZeros64(rest))))
		}
		if seen>>c.Sort&1 == 1 {
			continue
		}
		seen |= 1 << c.Sort
		t.add(Lexicon, sort)
		if t.foretells(c.Token) {
			t.add(Lexicon, sort.with(foretold))
		}
		if asks {
			t.add(Lexicon, sort.with(question))
		} else if plain {
			t.add(Lexicon, sort.with(plainly))
		}
		// The lexicon tells "no water" from "no fire", so that word turns nothing here.
		t.plain = t.plain || c.Sort == Stated && !asks && !t.turned(none)
	}
}
