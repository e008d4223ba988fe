package feature

import (
	"slices"
	"strings"
)

// A street may be named by any words: "Live Oak St", "Shooting Star Dr", "Van Buren Ave". So what stands between a
// house's number and a sort of street is taken for a name, unless it reads as a sentence or a count.

// sentenceWords are in sentences, and hardly ever in a street's name.
var sentenceWords = strings.Fields("and or but at in on to by near from with for off is are was were has have had not no we my our it they he she " +
	"this that please help con en por para hay que")

// framedStreet reads the street that follows the number at token house, by its frame alone. One without a sort needs a stronger frame.
func (r *reading) framedStreet(house int, placed bool) (s street, ok bool) {
	const mostWords = 5 // "Dr Martin Luther King Jr"
	s.from = r.pastNumbersPart(house + 1)
	s.nameFrom = s.from
	if d := r.splitDirection(s.from); d != "" && r.opensName(s.from+2) {
		s.direction, s.nameFrom = d, s.from+2
	} else if d := directions[r.next(s.from).own.text]; d != "" && r.opensName(s.from+1) {
		s.direction, s.nameFrom = d, s.from+1
	}
	if !r.opensName(s.nameFrom) {
		return s, false
	}
	first := &r.tokens[s.nameFrom]
	for s.nameTo = s.nameFrom + 1; ; s.nameTo++ {
		t := r.next(s.nameTo)
		if t.closesStreet() && !r.next(s.nameTo+1).closesStreet() {
			s.sort = t.streetSort()
			break
		}
		if !r.mayBeInName(s.nameTo) || t.class != link && first.class != link && !sameCase(first, t) {
			break
		}
		if s.nameTo-s.nameFrom == mostWords {
			return s, false
		}
	}
	if s.to = s.nameTo; s.sort == "" {
		return s, r.framesWithoutSort(house, s, placed)
	}
	ok = r.framesWithSort(house, s, placed)
	r.readPastSort(&s)
	return s, ok
}

// opensName reports whether a street's name may start at token i. A sort does only before more words: "Court St".
func (r *reading) opensName(i int) bool {
	t := r.next(i)
	if t == nobody || slices.Contains([]string{"block", "blk", "of", "the"}, t.own.text) {
		return false
	}
	return r.mayBeInName(i) && (t.streetSort() == "" || r.mayBeInName(i+1))
}

func (r *reading) mayBeInName(i int) bool {
	t := r.next(i)
	return t != nobody && !t.tag && len(t.raw) <= maxWordBytes && (!isDigit(t.raw[0]) || t.own.class == modifier) &&
		!t.own.isUnit && !slices.Contains(sentenceWords, t.own.text)
}

// framesWithSort reports whether a number and some words up to a sort of street are a house.
func (r *reading) framesWithSort(house int, s street, placed bool) bool {
	digits, name := len(r.tokens[house].raw), r.tokens[s.nameFrom:s.nameTo]
	if name[0].as.sense.roles&counted != 0 && name[0].class != link && !placed && (len(name) > 1 || !r.isNoCount(house)) {
		return false // "200 Homes Main St"
	}
	if name[len(name)-1].own.text == "of" {
		return false // "120 yards of road"
	}
	if r.isMarkedName(s) {
		return placed || digits > 1
	}
	saysSomething := slices.ContainsFunc(name, func(t token) bool { return t.as.sense.roles&(damage|lack|negation|near) != 0 && t.class != link })
	measures := name[0].as.sense.roles&counted != 0 && len(name) > 1 && name[0].class != link // "at 100 feet oak st"
	return !saysSomething && !measures && (placed && (digits > 2 || len(name) == 1) || r.isNoCount(house) && len(name) <= maxStreetWords)
}

// framesWithoutSort reports whether a number and some words are a house, as in "at 3318 Via Tonga" and "4303 Wigton, we need a boat".
func (r *reading) framesWithoutSort(house int, s street, placed bool) bool {
	const mostWords = 3
	name, after := r.tokens[s.nameFrom:s.nameTo], r.next(s.to)
	isStrange := func(t token) bool { return t.own.class == unknown && t.own.formOf == nil && len(t.raw) > 3 }
	isOfAReport := func(t token) bool {
		return t.class != link && t.as.sense.roles&(counted|damage|lack) != 0 || slices.Contains(times, t.own.text)
	}
	closed := after == nobody || after.pronoun() != 0 || slices.Contains(interjections, after.own.text)
	if !closed || len(name) > mostWords || name[len(name)-1].class == link || slices.ContainsFunc(name, isOfAReport) {
		return false
	}
	if placed && len(r.tokens[house].raw) > 2 && r.isMarkedName(s) {
		return true
	}
	isPlural := func(t token) bool { return t.shape == lower && strings.HasSuffix(t.own.text, "s") } // "Milk: 960 tons"
	opensClause := r.tokens[house].opens && !slices.ContainsFunc(name, isPlural)
	return r.isNoCount(house) && (placed || opensClause) && (r.isMarkedName(s) || slices.ContainsFunc(name, isStrange))
}

// isMarkedName reports whether capitals mark the words of a street as a name.
func (r *reading) isMarkedName(s street) bool {
	words := r.tokens[s.nameFrom:min(s.nameTo+min(len(s.sort), 1), len(r.tokens))]
	return slices.ContainsFunc(words, func(t token) bool { return t.shape == title && !t.headline }) &&
		!slices.ContainsFunc(words, func(t token) bool { return t.shape == lower && t.class != link && !isDigit(t.raw[0]) })
}

// isNoCount reports whether the number at token i is too long and too exact for a likely count, and is no year and no emergency number.
func (r *reading) isNoCount(i int) bool {
	n := r.tokens[i].raw
	isYear := len(n) == 4 && "1900" <= n && n < "2050"
	return len(n) > 2 && n[0] != '0' && strings.Trim(n, digits) == "" && !strings.HasSuffix(n, "00") && !strings.HasSuffix(n, "50") && !isYear && !slices.Contains(emergencyNumbers, n)
}
