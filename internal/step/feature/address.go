package feature

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// address is a house or a corner in a report. It makes one phrase, whose names
// are built from its parts, so that every way to write it has the same ones.
type address struct {
	from, to int // tokens, with any flat's number
	street   street
	// house is the token of a house's number, or -1 for a corner with cross.
	house int
	cross street
}

var (
	numberWords = strings.Fields("no num numero nro n nº")
	particles   = strings.Fields("el la los las del de le du van")
	unitWords   = strings.Fields("apt apartment apto apartamento unit suite ste lot trailer depto dpto departamento int interior piso room rm")
	cornerWords = strings.Fields("and y e con at x meets cor esquina esq")
	cornerCues  = strings.Fields("corner cor cnr intersection junction esquina esq cruce interseccion") //nolint:misspell // Spanish
)

// findAddresses fills r.addresses.
func (r *reading) findAddresses() {
	r.addresses = r.addresses[:0]
	// An address starts at its number, or a street's length before that or its "and".
	next := 0
	for joint := range r.tokens {
		if joint < next || !r.joins(joint) {
			continue
		}
		for next = max(next, joint-maxStreetTokens); next <= joint; next++ {
			if t := &r.tokens[next]; t.tag && t.gap == joined {
				continue
			}
			if a, ok := r.addressAt(next); ok {
				r.addresses, next = append(r.addresses, a), a.to-1
			}
		}
	}
}

// joins reports whether token i may be a house's number, or stand between two streets.
func (r *reading) joins(i int) bool {
	t := &r.tokens[i]
	if !t.own.joinsAddress || isDigit(t.raw[0]) || i == 0 {
		return t.and || t.own.joinsAddress
	}
	last := &r.tokens[i-1]
	if t.own.text == "at" {
		return last.own.class >= modifier || last.streetSort() != ""
	}
	return last.class != telling && (last.class != stop || last.shape != lower || len(last.raw) <= maxAbbreviation)
}

func (r *reading) inAddress(h hit) bool {
	return slices.ContainsFunc(r.addresses, func(a address) bool { return a.from <= h.from && h.to <= a.to })
}

// inHouse reports whether token i is part of a house's address.
func (r *reading) inHouse(i int) bool {
	n, _ := slices.BinarySearchFunc(r.addresses, i, func(a address, i int) int { return a.to - 1 - i })
	return n < len(r.addresses) && r.addresses[n].from <= i && r.addresses[n].house >= 0
}

// placedAt reports whether the words before token i say that a place follows.
func (r *reading) placedAt(i int) bool {
	before := r.before(i)
	if before.class == link && before.own.text != "and" && before.own.text != "y" {
		before = r.before(i - 1)
	}
	return slices.Contains([]string{"at", "en", "address", "direccion"}, before.own.text) ||
		i > 0 && slices.Contains([]string{"address", "direccion", "location"}, r.tokens[i-1].own.text)
}

// addressAt reads an address from token i.
func (r *reading) addressAt(i int) (a address, ok bool) {
	t := &r.tokens[i]
	if t.class == link || t.class == telling || t.class == stop && !isDigit(t.raw[0]) && len(t.raw) > maxAbbreviation {
		return a, false
	}
	return r.readAddress(i, r.placedAt(i))
}

// readAddress needs fewer signs of an address if it is placed.
func (r *reading) readAddress(i int, placed bool) (a address, ok bool) {
	t := &r.tokens[i]
	if t.own.class == number {
		if a, ok = r.numberFirst(i, placed); ok {
			return a, true
		}
	}
	if a, ok = r.strokedHouse(i, placed); ok {
		return a, true
	}
	s, ok := r.cornerStreet(i)
	if !ok {
		return a, false
	}
	if a, ok = r.numberLast(s); ok {
		return a, true
	}
	return r.corner(s, placed)
}

const maxHouseDigits = 6

// strokedNumber is shorter than a phone's. A date, a time and a range of counts look like one, so it needs more signs than a plain number.
var strokedNumber = regexp.MustCompile(`^[1-9]\d{0,3}[-/]\d{1,3}$`)

// strokedHouse reads "45-12 Queens Boulevard" and "177/2 Elm Street".
func (r *reading) strokedHouse(i int, placed bool) (a address, ok bool) {
	t := &r.tokens[i]
	if t.class != stop || len(t.raw) > maxHouseDigits+1 || !placed && !t.opens || !strokedNumber.MatchString(t.raw) {
		return a, false
	}
	a, ok = r.numberFirst(i, placed)
	return a, ok && a.street.sort != "" && (placed || r.next(a.to) == nobody)
}

