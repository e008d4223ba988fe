package sense

import (
	"math/bits"
	"slices"
)

// Sorts is more than the Sort of any Clue.
const Sorts = 14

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
	markSort     = markClass + Mark(KindWord) + 1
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

// EndOfClause returns the first place after from that opens a clause.
func (t *Text) EndOfClause(from int) int {
	to := from + 1
	for to < len(t.Places) && !t.Places[to].opens {
		to++
	}
	return to
}

// Lay fills t.Places: each clause with the sign that ends it, the pictures, the tags, and the text's own words.
func (n *Network) Lay(t *Text) {
	t.Places, t.marks = t.Places[:0], append(t.marks[:0], markOpensText)
	t.inOrder = append(t.inOrder[:0], t.Clues...)
	slices.SortStableFunc(t.inOrder, func(a, b Clue) int { return a.Token - b.Token })
	clues, opens := t.inOrder, true
	for i := range t.Tokens {
		token := &t.Tokens[i]
		opens = opens || token.Word.symbol == but
		if t.IsTag {
			t.marks = append(t.marks, markTagAlone)
		}
		clues, opens = n.lay(t, token, i, clues, opens)
		switch last := i+1 == len(t.Tokens); {
		case !last && !t.Tokens[i+1].Pause:
		case token.Asks:
			t.put(n.question, opens)
			opens = true
		default:
			t.put(n.pause, opens)
			opens = true
		}
	}
	for _, w := range t.Pictures {
		t.put(w, false)
	}
	for i := range t.Tags {
		if i == 0 {
			t.put(n.tags, true)
		}
		t.marks = append(t.marks, markInTag)
		clues, _ = n.lay(t, &t.Tags[i], len(t.Tokens)+i, clues, false)
	}
	for i, w := range t.Own {
		if i == 0 {
			t.put(n.source, true)
		}
		t.put(w, false)
	}
	if len(t.Places) == 0 {
		t.put(n.pause, true)
	}
}

// lay gives token i a place, unless it is idle or goes on with a name. It returns the
// clues after its own, and whether a clause has yet to be opened.
func (n *Network) lay(t *Text, token *Token, i int, clues []Clue, opens bool) (_ []Clue, stillOpens bool) {
	clued := len(clues) > 0 && clues[0].Token <= i
	w := token.Word
	if token.Class == Name {
		w = n.name
	}
	sameName := w == n.name && !opens && t.Places[len(t.Places)-1].Word == w
	if idle := w.symbol == skipped && w.Text != "just"; !clued && (idle || sameName) {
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
	t.put(w, opens)
	return clues, false
}

// put adds a place, which has the marks that were added since the last.
func (t *Text) put(w *Word, opens bool) {
	t.Places = append(t.Places, Place{w, opens, int32(len(t.marks))})
}
