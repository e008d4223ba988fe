// Package gloss puts a text of another language into rough English, phrase by phrase, so that
// one lexicon, one model and one grammar of addresses and all-clears serve every language.
//
// A language is a file in languages/, which README.md there describes. Words that
// a file lacks, and names, stay as they were written.
package gloss

import (
	"cmp"
	"slices"
	"strings"
)

// piece is a part of the English text.
type piece struct {
	// before is what parts it from the last piece.
	before, english string
	// class is that of its entry, or name.
	class string
}

// The classes that the code knows. A file may have others.
const (
	// places are the sorts of place, which English puts after a name.
	places = "places"
	// near are the words that a place follows, and links those inside a name.
	near, links = "near", "links"
	name        = "name"
	// An entry may be meant only for the start or the end of a clause.
	start, end = "start", "end"
)

// English returns t in English. A sort of place that isPlace knows stays with its name: "rue des Lilas".
func (l *Language) English(t *Text, isPlace func(folded string) bool) string {
	words := l.prepare(t)
	var out []piece
	var waiting []piece // for the next piece to pass
	for i := 0; i < len(words); {
		w, after := &words[i], start
		if i > 0 && !w.opens {
			after = out[len(out)-1].class
		}
		if !t.allTitled && l.isName(words, i, after) {
			w.kept = true
		}
		e := l.choose(words[i:], after, t.accented)
		if e == nil {
			out, i = append(out, w.asWritten()), i+1
			continue
		}
		p, next := piece{w.spaced(), e.english, e.class}, i+len(e.words)
		if named := l.nameEnd(words, next, t); e.class == places && named > next {
			p, next = placeName(words[i:next], words[next:named], e.english, isPlace), named
		}
		switch i = next; {
		case e.move == back && after != start:
			last := out[len(out)-1]
			p.before, last.before, last.class = last.before, " ", e.class
			out = append(out[:len(out)-1], p, last)
		case e.move == ahead:
			waiting = append(waiting, piece{" ", p.english, p.class})
			out = append(out, piece{before: p.before})
		default:
			out, waiting = append(append(out, p), waiting...), nil
		}
	}
	return join(append(out, waiting...)) + t.tail
}

func join(pieces []piece) string {
	var text strings.Builder
	for i, p := range pieces {
		switch {
		case p.english == "?":
			text.WriteString("?")
		case p.english == "":
			text.WriteString(strings.TrimRight(p.before, " "))
		case text.Len() == 0:
			text.WriteString(strings.TrimLeft(p.before, " "+joiners) + p.english)
		case isJoiner(p.before) && pieces[i-1].class != name:
			text.WriteString(" " + p.english)
		default:
			text.WriteString(p.before + p.english)
		}
	}
	return text.String()
}

// isName reports whether a capital marks word i as a name, whatever it may mean. People also
// put capitals on words that matter to them, so one alone must stand where a place does.
func (l *Language) isName(words []word, i int, after string) bool {
	w := &words[i]
	pairs := func(other *word) bool {
		return other.titled && (l.tones || !l.spellings[w.folded] || !l.spellings[other.folded])
	}
	switch {
	case !w.titled:
		return false
	case i+1 < len(words) && !words[i+1].opens && pairs(&words[i+1]):
		return !w.opens || !l.spellings[w.folded]
	}
	return !w.opens && (after == near || after == links || l.tones && pairs(&words[i-1]) || after == name && words[i-1].titled)
}

// nameEnd returns the end of the name that starts at word i, perhaps with a link. With none it returns i.
func (l *Language) nameEnd(words []word, i int, t *Text) int {
	const abbreviated = 2 // The full stop of "av. de Lyon" ends no clause.
	from, last := i, i
	for ; i < len(words) && (!words[i].opens || i == from && words[i].before == ". " && len(words[i-1].raw) <= abbreviated); i++ {
		e := l.match(words[i:], "", t.accented)
		switch w := &words[i]; {
		case w.isNumber():
			return last
		case w.titled && !t.allTitled, w.kept, e == nil && !words[last-1].titled:
			last = i + 1
		case e == nil || e.class != links:
			return last
		}
	}
	return last
}

