// Package address finds what a sender typed of an address beyond the parts that the reader knows.
//
// The reader gives "19 1/2 Willow Lane" and "413 Crane Road Spur" the names of 19 Willow Lane and 413 Crane Road, which is right for
// events and wrong for a crew. No list could have all that people add to an address. So this goes the other way: whatever stands
// in an address or next to it belongs to it, unless it is an everyday word, a count, a phone number or a flat.
package address

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"unicode"

	"crest/internal/model/call"
	"crest/internal/step/feature"
)

const (
	// So many words may stand among those of a place, and as many after it.
	mostAdded = 4
	// A postcode has so many digits, and a phone number at least as many as leastPhone.
	postcodeDigits, leastPhone = 5, 7
)

// Typed is a call's place as its sender wrote it.
type Typed struct {
	// Text is the call's Place, unless the sender wrote more.
	Text string
	// Rest is that more, in one spelling. Two addresses with different ones are different.
	Rest string
	// Postcode may be left out, as a town may.
	Postcode string
}

// Of looks for a call's place in its text, which ends with the form's box. If the place is there twice, the one that says more counts.
func Of(c *call.Call) Typed {
	if c.Place == "" {
		return Typed{}
	}
	sought, part := wordsOf(c.Place), partOfNumber(c)
	best := Typed{Text: c.Place, Rest: part}
	t := &text{source: c.Text, words: wordsOf(c.Text), call: c}
	for from, to := range t.spansOf(sought) {
		if found := t.read(from, to, sought, part); found.Rest != part {
			return found
		} else if best.Postcode == "" {
			best = found
		}
	}
	return best
}

// Number returns the digits that a house's number begins with. What follows them is in the Rest.
func Number(house feature.House) string {
	return cmp.Or(house.Number[:len(house.Number)-len(strings.TrimLeftFunc(house.Number, unicode.IsDigit))], house.Number)
}

// partOfNumber returns what the reader has kept of a house's number after its first digits, as the A of "24A".
func partOfNumber(c *call.Call) string {
	if !feature.IsHouse(c.House) {
		return ""
	}
	_, written, isLast := strings.Cut(c.Place, "#")
	if !isLast {
		written = c.Place
	}
	written, _, _ = strings.Cut(written, " ")
	if part, isNumber := strings.CutPrefix(written, Number(feature.HouseOf(c.House))); isNumber {
		return spell(wordsOf(part))
	}
	return ""
}

// text is that of a call, in which its place is sought.
type text struct {
	source string
	words  []word
	call   *call.Call
}

// spansOf goes through the shortest runs of words that have all of some, in any order.
func (t *text) spansOf(sought []word) iter.Seq2[int, int] {
	endOf := func(from int) int {
		if !slices.ContainsFunc(sought, t.words[from].is) {
			return 0
		}
		left := slices.Clone(sought)
		for i := from; i < min(from+len(sought)+mostAdded, len(t.words)); i++ {
			if left, _ = without(left, t.words[i]); len(left) == 0 {
				return i + 1
			}
		}
		return 0
	}
	return func(yield func(from, to int) bool) {
		from, to := 0, 0
		for i := range t.words {
			switch end := endOf(i); {
			case end == 0:
			case to != 0 && i >= to && !yield(from, to):
				return
			case to == 0 || i >= to || end-i < to-from:
				from, to = i, end
			}
		}
		if to != 0 {
			yield(from, to)
		}
	}
}

// read takes the words from one to before another for the place, with all that adjoins them.
func (t *text) read(from, to int, sought []word, part string) Typed {
	first, last := t.reachBack(from), t.reachOn(to)
	left, rest := slices.Clone(sought), wordsOf(part)
	for i := first; i < last; i++ {
		var isSought bool
		if left, isSought = without(left, t.words[i]); !isSought && (i < from || i >= to || !t.onlyJoins(i)) {
			rest = append(rest, t.words[i])
		}
	}
	found := Typed{Text: t.call.Place, Rest: spell(rest), Postcode: t.postcodeFrom(last)}
	written := t.source[t.words[first].from:t.words[last-1].to]
	if found.Rest != part || strings.Contains(written, "/") { // The reader takes "177/B Poplar Avenue" for a corner.
		found.Text = strings.Join(strings.Fields(written), " ")
	}
	if found.Postcode != "" {
		found.Text += " " + found.Postcode
	}
	return found
}

// onlyJoins reports whether a word within a place is one such as "de la" or "and". A lone letter beside a number may be part of that.
func (t *text) onlyJoins(i int) bool {
	w := t.words[i]
	return (isEveryday(w.lower) || feature.IsNumberWord(w.lower)) && (!w.isLetter() || !t.words[i-1].isNumber())
}

// gapBefore returns what stands between the ith word and the one before it.
func (t *text) gapBefore(i int) string { return t.source[t.words[i-1].to:t.words[i].from] }

// isGlued reports whether the ith word and the one before it are written as one, as in "24-A" and "5/1".
func (t *text) isGlued(i int) bool {
	return 0 < i && i < len(t.words) && slices.Contains([]string{"", "-", "–", "/", "⁄"}, t.gapBefore(i))
}

func (t *text) isSpaced(i int) bool { return strings.Trim(t.gapBefore(i), " \u00a0") == "" }

