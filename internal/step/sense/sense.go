// Package sense is the trained reader. It judges what a text is about, whether
// it reports trouble, and whether a life is in danger.
//
// It is a small network over words, their letters and groups, and what the lexicon found, with a table of wordings beside it.
// It also judges which reports a later message ends. Weights and sums are integers, so every processor reads a text alike.
// `crest-bench train` makes network.bin, and CREDITS.md names the data behind it.
package sense

import (
	"math/bits"
	"slices"

	"crest/internal/step/screen"
)

// Kinds names the kinds that the model knows, as the built-in rules do. A kind's
// index here is its output and its bit in a Set.
var Kinds = [...]string{
	"bridge", "road", "flood", "fire", "gas", "power", "building", "rescue", "medical", "water", "food", "shelter",
	"landslide", "levee", "chemical", "security", "missing", "tree", "sewage", "communications", "fuel", "sinkhole",
	"boat", "crash", "explosion", "debris", "tornado", "disease", "death", "evacuation", "animal", "earthquake",
	"supplies", "tsunami", "collapse",
}

var rescue = SetOf("rescue")

// bodily are the kinds that befall a person's body.
var bodily = SetOf("rescue", "medical")

// ofPeople are the kinds that befall people, and ofThings those that befall structures and services.
var (
	ofPeople = bodily | SetOf("missing")
	ofThings = SetOf("bridge", "road", "power", "tree", "sewage", "communications", "fuel", "debris", "levee", "chemical", "sinkhole", "animal", "landslide", "gas")
)

// causes gives, for a kind that says only what came of something, the kinds that say what that was.
var causes = map[Set]Set{
	SetOf("collapse"): SetOf("building"),
	SetOf("death"):    SetOf("building", "collapse", "explosion", "fire", "crash", "landslide", "tornado"),
}

// SetOf returns the named kinds. An unknown name adds nothing.
func SetOf(names ...string) (set Set) {
	for _, name := range names {
		if i := slices.Index(Kinds[:], name); i >= 0 {
			set |= 1 << i
		}
	}
	return set
}

// Set has bit n set for Kinds[n].
type Set uint64

func (s Set) has(k int) bool { return s>>k&1 == 1 }

// Unit is the score that multiplies the odds by e.
const Unit = 1 << activityBits

// The scores above which a judgement holds. journal/one-judge.md has the trade-offs.
const (
	// disputeBar is what a dispute must lead by. Training has far more of those than a cloudlet gets.
	disputeBar = Unit / 2
	// troubleBar is what a trouble must lead an aside by, with its credit.
	troubleBar = Unit / 2
	// dangerBar is low because a missed call costs more than a false one. personBar is enough for a text that tells of somebody.
	dangerBar, personBar = -13 * Unit / 8, -19 * Unit / 8
	kindBar              = Unit / 2
	// casualtyDoubt is how far a trouble may trail, if a text of at most pleaTokens surely tells of somebody who is hurt or trapped.
	casualtyDoubt, pleaTokens = 3 * Unit / 2, 20
	// statedBar is enough for a kind that the lexicon is sure of. In a long text, a second kind that it has no clue to needs uncluedBar.
	statedBar, uncluedBar = -2 * Unit, 2 * Unit
	// guessBar is enough for the best kind of a short trouble, if no kind reaches its bar, and longGuessBar for that of a long one.
	guessBar, longGuessBar = -7 * Unit / 4, 0
	// asideGuessBar is enough for that of any other short text, which may follow a call.
	asideGuessBar = -Unit / 2
	// In doubt a vote stands. So a trouble gains credit if the lexicon finds it stated plainly, and again for each
	// of two words that the model was not taught, which may name a trouble that it has never heard of.
	credit = Unit
	// trappedCredit is what a danger gains if somebody is plainly said to need rescue.
	trappedCredit = 2 * Unit
	// An English or Spanish text is no trouble, whatever its credit, if the network's lead and the screen's score add up to less than idleBar.
	idleBar = -2 * Unit
	// unharmedBar is the score under which a kind that befalls people is ruled out.
	unharmedBar = -2 * Unit
	// plainAsideBar is the lead of a trouble under which a text is plainly an aside or a dispute.
	plainAsideBar = -3 * Unit / 2
	// shortTokens is the longest text that is short. Only a terse one gains by strange words, since a longer one has others to go by.
	shortTokens, terseTokens = 14, 10
)

// Verdict is what the model makes of a text.
type Verdict struct {
	// Trouble, Dispute and Danger are mutually consistent: Danger implies Trouble,
	// which excludes Dispute.
	Trouble, Dispute, Danger bool
	// Calm counts the signs that an English or Spanish text, in which nobody seems harmed, is no plea:
	// it tells of no person, it is plainly no trouble, or its trouble befalls a thing.
	Calm int32
	// Casualty is true for a short text in which its sender, or somebody of theirs, is hurt or trapped, however slight the danger seems.
	Casualty bool
	// Foreign is true for a text that is mostly in words the model was not taught,
	// or only names a place. It is then of no kinds, and a Trouble unless it is plainly idle.
	Foreign bool
	// Unread is true for one that is nearly all in such words, and for a gloss that lacks many words, unless it is only mistyped.
	Unread bool
	Kinds  Set
	// Guessed is true if Kinds is only the likeliest of unlikely kinds.
	Guessed bool
	Scores  [Outputs]int32
}