// numberFirst reads a house whose number is token i.
func (r *reading) numberFirst(i int, placed bool) (a address, ok bool) {
	t, before := &r.tokens[i], r.before(i)
	if len(t.raw) > maxHouseDigits && t.class != stop || t.gap == joined && before != nobody || before.own.class == number && len(t.raw) == maxLooseDigits ||
		before.class == facility && (before.streetSort() == "route" || before.leads() || r.before(i-1).class == stop && len(t.raw) < 3) {
		return a, false
	}
	if s, ok := r.routeCode(i + 1); ok {
		return address{from: i, to: r.unitEnd(s.to), house: i, street: s}, placed || len(t.raw) > 2
	}
	if a, ok = r.houseOnNamedStreet(i, placed); ok && a.street.sort != "" && directions[r.tokens[a.street.nameFrom].own.text] == "" {
		return a, true
	}
	if s, framed := r.framedStreet(i, placed); framed && (!ok || s.to > a.street.to && (s.sort != "" || a.street.sort == "")) {
		return address{from: i, to: r.unitEnd(s.to), house: i, street: s}, true
	}
	return a, ok
}

// houseOnNamedStreet reads "120 N Magnolia St", "120 Magnolia" and "el 120 de la calle Magnolia", whose words look like a name.
func (r *reading) houseOnNamedStreet(i int, placed bool) (a address, ok bool) {
	t, before := &r.tokens[i], r.before(i)
	start := i + 1
	for start < i+3 && r.next(start).class == link && r.next(start).own.text != "y" && r.next(start).own.text != "con" && r.next(start).own.text != "and" {
		start++
	}
	start = r.pastNumbersPart(start)
	if r.next(start) == nobody { // but "9, rue Capois" and "number 16, Plover Way"
		signed := t.numbered || slices.Contains(numberWords, before.own.text) || before.own.text == "house" || before.own.text == "casa"
		if start >= len(r.tokens) || start == r.inBox || r.tokens[start].gap != comma || !signed && !r.opensFrenchStreet(start) && (!placed || !r.tokens[start].opensStreet()) {
			return a, false
		}
		placed = true
	}
	s, ok := r.readStreet(start)
	if !ok {
		return a, false
	}
	first, sortFirst := &r.tokens[s.nameFrom], s.sort != "" && s.nameFrom > s.from && r.tokens[s.nameFrom-1].streetSort() != ""
	plural := strings.HasSuffix(first.own.text, "s") && !strings.HasSuffix(first.own.text, "ss")
	marked := first.shape == title || s.direction != "" || first.class == unknown || first.as.noun || first.class == modifier ||
		first.class == facility && s.sort != ""
	switch {
	case slices.Contains([]string{"block", "blk"}, first.own.text), first.class != link && first.as.sense.roles&counted != 0 && (!first.proper && s.direction == "" || s.sort == ""):
		ok = false
	case r.tokens[i+1].class == link && !sortFirst: // "120 La Salle St", but not "3 of the Oak St houses"
		ok = s.sort != "" && slices.Contains(particles, r.tokens[i+1].own.text) && (r.tokens[i+1].shape != lower || len(t.raw) > 2)
	case sortFirst:
		ok = placed || len(t.raw) > 1 || r.tokens[s.nameTo-1].shape == title
	case s.sort != "" && first.shape != title && s.nameTo-s.nameFrom > 1 && (plural || first.class == plain && !first.as.noun):
		ok = placed && len(t.raw) > 2 // "20 gallons main st"
	case s.sort != "":
		ok = marked && (first.shape == title || placed || len(t.raw) > 1) || placed && len(t.raw) > 1 || len(t.raw) > 2
	default:
		r.trimUnsorted(&s)
		ok = r.isUnsortedHouse(i, s, placed, marked, plural)
	}
	return address{from: i, to: r.unitEnd(s.to), house: i, street: s}, ok
}

// pastNumbersPart returns i, or the next token if token i is a fraction or a letter of a house's number. "33-A" is at 33.
func (r *reading) pastNumbersPart(i int) int {
	if part := r.next(i); len(part.raw) == 3 && part.raw[1] == '/' || part.gap == joined && len(part.raw) == 1 || r.repeatsNumber(i) || r.followsAStroke(i) {
		return i + 1
	}
	return i
}

// followsAStroke reports whether token i is the letter of "12/B Elm Street". In "12/B Street" it is a street's name.
func (r *reading) followsAStroke(i int) bool {
	if i >= len(r.tokens) || i == r.inBox {
		return false
	}
	t := &r.tokens[i]
	return t.and && t.gap == edge && len(t.raw) == 1 && directions[t.own.text] == "" && r.next(i+1) != nobody && r.next(i+1).streetSort() == ""
}

