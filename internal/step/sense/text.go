package sense

import (
	"math/bits"
	"slices"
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
	classes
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

// Sorts is more than any Sort.
const Sorts = 14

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

// Text is a report as the model takes it. Reset it, fill in the fields above Places, and give it to Read.
type Text struct {
	Tokens []Token
	// Tags holds the words of the report's tags. A Clue counts them after Tokens.
	Tags  []Token
	Clues []Clue
	// Emoji holds the report's pictures.
	Emoji []*Word
	// Source holds the text's own words, if Tokens are a gloss. They may say what that has lost.
	Source []*Word
	// IsTag is true if Tokens are one tag. The tag "urgent" says less than that word does as a message.
	IsTag bool

	// Places is all of that in one row, as Lay leaves it.
	Places []Place
	marks  []Mark
	taps   []*taps
	found  [Found]int32
}

// Reset empties t, and keeps its memory.
func (t *Text) Reset() {
	t.Tokens, t.Clues, t.Tags, t.Emoji, t.Source, t.IsTag = t.Tokens[:0], t.Clues[:0], t.Tags[:0], t.Emoji[:0], t.Source[:0], false
}

// Place is a word, or a sign between words.
type Place struct {
	Word *Word
	// opens is true at the first of a clause.
	opens bool
	// marksEnd is where its marks end among the text's.
	marksEnd int32
}

// Mark is what is known of a place beside its word.
type Mark uint16

// The marks. Everywhere is the detectors' bias, and no place lists it.
const (
	Everywhere Mark = iota
	markOpensText
	markInTag
	markTagAlone
	markForetold
	markClass
	markSort     = markClass + Mark(classes)
	markSortKind = markSort + Sorts
	Marks        = markSortKind + Sorts*Mark(len(Kinds))
)

// OfLexicon reports whether the mark is one of the lexicon's findings.
func (m Mark) OfLexicon() bool { return m >= markSort }

// mostMarks bounds those of one place.
const mostMarks = 12

// MarksAt returns the marks of a place.
func (t *Text) MarksAt(place int) []Mark {
	from := int32(0)
	if place > 0 {
		from = t.Places[place-1].marksEnd
	}
	return t.marks[from:min(t.Places[place].marksEnd, from+mostMarks)]
}

// ClauseEnd returns the first place after from that opens a clause.
func (t *Text) ClauseEnd(from int) int {
	to := from + 1
	for to < len(t.Places) && !t.Places[to].opens {
		to++
	}
	return to
}

// The symbols of groups.txt that the code treats specially.
var (
	skipped = named("=skip")
	at      = named("=at")
	but     = named("=but")
	number  = named("=number")
	year    = named("=year")
	warning = named("=warning")
	likely  = named("=likely")
	links   = [...]Feature{named("=of"), named("=to")}
)

// Lay fills t.Places: each clause with the sign that ends it, the pictures, the tags, and the text's own words.
func (m *Model) Lay(t *Text) {
	t.Places, t.marks = t.Places[:0], append(t.marks[:0], markOpensText)
	slices.SortStableFunc(t.Clues, func(a, b Clue) int { return a.Token - b.Token })
	clues, opens := t.Clues, true
	for i := range t.Tokens {
		token := &t.Tokens[i]
		opens = opens || token.Word.symbol == but
		if t.IsTag {
			t.marks = append(t.marks, markTagAlone)
		}
		clues, opens = t.lay(token, i, clues, opens)
		switch last := i+1 == len(t.Tokens); {
		case !last && !t.Tokens[i+1].Pause:
		case token.Asks:
			t.put(m.question, opens)
			opens = true
		default:
			t.put(m.pause, opens)
			opens = true
		}
	}
	for _, w := range t.Emoji {
		t.put(w, false)
	}
	for i := range t.Tags {
		if i == 0 {
			t.put(m.tags, true)
		}
		t.marks = append(t.marks, markInTag)
		clues, _ = t.lay(&t.Tags[i], len(t.Tokens)+i, clues, false)
	}
	for i, w := range t.Source {
		if i == 0 {
			t.put(m.source, true)
		}
		t.put(w, false)
	}
	if len(t.Places) == 0 {
		t.put(m.pause, true)
	}
}

// lay gives token i a place, unless it is idle or goes on with a name. It returns the
// clues after its own, and whether a clause has yet to be opened.
func (t *Text) lay(token *Token, i int, clues []Clue, opens bool) (_ []Clue, stillOpens bool) {
	clued := len(clues) > 0 && clues[0].Token <= i
	sameName := token.Class == Name && !opens && t.Places[len(t.Places)-1].Word == token.Word
	if !clued && (token.Word.symbol == skipped || sameName) {
		return clues, opens
	}
	t.marks = append(t.marks, markClass+Mark(token.Class))
	if clued && t.foretells(i) {
		t.marks = append(t.marks, markForetold)
	}
	for ; len(clues) > 0 && clues[0].Token <= i; clues = clues[1:] {
		sort := Mark(clues[0].Sort)
		t.marks = append(t.marks, markSort+sort)
		for rest := uint64(clues[0].Kinds); rest != 0; rest &= rest - 1 {
			t.marks = append(t.marks, markSortKind+sort*Mark(len(Kinds))+Mark(bits.TrailingZeros64(rest)))
		}
	}
	t.put(token.Word, opens)
	return clues, false
}

// put adds a place, which has the marks that were added since the last.
func (t *Text) put(w *Word, opens bool) {
	t.Places = append(t.Places, Place{w, opens, int32(len(t.marks))})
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
