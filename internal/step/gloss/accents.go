package gloss

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// Many people type no accents, and in Vietnamese "chay" is then fire, run or flow. The likeliest
// accents are put back first, by how often each word follows each other in some sample texts.

// usage holds those counts.
type usage struct {
	// forms holds the spellings of each folded word.
	forms map[string][]*form
	pairs map[[2]*form]int
	// pause stands before a clause, and after it. Its count is that of all words.
	pause form
}

// form is a word with its accents.
type form struct {
	marks uint64
	count int
}

// pauseSign is how a file of pairs writes the start or the end of a clause.
const pauseSign = "."

// CountPairs returns a file of pairs for some texts that have their accents. Each line is a word and those that follow it, with counts.
func CountPairs(texts []string) string {
	follows := map[string]map[string]int{}
	note := func(last, next string) {
		if follows[last] == nil {
			follows[last] = map[string]int{}
		}
		follows[last][next]++
	}
	for _, text := range texts {
		last := pauseSign
		for _, w := range Split(text).words {
			if w.opens && last != pauseSign {
				note(last, pauseSign)
				last = pauseSign
			}
			next := norm.NFC.String(strings.ToLower(w.raw))
			if w.isNumber() {
				next = anyNumber
			}
			note(last, next)
			last = next
		}
		note(last, pauseSign)
	}
	var file strings.Builder
	for _, last := range slices.Sorted(maps.Keys(follows)) {
		file.WriteString(last)
		for _, next := range slices.Sorted(maps.Keys(follows[last])) {
			fmt.Fprint(&file, " ", next, " ", follows[last][next])
		}
		file.WriteString("\n")
	}
	return file.String()
}

const anyNumber = "0"

// newUsage reads a file of pairs. Each phrase of the glossary counts once too.
func newUsage(file string, entries []*entry) *usage {
	u := &usage{forms: map[string][]*form{}, pairs: map[[2]*form]int{}}
	note := func(last, next *form, n int) {
		u.pairs[[2]*form{last, next}] += n
		if u.pause.count += n; next != &u.pause {
			next.count += n
		}
	}
	for _, e := range entries {
		var last *form
		for _, w := range e.words {
			next := u.formOf(w)
			note(last, next, 1)
			last = next
		}
	}
	for line := range strings.Lines(file) {
		fields := strings.Fields(line)
		for i := 1; i+1 < len(fields); i += 2 {
			n, _ := strconv.Atoi(fields[i+1]) // CountPairs wrote it.
			note(u.formOf(newWord(fields[0])), u.formOf(newWord(fields[i])), n)
		}
	}
	return u
}

func (u *usage) formOf(w word) *form {
	if w.raw == pauseSign {
		return &u.pause
	}
	i := slices.IndexFunc(u.forms[w.folded], func(f *form) bool { return f.marks == w.marks })
	if i < 0 {
		i, u.forms[w.folded] = len(u.forms[w.folded]), append(u.forms[w.folded], &form{marks: w.marks})
	}
	return u.forms[w.folded][i]
}

// route is the likeliest way to spell some words, given the form of the last.
type route struct {
	*form
	odds   int
	before *route
}

// restore gives each word its likeliest accents, by Viterbi's method.
func (u *usage) restore(words []word) {
	routes := []*route{{form: &u.pause}}
	for i, w := range words {
		forms := u.forms[w.folded]
		if w.isNumber() {
			forms = u.forms[anyNumber]
		}
		if len(forms) == 0 {
			forms = []*form{{count: 1}}
		}
		next := make([]*route, len(forms))
		for n, f := range forms {
			next[n] = u.extend(routes, f)
		}
		if routes = next; i+1 == len(words) || words[i+1].opens {
			for r, at := u.extend(routes, &u.pause).before, i; r.before != nil; r, at = r.before, at-1 {
				words[at].marks = r.marks
			}
			routes = []*route{{form: &u.pause}}
		}
	}
}

// extend returns the best of some routes with one more word.
func (u *usage) extend(routes []*route, next *form) (best *route) {
	for _, r := range routes {
		if odds := r.odds + u.odds(r.form, next); best == nil || odds > best.odds {
			best = &route{next, odds, r}
		}
	}
	return best
}

// odds returns the logarithm of the chance that one word follows another. A word that was seldom seen says little of the next.
func (u *usage) odds(last, next *form) int {
	const doubt, clauseWords = 12, 6
	count := func(f *form) int {
		if f == &u.pause {
			return f.count / clauseWords
		}
		return f.count
	}
	return log2(u.pairs[[2]*form{last, next}]*u.pause.count+(doubt+count(last)/2)*count(next)) - log2(doubt+count(last)*3/2)
}

// log2 is in sixteenths, and straight between the powers of two. It uses no floats, so all processors agree.
func log2(n int) int {
	whole := bits.Len(uint(max(n, 1))) - 1
	return 16*whole + n<<4>>whole
}