// repeatsNumber reports whether token i is the "bis" of "7 bis rue Pasteur".
func (r *reading) repeatsNumber(i int) bool {
	return slices.Contains(repeatWords, r.next(i).own.text) && i+1 < len(r.tokens) && (r.tokens[i+1].opensStreet() || r.opensFrenchStreet(i+1))
}

// isUnsortedHouse reports whether the number at i and a name with no sort of street are a house, and no count.
func (r *reading) isUnsortedHouse(i int, s street, placed, marked, plural bool) bool {
	t, first, last := &r.tokens[i], &r.tokens[s.nameFrom], &r.tokens[s.to-1]
	unit := first.shape != title && len(first.raw) <= 3 && s.direction == "" && !first.as.noun && first.class != modifier // "at 1003 hPa"
	if unit || len(t.raw) < 2 || t.raw[0] == '0' || slices.Contains(times, first.own.text) {
		return false
	}
	long, closed := len(t.raw) > 2, r.next(s.to) == nobody
	switch {
	case long && closed && (s.direction != "" || placed && first.shape != lower):
		return true
	case !marked || looksLikeVerb(first.own.text) || last.own.class == modifier:
		return false
	case placed:
		return first.proper || !plural && (long || closed) || long && s.direction != ""
	}
	return long && (s.direction != "" || first.shape == caseless && t.gap == sentence && !plural && closed)
}

// trimUnsorted ends a name that no sort of street closes at its first everyday word.
func (r *reading) trimUnsorted(s *street) {
	for i := s.nameFrom + 1; i < s.nameTo; i++ {
		if t := &r.tokens[i]; t.own.isUnit || t.shape == lower && t.class != facility && (r.tokens[i-1].class != modifier || isDigit(r.tokens[i-1].as.key[0])) {
			s.nameTo, s.to = i, i
		}
	}
}

// numberLast reads "calle Magnolia 120", "Av. Juárez No. 45" and "calle 5 #12-34".
func (r *reading) numberLast(s street) (a address, ok bool) {
	i := s.to
	if i >= len(r.tokens) || i == r.inBox || r.tokens[i].gap > comma {
		return a, false
	}
	t, signed := &r.tokens[i], r.tokens[i].numbered
	if slices.Contains(numberWords, t.own.text) {
		i++
		t, signed = r.next(i), true
	}
	if t == nobody || !isDigit(t.raw[0]) || t.own.class != number && (!signed || strings.Trim(t.raw, digits+"-") != "") || len(t.raw) > maxHouseDigits {
		return a, false
	}
	end := r.readSide(&s, i+1)
	after := r.next(end)
	counts := after.as.sense.roles&counted != 0 && after.class != link && !after.own.isUnit || after.own.class == number
	sortFirst := s.sort != "" && r.tokens[s.from].opensStreet()
	ok = sortFirst && (signed || !counts && (t.gap <= space && after.class != unknown || after == nobody || after.proper)) ||
		s.sort == "" && signed && r.tokens[s.nameFrom].shape == title && r.placedAt(s.from) && r.tokens[s.nameTo-1].class != facility
	return address{from: s.from, to: r.unitEnd(end), house: i, street: s}, ok
}

// unitEnd returns the end of "apt 2" or "#4B", if that starts at token i. All flats are one house.
func (r *reading) unitEnd(i int) int {
	if i >= len(r.tokens) || i == r.inBox || r.tokens[i].gap > period {
		return i
	}
	t, after := &r.tokens[i], r.next(i+1)
	switch {
	case t.numbered:
		return i + 1
	case t.own.isUnit && after != nobody && (len(after.raw) == 1 || isDigit(after.raw[0])):
		return i + 2
	}
	return i
}

var (
	cardinals = strings.Fields("two three four five six seven eight nine ten dos tres")
	// times follow a number that is no house's.
	times = strings.Fields("million billion oclock utc gmt january february march april may june july august september october november december " +
		"jan feb mar apr jun jul aug sep sept oct nov dec")
)

