// Package sense is the trained reader. It judges what a text is about, whether
// it reports trouble, and whether a life is in danger.
//
// It is a linear model over hashed n-grams of letters, words and word groups,
// and over what the lexicon found. A small network gives a second opinion where that is in doubt,
// and judges which reports a later message ends. Weights and sums are integers, so every
// processor reads a text alike. `crest-bench train` makes weights.bin and network.bin, and
// CREDITS.md names the data behind them.
package sense

import (
	"math"
	"math/bits"
	"slices"
)

// Kinds names the kinds that the model knows, as the built-in rules do. A kind's
// index here is its output and its bit in a Set.
var Kinds = [...]string{
	"bridge", "road", "flood", "fire", "gas", "power", "building", "rescue", "medical", "water", "food", "shelter",
	"landslide", "levee", "chemical", "security", "missing", "tree", "sewage", "communications", "fuel", "sinkhole",
	"boat", "crash", "explosion", "debris", "tornado", "disease", "death", "evacuation", "animal", "earthquake",
	"supplies", "tsunami", "collapse",
}

var rescue = slices.Index(Kinds[:], "rescue")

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

// The outputs after those of the kinds. Each judgement has two:
// the first is summed over the text, and the second is taken from the clause
// where it is highest. So "the fire is out, but we have no water" is a trouble
// by one clause, while "they say the levee broke. Not true" is none.
const (
	Trouble = len(Kinds) + 2*iota
	Dispute
	Question
	Offer
	Chatter
	Warning
	Danger
	// Dying tells a danger that is a matter of minutes from one that can wait. It has one output, which is pooled as a kind's is.
	Dying
	// Familiar is set for the words of the languages that the model was taught, and is
	// Everyday for those that were written as no name.
	Familiar = Dying + 1
	Outputs  = Familiar + 1
)

// Everyday is the Familiar weight of a common word.
const Everyday = Unit

// Unit is the score that multiplies the odds by e.
const Unit = 24

// The scores above which a judgement holds. journal/trained-reader.md has the trade-offs.
const (
	// troubleBar is above zero because most training messages are troubles.
	troubleBar = Unit
	// dangerBar is low because a missed call costs more than a false one.
	dangerBar = -2 * Unit
	kindBar   = 3 * Unit / 4
	// rescueCredit is the most by which a danger lowers the bar for a rescue.
	rescueCredit = 2 * Unit
	// statedBar is enough for a kind that the lexicon is sure of.
	statedBar = -Unit
	// guessBar is enough for the best kind, if no kind reaches its bar.
	guessBar = -Unit / 3
	// cluedBar is enough for that, if the lexicon has a clue to it.
	cluedBar = -2 * Unit
	// clearBar is how plainly a clause must dispute for its kinds to be left out of a trouble.
	clearBar = Unit
	// plainCredit is added to the score of a text that states a kind plainly, or is tagged with one.
	plainCredit = 3 * Unit / 2
)

// Verdict is what the model makes of a text.
type Verdict struct {
	// Trouble, Dispute and Danger are mutually consistent: Danger implies Trouble,
	// which excludes Dispute.
	Trouble, Dispute, Danger bool
	// Foreign is true for a text that is mostly in words the model was not taught,
	// or only names a place. It is then a Trouble, of no kinds.
	Foreign bool
	// Unread is true for one that is nearly all in such words, and for a gloss that lacks many words.
	Unread bool
	Kinds  Set
	// Foretold holds the kinds that a trouble only warns of, beside those that it reports.
	Foretold Set
	// Guessed is true if Kinds is only the likeliest of unlikely kinds.
	Guessed bool
	// Scores holds the score of each kind and of Danger. Trouble's is its lead over
	// every other stance, and Dispute's its lead over the asides.
	Scores [Outputs]int32
}

// Dire reports whether the text would be a Danger, if it were a Trouble.
func (v *Verdict) Dire() bool { return v.Scores[Danger] > dangerBar }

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

type sums [Outputs]int32

// Read judges t, and uses it as working memory.
func (m *Model) Read(t *Text) Verdict { return m.read(t, nil) }

// ReadTwice is Read, with the network's opinion wherever the linear model is in doubt.
func (m *Model) ReadTwice(t *Text) Verdict { return m.read(t, m.Network) }

func (m *Model) read(t *Text, n *Network) Verdict {
	t.Analyse()
	var whole sums
	m.add(&whole, t.Whole)
	t.sums = t.sums[:0]
	for _, c := range t.Clauses {
		t.sums = append(t.sums, sums{})
		s := &t.sums[len(t.sums)-1]
		for _, token := range t.Tokens[c.From:c.To] {
			for o, value := range &token.Word.weights {
				s[o] += int32(value)
			}
		}
		m.add(s, c.Features)
	}
	foreign, unread, strange := t.strangeness()
	v := Verdict{Foreign: foreign, Unread: unread || t.Language != "" && glossGaps*int(strange) >= len(t.Tokens)}
	// A word that the model was not taught may name a trouble that it has never heard of.
	whole[Chatter] -= Unit * min(strange, 2)
	v.Scores[Trouble], v.Scores[Dispute] = stance(&whole, t.sums)
	v.Scores[Danger] = judge(Danger, &whole, t.sums)
	v.Scores[Dying] = pooled(Dying, &whole, t.sums, t.Emphasis())
	second := n.opinionOn(t, &v, &whole)
	second.revise(&v, t)
	// A likely danger settles a doubt about the stance, but does not outweigh a plain denial.
	trouble := v.Scores[Trouble] + min(max(v.Scores[Danger]+Unit, 0), 2*Unit)
	if t.plain {
		trouble += plainCredit
	}
	call := m.buriedCall(t)
	v.Trouble = v.Foreign || call || trouble > troubleBar
	v.Dispute = !v.Trouble && (v.Scores[Dispute] > 0 || second.disputes(&v))
	v.Danger = call || v.Trouble && v.Dire()
	if !v.Foreign {
		v.readKinds(t, &whole, m.live(t, v.Trouble), strange, &second)
	}
	return v
}

