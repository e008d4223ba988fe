package feature

import "slices"

// cornerStreet is readStreet, but a number alone is a street too: "la 100 con Salinas".
func (r *reading) cornerStreet(i int) (street, bool) {
	if t := &r.tokens[i]; t.own.class == number {
		return street{from: i, to: i + 1, nameFrom: i, nameTo: i + 1}, len(t.raw) <= 3 && r.next(i+1).as.sense.roles&counted == 0 || r.next(i+1).class == link
	}
	s, ok := r.readStreet(i)
	if ok && s.sort == "" {
		r.trimUnsorted(&s)
	}
	return s, ok
}

// corner reads the rest of "Oak St and 5th Ave", "5th & Oak" or "calle 5 esquina con Roble".
func (r *reading) corner(s street, placed bool) (a address, ok bool) {
	i := s.to
	if i >= len(r.tokens) || i == r.inBox {
		return a, false
	}
	cued := false
	for back := s.from - 1; back >= max(s.from-3, 0) && r.tokens[back+1].gap <= comma; back-- {
		if cued = slices.Contains(cornerCues, r.tokens[back].own.text); cued || r.tokens[back].class != link {
			break
		}
	}
	signed, word := r.tokens[i].and, ""
	for t := &r.tokens[i]; !signed && i < s.to+3 && t.gap <= period && (slices.Contains(cornerWords, t.own.text) || i > s.to && t.class == link); t = r.next(i) {
		if i == s.to {
			word = t.own.text
		}
		cued = cued || slices.Contains(cornerCues, t.own.text)
		i++
	}
	if !signed && (word == "" || r.next(i) == nobody) {
		return a, false
	}
	cross, ok := r.cornerStreet(i)
	if !ok {
		return a, false
	}
	a = address{from: s.from, to: cross.to, house: -1, street: s, cross: cross}
	if after := r.next(a.to); cross.sort == "" && after != nobody && otherSorts[after.own.text] == "" && after.class == facility && after.as == after.own.formOf {
		a.to, cued = a.to+1, true // "Oak and Pine streets"
	}
	one, two := r.streetlike(s), r.streetlike(cross)
	switch {
	case one == 0 || two == 0:
		return a, false
	case cued:
		return a, true
	case word == "at": // "Oak St at 5th Ave", but not "Oak St at Dunlow"
		return a, min(one, two) >= ordinalStreet
	}
	// Two names are as likely two towns or two firms, unless they follow "at" or are all that is said.
	alone := s.from == 0 && a.to == len(r.tokens)
	if max(one, two) == sortedStreet || placed || alone {
		return a, one+two >= 2*namedStreet
	}
	return a, one+two == ordinalStreet+namedStreet && (signed || s.to-s.from+cross.to-cross.from == 2 && r.before(s.from).shape != title)
}

// How surely some words are a street.
const (
	wordStreet = 1 + iota
	namedStreet
	ordinalStreet
	sortedStreet
)

func (r *reading) streetlike(s street) int {
	first, last := &r.tokens[s.nameFrom], &r.tokens[s.nameTo-1]
	named := first.proper || first.shape == title && first.own.class <= plain && first.as.sense == sense{} ||
		first.class == unknown && !looksLikeVerb(first.own.text) || first.as.noun || first.as.key == "main"
	switch {
	case s.sort != "" && (named || first.shape != lower || first.class == modifier || first.class == facility):
		return sortedStreet
	case s.sort == "" && (last.listed || s.nameTo-s.nameFrom > 2 || slices.Contains(times, first.own.text) || last.class == facility && s.nameTo-s.nameFrom > 1):
		return 0 // two towns, or two landmarks
	case last.class == modifier && isDigit(last.as.key[0]) && !slices.Contains(cardinals, last.own.text):
		return ordinalStreet
	case first.proper || named && (first.class != unknown || first.shape != lower):
		return namedStreet
	case named || first.own.class == number || s.sort != "":
		return wordStreet
	}
	return 0
}
