package sense

import "crest/internal/step/screen"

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
	// Asks is true before a question mark, and InTag in a tag or a hashtag.
	Asks, InTag bool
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
// above Places, and give it to Read.
type Text struct {
	Tokens []Token
	Clues  []Clue
	// Tags holds the words of the report's tags.
	Tags []Token
	// IsTag is true if Tokens are one tag. The tag "urgent" says less than that word does as a message.
	IsTag bool
	// Pictures holds the report's emoji. Own holds the words of a text whose Tokens are a gloss.
	Pictures, Own []*Word
	// Screen is what the screen makes of the text as it was typed. Zero is no opinion.
	Screen screen.Scores

	// Places is the text in one row, as Model.Lay leaves it. The rest is the network's working memory.
	Places   []Place
	marks    []*Word
	wording  []Feature
	sums     []brought
	memories []memories
	found    [Found / Block]block
}

// Reset empties t, and keeps its memory.
func (t *Text) Reset() {
	t.Tokens, t.Clues, t.Tags, t.Pictures, t.Own, t.IsTag = t.Tokens[:0], t.Clues[:0], t.Tags[:0], t.Pictures[:0], t.Own[:0], false
	t.Screen = screen.Scores{}
}