// longTokens is the length of text past which the sum of its words says little.
const longTokens = 40

// buriedCall reports whether t is long, and has a clause that is by itself a sure danger.
// That stands, however many calm words or all-clears are around it.
func (m *Model) buriedCall(t *Text) bool {
	for i := 0; i < len(t.sums) && len(t.Tokens) > longTokens; i++ {
		alone := t.sums[i : i+1]
		if trouble, _ := stance(&m.bias, alone); trouble > troubleBar && judge(Danger, &m.bias, alone) > Unit {
			return true
		}
	}
	return false
}

// stance returns by how much a trouble outscores every other stance, and a
// dispute every aside.
func stance(whole *sums, clauses []sums) (trouble, dispute int32) {
	aside := max(judge(Question, whole, clauses), judge(Offer, whole, clauses), judge(Chatter, whole, clauses), judge(Warning, whole, clauses))
	dispute = judge(Dispute, whole, clauses)
	return judge(Trouble, whole, clauses) - max(dispute, aside), dispute - aside
}

func judge(output int, whole *sums, clauses []sums) int32 {
	sum, best := whole[output], int32(math.MinInt32)
	for i := range clauses {
		sum, best = sum+clauses[i][output], max(best, clauses[i][output+1])
	}
	return sum + best
}

// live returns the sums of t's clauses. For a trouble it leaves out those that
// by themselves deny something, or say that it is over, and marks them Cleared.
func (m *Model) live(t *Text, trouble bool) []sums {
	if !trouble || len(t.sums) == 1 {
		return t.sums
	}
	cleared := 0
	for i := range t.sums {
		if trouble, dispute := stance(&m.bias, t.sums[i:i+1]); dispute > 0 && trouble < -clearBar {
			t.Clauses[i].Cleared = true
			cleared++
		}
	}
	if cleared == len(t.sums) {
		for i := range t.Clauses {
			t.Clauses[i].Cleared = false
		}
		return t.sums
	}
	live := t.sums[:0]
	for i := range t.sums {
		if !t.Clauses[i].Cleared {
			live = append(live, t.sums[i])
		}
	}
	return live
}

// guessTokens is the longest text that gets a guess against the odds. A longer one has had room to say.
const guessTokens = 18

// pooled scores an output by its best clause, with the others counting half.
func pooled(output int, whole *sums, clauses []sums, emphasis int32) int32 {
	sum, best := int32(0), int32(math.MinInt32)
	for i := range clauses {
		sum, best = sum+clauses[i][output], max(best, clauses[i][output])
	}
	return whole[output] + (sum+best)*emphasis/(2*FullEmphasis)
}

// readKinds scores each kind. For a text with a strange word, it guesses only what the lexicon has a clue to.
func (v *Verdict) readKinds(t *Text, whole *sums, clauses []sums, strange int32, second *opinion) {
	top, stated, clued, emphasis := 0, t.Stated(), t.Clued(), t.Emphasis()
	for k := range Kinds {
		bar := int32(kindBar)
		if k == rescue && v.Danger {
			bar -= min(max(v.Scores[Danger], 0), rescueCredit)
		}
		if !clued.has(k) && 2*int(strange) >= len(t.Tokens) {
			bar += strange * Unit // The few words that it knows may be another language's.
		}
		if stated.has(k) {
			bar = min(bar, statedBar)
		}
		if v.Scores[k] = second.onKind(k, pooled(k, whole, clauses, emphasis)); v.Scores[k] > bar {
			v.Kinds |= 1 << k
		}
		if v.Scores[k] > v.Scores[top] {
			top = k
		}
	}
	if foretold := t.foretold(); v.Trouble && v.Kinds&^foretold != 0 {
		v.Kinds, v.Foretold = v.Kinds&^foretold, foretold
	}
	likely := v.Trouble && strange == 0 && v.Scores[top] > guessBar || (v.Trouble || v.Dispute) && clued.has(top) && v.Scores[top] > cluedBar
	if v.Kinds == 0 && (likely && len(t.Tokens) <= guessTokens || strange == 0 && v.Scores[top] > 0) {
		v.Kinds, v.Guessed = 1<<top, true
	}
	if v.Kinds == 0 && v.Trouble && len(t.Tokens) <= shortTokens {
		v.Kinds, v.Guessed = stated, true
	}
}

// strangeness counts the unfamiliar words of t. The text is foreign if they have most of its letters, names
// aside, or if the rest only says where. It is unread if they are more than typos and unlisted places would explain.
func (t *Text) strangeness() (foreign, unread bool, words int32) {
	const manyWords, nearlyAll = 3, 4
	var knownWords int32
	known, strange, named, says := 0, 0, false, len(t.Emoji) > 0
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