// Main returns the best of some of v's kinds, or none. A death toll yields to the collapse that it is of.
func (v *Verdict) Main(among Set) (best Set) {
	for rest := among; rest != 0; rest &= rest - 1 {
		k := bits.TrailingZeros64(uint64(rest))
		if best == 0 || v.Scores[k] > v.Scores[bits.TrailingZeros64(uint64(best))] {
			best = 1 << k
		}
	}
	if among != best && among&causes[best] != 0 {
		return v.Main(among & causes[best])
	}
	return best
}

// glossGaps is the share, as one in so many, of untranslated words that make a gloss unsafe to go by.
const glossGaps = 4

// Read judges t, and uses it as working memory.
func (m *Model) Read(t *Text) Verdict {
	foreign, unread, strange := t.strangeness()
	native := t.Screen.IsNative()
	v := Verdict{Foreign: foreign, Unread: !native && (unread || len(t.Own) > 0 && glossGaps*int(strange) >= len(t.Tokens)), Scores: m.Score(t)}
	bareLead, screened := v.Scores[Trouble]-slices.Max(v.Scores[Dispute:Danger]), t.Screen[screen.Trouble]
	idle := native && (bareLead+screened < idleBar || bareLead <= troubleBar && screened < 0)
	dispute, aside := v.Scores[Dispute]-disputeBar, slices.Max(v.Scores[Question:Warning+1])
	disputes := dispute > aside
	if len(t.Tokens) <= terseTokens {
		aside -= min(strange, 2) * credit
	}
	lead := v.Scores[Trouble] - max(dispute, aside+troubleBar)
	danger := v.Scores[Danger]
	if plain := t.plainlyStated(); plain != 0 {
		if lead += credit; plain&rescue != 0 && len(t.Tags) == 0 && t.tellsOf(anyone) {
			danger += trappedCredit
		}
	}
	danger += min(lead, 0)/2 + screened/4
	v.Danger = danger > dangerBar || danger > personBar && t.tellsOf(anyone)
	if native && v.best(ofPeople) < unharmedBar {
		for _, sign := range [...]bool{!t.tellsOf(anyone), bareLead < plainAsideBar, v.best(ofThings) > 0} {
			if sign {
				v.Calm++
			}
		}
	}
	v.Trouble = v.Danger || !idle && (v.Foreign || lead > 0)
	v.Dispute = !v.Trouble && disputes && !v.Foreign
	if !v.Foreign {
		v.readKinds(t, strange)
		v.Casualty = !v.Dispute && lead > -casualtyDoubt && len(t.Tokens) <= pleaTokens && len(t.Tags) == 0 && v.best(bodily) > kindBar && t.tellsOf(ownPeople)
	}
	return v
}

// best returns the score of the main one of some kinds.
func (v *Verdict) best(kinds Set) int32 {
	return v.Scores[bits.TrailingZeros64(uint64(v.Main(kinds)))]
}

// readKinds chooses v's kinds. For a text with a strange word, it guesses only what the lexicon has a clue to.
func (v *Verdict) readKinds(t *Text, strange int32) {
	scores, stated, clued, short := v.Scores[:len(Kinds)], t.Stated(), t.Clued(), len(t.Tokens) <= shortTokens
	top := slices.Index(scores, slices.Max(scores))
	for k, score := range scores {
		if score > uncluedBar || score > kindBar && (short || k == top || clued.has(k)) || score > statedBar && stated.has(k) {
			v.Kinds |= 1 << k
		}
	}
	mayGuess := v.Trouble && strange == 0 || (v.Trouble || v.Dispute) && clued.has(top)
	likely := mayGuess && (v.Scores[top] > longGuessBar || v.Scores[top] > guessBar && short)
	if v.Kinds == 0 && (likely || short && strange == 0 && v.Scores[top] > asideGuessBar) {
		v.Kinds, v.Guessed = 1<<top, true
	}
}

func (t *Text) tellsOf(people []Feature) bool {
	return slices.ContainsFunc(t.Tokens, func(token Token) bool { return slices.Contains(people, token.Word.symbol) })
}

var (
	ownPeople = []Feature{named("=we"), named("=our")}
	anyone    = append([]Feature{named("=person"), named("=they")}, ownPeople...)
)

// plainlyStated returns the kinds that the lexicon is sure of, unless a word of the text may turn them into something else.
func (t *Text) plainlyStated() (kinds Set) {
	if slices.ContainsFunc(t.Tokens, func(token Token) bool { return token.Asks || token.Word.turns }) {
		return 0
	}
	for _, c := range t.Clues {
		// A disaster's hashtag is on every post about it.
		if inHashtag := c.Token < len(t.Tokens) && t.Tokens[c.Token].InTag; c.Sort == Stated && !inHashtag {
			kinds |= c.Kinds
		}
	}
	return kinds
}

// strangeness counts the unfamiliar words of t. The text is foreign if they have most of its letters, names
// aside, or if the rest only says where. It is unread if they are more than typos and unlisted places would explain.
func (t *Text) strangeness() (foreign, unread bool, words int32) {
	const manyWords, nearlyAll = 3, 4
	var knownWords int32
	known, strange, named, says := 0, 0, false, len(t.Pictures) > 0
	for _, token := range t.Tokens {
		says = says || token.Asks
		switch w := token.Word; {
		case token.Class == Name:
			named = true
		case w.id == number || w.symbol == number:
		case w.familiar:
			known, knownWords = known+len(w.Text), knownWords+1
			says = says || token.Class != Thing && w.symbol != at && w.symbol != skipped
		default:
			strange, words = strange+len(w.Text), words+1
		}
	}
	unread = strange > nearlyAll*known || strange > known && words >= max(manyWords, knownWords)
	return strange > known || !says && (named || words > 0), unread, words
}
