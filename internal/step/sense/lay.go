package sense

import (
	"math/bits"
	"slices"
	"strconv"
)

// Sorts is more than the Sort of any Clue.
const Sorts = 14

// Place is a word, or a sign between words.
type Place struct {
	Word *Word
	// Token is its index among the text's tokens and then its tags, or else -1.
	Token int32
	// marksEnd is where its marks end among the text's.
	marksEnd int32
}

// signs are words that no text can spell. Some take a place, and the marks add to what the word at a place brings.
type signs struct {
	// name stands for every word of a name, and the next four stand between the parts of a text.
	name, pause, question, tags, source *Word

	opensText, inTag, tagAlone *Word
	classes                    [KindWord + 1]*Word
	clues                      [Sorts][len(Kinds)]*Word
}

func newSigns() signs {
	sign := func(name string) *Word {
		id := named(name + ":").in(Shape)
		return &Word{id: id, fixed: []Feature{id}}
	}
	s := signs{
		name: sign("name"), pause: sign("pause"), question: sign("question"), tags: sign("tags"), source: sign("source"),
		opensText: sign("opens"), inTag: sign("tag"), tagAlone: sign("alone"),
	}
	for class := range s.classes {
		s.classes[class] = sign("class" + strconv.Itoa(class))
	}
	for sort := range s.clues {
		for k, kind := range Kinds {
			ofSort, ofKind := named("clue:").with(Feature(sort)), named("clue:"+kind)
			s.clues[sort][k] = &Word{fixed: []Feature{ofSort.in(Lexicon), ofKind.in(Lexicon), ofSort.with(ofKind).in(Lexicon)}}
		}
	}
	return s
}

// mostMarks bounds those of one place.
const mostMarks = 12

// MarksAt returns what is known of a place beside its word.
func (t *Text) MarksAt(place int) []*Word {
	from := int32(0)
	if place > 0 {
		from = t.Places[place-1].marksEnd
	}
	return t.marks[from:min(t.Places[place].marksEnd, from+mostMarks)]
}

// Lay fills t.Places: each clause with the sign that ends it, the pictures, the tags, and a glossed text's own words.
func (m *Model) Lay(t *Text) {
	t.Places, t.marks = t.Places[:0], append(t.marks[:0], m.opensText)
	slices.SortStableFunc(t.Clues, func(a, b Clue) int { return a.Token - b.Token })
	clues := t.Clues
	for i := range t.Tokens {
		if t.IsTag {
			t.marks = append(t.marks, m.tagAlone)
		}
		switch clues = m.lay(t, &t.Tokens[i], i, clues); {
		case i+1 < len(t.Tokens) && !t.Tokens[i+1].Pause:
		case t.Tokens[i].Asks:
			t.put(m.question, -1)
		default:
			t.put(m.pause, -1)
		}
	}
	for _, w := range t.Pictures {
		t.put(w, -1)
	}
	for i := range t.Tags {
		if i == 0 {
			t.put(m.tags, -1)
		}
		clues = m.lay(t, &t.Tags[i], len(t.Tokens)+i, clues)
	}
	for i, w := range t.Own {
		if i == 0 {
			t.put(m.source, -1)
		}
		t.put(w, -1)
	}
	if len(t.Places) == 0 {
		t.put(m.pause, -1)
	}
}

// lay gives token i a place, unless it is idle or goes on with a name. It returns the clues after its own.
func (m *Model) lay(t *Text, token *Token, i int, clues []Clue) []Clue {
	w := token.Word
	if token.Class == Name {
		w = m.name
	}
	clued := len(clues) > 0 && clues[0].Token <= i
	sameName := w == m.name && len(t.Places) > 0 && t.Places[len(t.Places)-1].Word == w
	if !clued && (w.idle || sameName) {
		return clues
	}
	if token.InTag {
		t.marks = append(t.marks, m.inTag)
	}
	if token.Class > Name {
		t.marks = append(t.marks, m.classes[token.Class])
	}
	for ; len(clues) > 0 && clues[0].Token <= i; clues = clues[1:] {
		for rest := uint64(clues[0].Kinds); rest != 0; rest &= rest - 1 {
			t.marks = append(t.marks, m.clues[clues[0].Sort][bits.TrailingZeros64(rest)])
		}
	}
	t.put(w, i)
	return clues
}

// put adds a place, which has the marks that were added since the last.
func (t *Text) put(w *Word, token int) {
	t.Places = append(t.Places, Place{w, int32(token), int32(len(t.marks))})
}
