// Package sense is the trained reader. It judges what a text is about, whether
// it reports trouble, whether a life is in danger, and which earlier reports it ends.
//
// It is a small network. A word's vector is the sum of those of its spelling, its runs of letters and its groups.
// Detectors look at each word in its surroundings, with what the lexicon found there, and the judgements are read
// from each detector's best place. Weights and sums are integers, so every
// processor reads a text alike. `crest-bench train` makes weights.bin, and
// CREDITS.md names the data behind it.
package sense

import (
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

// The outputs after those of the kinds. The six stances compete.
const (
	Trouble = len(Kinds) + iota
	Dispute
	Question
	Offer
	Chatter
	Warning
	Danger
	// Dying tells a danger that is a matter of minutes from one that can wait.
	Dying
	// Recants tells the taking back of a message from news that its trouble is over.
	Recants
	// Outputs must be even.
	Outputs
)

// Unit is the score that multiplies the odds by e.
const Unit = 24

// The scores above which a judgement holds. journal/reader-as-a-network.md has the trade-offs.
const (
	troubleBar = 0
	// dangerBar is low because a missed call costs more than a false one.
	dangerBar = -2 * Unit
	kindBar   = 0
	// statedBar is enough for a kind that the lexicon is sure of.
	statedBar = -Unit
	// guessBar is enough for the best kind, if no kind reaches its bar.
	guessBar = -3 * Unit / 2
	// cluedBar is enough for that, if the lexicon has a clue to it.
	cluedBar = -5 * Unit / 2
	// disputeBar is low because Ends has the last word on a dispute.
	disputeBar = -3 * Unit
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

// Read judges t, and uses it as working memory.
func (m *Model) Read(t *Text) Verdict {
	foreign, unread, strange := t.strangeness()
	call := m.buriedCall(t)
	v := Verdict{Foreign: foreign, Unread: unread || len(t.Source) > 0 && glossGaps*int(strange) >= len(t.Tokens), Scores: m.Score(t)}
	// A word that the model was not taught may name a trouble that it has never heard of.
	v.Scores[Chatter] -= Unit * min(strange, 2) / 2
	v.Scores[Trouble], v.Scores[Dispute] = leads(&v.Scores)
	// A likely danger settles a doubt about the stance, but does not outweigh a plain denial.
	trouble := v.Scores[Trouble] + min(max(v.Scores[Danger]-dangerBar, 0), 2*Unit)
	v.Trouble = v.Foreign || call || trouble > troubleBar
	v.Dispute = !v.Trouble && v.Scores[Dispute] > disputeBar
	v.Danger = call || v.Trouble && v.Dire()
	if !v.Foreign {
		v.readKinds(t, strange)
	}
	return v
}

// leads returns by how much a trouble outscores every other stance, and a dispute every aside.
func leads(scores *[Outputs]int32) (trouble, dispute int32) {
	aside := slices.Max(scores[Question : Warning+1])
	return scores[Trouble] - max(scores[Dispute], aside), scores[Dispute] - aside
}

// longTokens is the length past which a text is also read in parts. Few that the model was taught are longer.
const longTokens = 40

// buriedCall reports whether t is long, and has a part that is by itself a sure danger.
// That stands, however many calm words or all-clears are around it.
func (m *Model) buriedCall(t *Text) bool {
	if len(t.Tokens) <= longTokens {
		return false
	}
	part := new(Text)
	for from, to := 0, 0; from < len(t.Tokens); from = to {
		to = from + 1
		for to < len(t.Tokens) && !t.Tokens[to].Pause && to-from < longTokens/2 {
			to++
		}
		part.Tokens = t.Tokens[from:to]
		if to < len(t.Tokens) && !t.Tokens[to].Pause {
			to -= longTokens / 4 // The cut may be in the middle of the call.
		}
		scores := m.Score(part)
		if trouble, _ := leads(&scores); trouble > Unit && scores[Danger] > Unit {
			return true
		}
	}
	return false
}

// guessTokens is the longest text that gets a guess against the odds. A longer one has had room to say.
// shortTokens is the longest that the lexicon's kinds stand in for.
const guessTokens, shortTokens = 24, 12

// readKinds chooses the kinds. For a text with a strange word, it guesses only what the lexicon has a clue to.
func (v *Verdict) readKinds(t *Text, strange int32) {
	top, stated, clued := 0, t.Stated(), t.Clued()
	for k := range Kinds {
		bar := int32(kindBar)
		if !clued.has(k) && 2*int(strange) >= len(t.Tokens) {
			bar += strange * Unit // The few words that it knows may be another language's.
		}
		if stated.has(k) {
			bar = min(bar, statedBar)
		}
		if v.Scores[k] > bar {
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
	if v.Kinds == 0 && likely && len(t.Tokens) <= guessTokens {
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