// reachBack returns the first word of a place, with any numbers just before it.
func (t *text) reachBack(from int) int {
	for limit := max(from-mostAdded, 0); from > limit; from-- {
		before := t.words[from-1]
		isPart := t.isGlued(from) && (before.isNumber() || before.isLetter()) || t.isSpaced(from) && before.isNumber() && !t.endsAStatement(from-1)
		if !isPart || t.isFlat(from-1) || t.isInPhone(from-1) {
			break
		}
	}
	return from
}

// reachOn returns the end of a place, with the words that may go on with it.
func (t *text) reachOn(to int) int {
	for limit := min(to+mostAdded, len(t.words)); to < limit && t.goesOn(to); {
		to++
	}
	return to
}

func (t *text) goesOn(i int) bool {
	w := t.words[i]
	switch {
	case t.isGlued(i) && (w.isNumber() || t.words[i-1].isNumber()):
		return true
	case t.isFlat(i), t.isFloor(i), t.isCount(i), t.isInPhone(i), t.isPostcode(i), t.isListedTown(i):
		return false
	case t.endsClause(i - 1): // "12 Elm Street, B"
		return strings.TrimSpace(t.gapBefore(i)) == "," && (w.isNumber() || w.isLetter()) && (t.endsClause(i) || t.isGlued(i+1))
	case w.isNumber(), w.isLetter() && (t.endsClause(i) || w.isCapital && w.lower != "i"):
		return true
	case t.call.House == "": // The reader takes all of a name that it can.
		return false
	}
	return !isEveryday(w.lower) || w.isCapital && t.capitalsEndClause(i)
}

// endsClause reports whether punctuation or the end follows the ith word. The stop of an abbreviation is none.
func (t *text) endsClause(i int) bool {
	const longestAbbreviation = 3
	if i+1 == len(t.words) {
		return true
	}
	gap, w := t.gapBefore(i+1), t.words[i]
	if isShort := len(w.lower) <= longestAbbreviation || !strings.ContainsAny(w.lower, "aeiou"); isShort && !w.isNumber() {
		gap = strings.TrimPrefix(gap, ".")
	}
	return strings.Trim(gap, " \u00a0#") != "" && !t.isGlued(i+1)
}

// capitalsEndClause tells "Crane Road Cut Off" from "Crane Road We are trapped".
func (t *text) capitalsEndClause(i int) bool {
	for ; t.words[i].isCapital; i++ {
		if t.endsClause(i) {
			return true
		}
	}
	return false
}

// isFlat reports whether the ith word is the number of the call's flat, or the word before that.
func (t *text) isFlat(i int) bool {
	isUnit := func(i int) bool {
		if i >= len(t.words) || i == 0 {
			return false
		}
		written := t.words[i].lower
		for i++; t.isGlued(i); i++ {
			written += t.gapBefore(i) + t.words[i].lower
		}
		return written == t.call.Unit
	}
	return t.call.Unit != "" && (isUnit(i) || !t.words[i].isNumber() && isUnit(i+1) && !strings.Contains(t.gapBefore(i+1), "#") || feature.IsUnitWord(t.words[i].lower))
}

// isFloor reports whether an ordinal and the word for a floor begin at the ith word.
func (t *text) isFloor(i int) bool {
	return t.words[i].isNumber() && t.isGlued(i+1) && i+2 < len(t.words) && slices.Contains(floorWords, t.words[i+2].lower)
}

// endsAStatement reports whether the ith word, a number, is a clock's minutes, or is said of people, as in "family of 4", "we are 4" and "kids: 2".
// One that a fraction follows is a house's.
func (t *text) endsAStatement(i int) bool {
	if i == 0 || t.isGlued(i) || t.isGlued(i+2) && t.words[i+2].isNumber() || !unicode.IsDigit([]rune(t.words[i+1].lower)[0]) {
		return false
	}
	before, gap := t.words[i-1], t.gapBefore(i)
	if strings.TrimSpace(gap) == ":" {
		return before.isNumber() && gap == ":" || isCounted(before.lower)
	}
	isOfPeople := i > 1 && (slices.Contains(statingWords, before.lower) && isPerson(t.words[i-2].lower) || slices.Contains(countingPairs, t.words[i-2].lower+" "+before.lower))
	return t.isSpaced(i) && (isOfPeople || slices.Contains(countingVerbs, before.lower))
}

func (t *text) isCount(i int) bool {
	return t.words[i].isNumber() && !t.endsClause(i) && isCounted(t.words[i+1].lower)
}

// isInPhone reports whether the ith word is in a run of numbers that is as long as a phone's.
func (t *text) isInPhone(i int) bool {
	from, digits := i, 0
	for from > 0 && t.isGlued(from) && t.words[from-1].isNumber() {
		from--
	}
	for to := from; to < len(t.words) && t.words[to].isNumber() && (to == from || len(t.gapBefore(to)) <= len(") ")); to++ {
		digits += len(t.words[to].lower)
	}
	return digits >= leastPhone && !t.isPostcode(from)
}

func (t *text) isPostcode(i int) bool {
	return t.words[i].isNumber() && len(t.words[i].lower) == postcodeDigits && !t.isCount(i)
}

// postcodeFrom returns the first among the next few words, which may be a flat, a town and a state.
func (t *text) postcodeFrom(from int) string {
	for i := from; i < min(from+2*mostAdded, len(t.words)); i++ {
		if t.isPostcode(i) {
			return t.words[i].lower
		}
	}
	return ""
}

// isListedTown reports whether the gazetteer has placed the call by the ith word.
func (t *text) isListedTown(i int) bool {
	return t.call.House != "" && slices.ContainsFunc(wordsOf(t.call.Listed), t.words[i].is)
}