// placeName returns a sort of place with its name.
func placeName(sort, named []word, english string, isPlace func(string) bool) piece {
	p := piece{before: sort[0].spaced(), class: name}
	if isPlace(sort[0].folded) {
		p.english = written(slices.Concat(sort, named))
	} else if p.english = written(named); !isPlace(named[len(named)-1].folded) {
		p.english += " " + strings.ToUpper(english[:1]) + english[1:]
	}
	return p
}

func written(words []word) string {
	text := words[0].raw
	for _, w := range words[1:] {
		text += w.before + w.raw
	}
	return text
}

// prepare gives each word its stem, and parts one that is not known from a pronoun that is written onto it: "edem".
// In a text without accents it guesses those.
func (l *Language) prepare(t *Text) []word {
	out := make([]word, 0, len(t.words))
	for _, w := range t.words {
		_, listed := l.spellings[w.folded]
		if w.stem = l.stem(w.folded); w.kept || w.native || listed || w.titled && !w.opens {
			out = append(out, w)
		} else {
			out = append(out, l.unglue(w)...)
		}
	}
	if usage := l.phrases().usage; !t.accented && usage != nil {
		usage.restore(out)
	}
	return out
}

func (l *Language) unglue(w word) []word {
	first, second, glued := l.parts(w.folded)
	if !glued {
		return []word{w}
	}
	a, b := l.wordOf(first), l.wordOf(second)
	a.before, a.opens, b.before = w.before, w.opens, " "
	return []word{a, b}
}

// parts returns the two words that a spelling is, if one is a prefix or a suffix and the other is known.
func (l *Language) parts(folded string) (first, second string, glued bool) {
	const shortest = 3
	for _, suffix := range l.suffixes {
		if rest, has := strings.CutSuffix(folded, suffix); has && len(rest) >= shortest && l.spellings[rest] {
			return rest, suffix, true
		}
	}
	for _, prefix := range l.prefixes {
		if rest, has := strings.CutPrefix(folded, prefix); has && len(rest) >= shortest && l.spellings[rest] {
			return prefix, rest, true
		}
	}
	return "", "", false
}

// choose is match, but leaves a phrase's last words to another that is at least as long.
func (l *Language) choose(words []word, after string, accented bool) *entry {
	e := l.match(words, after, accented)
	for i := 1; e != nil && i < len(e.words); i++ {
		if rival := l.match(words[i:], "", accented); rival != nil && len(rival.words) >= len(e.words) && rival.english != "" {
			return cmp.Or(l.matchUpTo(i, words, after, accented), e)
		}
	}
	return e
}

// match returns the best entry for the first words, or nil. That is the longest, then the most
// faithfully spelt, then one that is meant for this context, and then the first in the file.
func (l *Language) match(words []word, after string, accented bool) *entry {
	return l.matchUpTo(len(words), words, after, accented)
}

func (l *Language) matchUpTo(longest int, words []word, after string, accented bool) (best *entry) {
	top := 0
	for _, e := range l.phrases().entries[words[0].stem] {
		n := len(e.words)
		if n > longest || e.context != "" && e.context != after && (e.context != end || n < len(words) && !words[n].opens) {
			continue
		}
		least := exact
		for i := range e.words {
			if least = min(least, l.likeness(&words[i], &e.words[i], accented)); words[i].kept || e.clipped && n == 1 && words[i].native || i > 0 && words[i].opens {
				least = unlike
			}
		}
		score := 2 * (n*int(exact+1) + int(least))
		if e.context != "" {
			score++
		}
		if least != unlike && (least == exact || !e.clipped) && score > top {
			best, top = e, score
		}
	}
	return best
}

// likeness is how well a typed word fits a listed one.
type likeness uint8

const (
	unlike likeness = iota
	sameStem
	sameLetters
	exact
)

// likeness rules a word out by its accents only if they were typed, or have been restored.
func (l *Language) likeness(typed, listed *word, accented bool) likeness {
	switch {
	case typed.folded == listed.folded && typed.marks == listed.marks:
		return exact
	case l.tones && (accented || l.phrases().usage != nil) && typed.marks&^listed.marks != 0:
		return unlike
	case typed.folded == listed.folded:
		return sameLetters
	case typed.stem == listed.stem && !typed.native:
		return sameStem
	}
	return unlike
}