// spellAddress writes an address so that newPhrase finds the same parts in it.
func (r *reading) spellAddress(a address) []byte {
	text := r.buffer[:0]
	add := func(from, to int) {
		for i := from; i < to; i++ {
			t := &r.tokens[i]
			if len(text) > 0 {
				text = append(text, ' ')
			}
			initial, size := utf8.DecodeRuneInString(t.raw)
			if a.street.coded && i == a.street.from {
				text = append(text, strings.ToUpper(t.raw)...)
				continue
			}
			if t.class != link {
				initial = unicode.ToUpper(initial)
			}
			text = append(utf8.AppendRune(text, initial), t.raw[size:]...)
		}
	}
	switch s := a.street; {
	case a.house < 0:
		add(s.from, s.to)
		text = append(text, " &"...)
		add(a.cross.from, a.cross.to)
	case r.tokens[s.from].opensStreet():
		add(s.from, s.to)
		text = append(append(text, " #"...), r.tokens[a.house].raw...)
		if s.sided {
			add(a.house+1, a.house+2)
		}
	case a.house < s.from && r.tokens[a.house+1].class == link:
		add(a.house, s.to)
	default:
		add(a.house, a.house+1)
		add(s.from, s.to)
	}
	r.buffer = text
	return text
}

// wholeAddress returns the address that all the words of a name make.
func (r *reading) wholeAddress() (address, bool) {
	if !slices.ContainsFunc(r.tokens, func(t token) bool { return t.and || t.own.joinsAddress && isDigit(t.raw[0]) }) {
		return address{}, false
	}
	a, ok := r.readAddress(0, true)
	return a, ok && a.to == len(r.tokens)
}

// addressNames returns an address with all its parts, and then without those that
// people leave out. A house is a "building" and a corner a "crossing".
func (r *reading) addressNames(a address) (names []string) {
	add := func(keys []string, more ...string) {
		keys = slices.DeleteFunc(slices.Concat(keys, more), func(key string) bool { return key == "" })
		if name := joinKeys(keys); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	s, keys := a.street, r.keys(a.street)
	if a.house < 0 {
		crossKeys := r.keys(a.cross)
		if isOrdinal(keys) && isOrdinal(crossKeys) && s.sort != "" && a.cross.sort != "" {
			add(nil, cornerKey, keys[0]+s.sort, crossKeys[0]+a.cross.sort) // 5th St & 7th Ave is not 7th St & 5th Ave
		}
		add(slices.Concat(keys, crossKeys), cornerKey)
		add(slices.Concat(keys, crossKeys))
	} else {
		number, name := r.tokens[a.house].own.text, strings.Join(keys, "") // "Harbor View" is "Harborview"
		for _, parts := range [...][2]string{{s.direction, s.sort}, {"", s.sort}, {s.direction, ""}, {}} {
			add(nil, name, houseKey, houseMark+number, parts[0], parts[1])
		}
		add(keys, number)
	}
	return names
}

func isOrdinal(keys []string) bool { return len(keys) > 0 && strings.IndexAny(keys[0], digits) == 0 }

// addressPhrase returns the phrase of an address. A house also goes by its street, so
// that it counts toward a flood or a leak there, but not while a life is in danger.
func (r *reading) addressPhrase(text string, a address) Phrase {
	own, s := r.addressNames(a), a.street
	if a.house < 0 || s.sort == "" {
		return Phrase{Text: text, Names: together(own), Address: true}
	}
	names := together(append(own, joinKeys(append(r.keys(s), s.sort))))
	return Phrase{Text: text, Names: names, Address: true, Alone: &Phrase{Text: text, Names: slices.Clip(names[:len(own)]), Address: true}}
}

// setHousesApart takes the street's name from the houses of a report of danger.
func (f *Features) setHousesApart() {
	for i, p := range f.Phrases {
		if f.Danger && p.Alone != nil {
			f.Phrases[i] = p.Alone
		}
	}
}

// OtherHouse reports whether p and a normalised name are both of houses, and not of the same.
// A part that only one of them has, such as "North", is no difference.
func (p *Phrase) OtherHouse(name string) bool {
	if !strings.HasPrefix(name, houseMark) || !strings.HasPrefix(p.Names[0], houseMark) {
		return false
	}
	var extra [2]struct{ direction, sort bool }
	names := [2][]string{strings.Fields(name), strings.Fields(p.Names[0])}
	for i, parts := range names {
		for _, part := range parts {
			switch {
			case slices.Contains(names[1-i], part):
			case directions[part] == part:
				extra[i].direction = true
			case slices.Contains(streetSorts, part) || otherSorts[part] == part:
				extra[i].sort = true
			default:
				return true
			}
		}
	}
	return extra[0].direction && extra[1].direction || extra[0].sort && extra[1].sort
}

const (
	// houseMark sorts a house's number first in its name.
	houseMark = "#"
	houseKey  = "building"
	cornerKey = "crossing"
)
