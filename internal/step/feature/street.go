package feature

import (
	"slices"
	"strings"
)

// street is the name of a street in its parts.
type street struct {
	// from and to are all its tokens, and nameFrom and nameTo those of the name itself.
	from, to, nameFrom, nameTo int
	// sort is "avenue" or the like, and direction "n", "se" and so on. Either may be empty.
	sort, direction string
	// coded is true of a route such as "LA-23", and sided if the direction follows the house's number.
	coded, sided bool
}

// streetSorts are the lexicon's facilities that have house numbers, and otherSorts
// the words that are too common to be facilities.
var (
	streetSorts = strings.Fields("street avenue road boulevard lane drive court trail parkway circle terrace route causeway square")
	otherSorts  = map[string]string{
		"way": "way", "wy": "way", "place": "place", "pl": "place", "loop": "loop", "row": "row", "pike": "pike",
		"cir": "circle", "ter": "terrace", "terr": "terrace", "trl": "trail", "blv": "boulevard", "pky": "parkway",
		"carrera": "carrera", "cra": "carrera", "cr": "carrera", "kr": "carrera", "diagonal": "diagonal", "transversal": "transversal",
		"privada": "privada", "cerrada": "cerrada", "calz": "causeway", "cl": "street", "lari": "street", "duong": "street",
		"allee": "lane", "quai": "quai", "cours": "cours", "faubourg": "faubourg", "bd": "boulevard",
	}
	// leadingSorts stand only before a name, and eitherSorts before or after it.
	leadingSorts = strings.Fields("calle cll cl jiron avenida avda camino bulevar callejon pasaje psje andador paseo sendero ruta carretera ctra carr " +
		"autovia autopista calzada calz carrera cra cr kr diagonal transversal privada cerrada rue ri ruelle impasse chemin wout lari duong")
	// frenchSorts are other words too, or follow the name in English. They stand before one only after a house's number.
	frenchSorts = strings.Fields("avenue boulevard bd place route square allee quai cours faubourg")
	// repeatWords follow a French house's number as a letter follows an English one's.
	repeatWords = strings.Fields("bis ter")
	eitherSorts = strings.Fields("av ave blvd plaza")
	// notRoutes stand between two numbers for other reasons.
	notRoutes = strings.Fields("am pm to or of a o y de al no")
	// roadKeepers number the roads that people call by their numbers alone.
	roadKeepers = strings.Fields("state us")
	directions  = map[string]string{
		"n": "n", "north": "n", "norte": "n", "nte": "n", "s": "s", "south": "s", "sur": "s",
		"e": "e", "east": "e", "este": "e", "oriente": "e", "ote": "e", "w": "w", "west": "w", "oeste": "w", "poniente": "w",
		"ne": "ne", "northeast": "ne", "nw": "nw", "northwest": "nw", "se": "se", "southeast": "se", "sw": "sw", "southwest": "sw",
	}
)

// streetSort returns the sort of street that t says, or "".
func (t *token) streetSort() string {
	w := t.as
	if t.own.class == facility {
		w = t.own // "St" may have been taken for "Saint"
	}
	if w.class == facility && w != t.own.formOf && slices.Contains(streetSorts, w.key) {
		return w.key
	}
	return t.own.otherSort
}

// IsStreetSort reports whether a word of a normalised name is a sort of street, such as "lane".
func IsStreetSort(word string) bool {
	return slices.Contains(streetSorts, word) || otherSorts[word] != ""
}

func (t *token) opensStreet() bool { return t.as.opensStreet }

// opensFrenchStreet reports whether token i starts a street as in "12 avenue Mozart" or "3 bis place de la Gare".
func (r *reading) opensFrenchStreet(i int) bool {
	const mostLinks = 2
	if i == 0 || !slices.Contains(frenchSorts, r.tokens[i].own.text) {
		return false
	}
	house, name := &r.tokens[i-1], i+1
	for name <= i+mostLinks && r.next(name).class == link {
		name++
	}
	first := r.next(name)
	isName := first.shape == title || first.class == unknown || first.class == modifier || name > i+1
	return (house.own.class == number || slices.Contains(repeatWords, house.own.text)) && isName && r.namesStreet(first) && !r.next(i+1).closesStreet()
}

func (t *token) closesStreet() bool {
	return t.streetSort() != "" && !t.as.leadsStreet
}

// next returns token i if it goes on with an address that began earlier. A full
// stop may follow a short word: "120 N. Magnolia St. Apt. 2".
func (r *reading) next(i int) *token {
	const longest = 4
	if i >= len(r.tokens) || i == r.inBox {
		return nobody
	}
	t, last := &r.tokens[i], &r.tokens[i-1]
	if t.gap <= space && !t.and || t.gap == period && len(last.raw) <= longest && !isDigit(last.raw[len(last.raw)-1]) &&
		(len(last.raw) <= maxAbbreviation || last.streetSort() != "" || slices.Contains(cornerCues, last.own.text) ||
			slices.Contains(numberWords, last.own.text) || last.own.isUnit) {
		return t
	}
	return nobody
}

// A street has so many words in its name, and so many tokens with its sort, direction and links.
const (
	maxStreetWords  = 4
	maxStreetTokens = 7
)

// readStreet reads a street that starts at token i: "N Magnolia St", "calle de la Cruz", "Hwy 23" or "Magnolia".
func (r *reading) readStreet(i int) (s street, ok bool) {
	s.from = i
	t := &r.tokens[i]
	// In "West Street" the direction is the name.
	if d := r.splitDirection(i); d != "" && r.namesStreet(r.next(i+2)) && r.next(i+2).streetSort() == "" {
		s.direction, i, t = d, i+2, r.next(i+2)
	} else if d := directions[t.own.text]; d != "" && (t.own.text != "se" && t.own.text != "este" || t.shape == caseless) {
		if after := r.next(i + 1); after != nobody && ((r.namesStreet(after) || slices.Contains(particles, after.own.text)) && after.streetSort() == "" ||
			r.next(i+2).own.class == number || r.next(i+2).closesStreet()) {
			s.direction, i, t = d, i+1, after
		}
	}
	after := r.next(i + 1)
	numbered := after.own.class == number && r.next(i+2).as.sense.roles&counted == 0 || after.own.class == number && r.next(i+2).class == link
	if sort := t.streetSort(); sort != "" && (t.opensStreet() && after.streetSort() == "" || r.opensFrenchStreet(i) || numbered || len(after.raw) == 1 && after.shape == caseless && sort == "avenue") {
		s.sort = sort
		return r.readNameAfterSort(s, i+1)
	}
	if s.direction != "" && slices.Contains(particles, t.own.text) && r.namesStreet(after) { // "S La Salle St"
		i, t = i+1, after
	}
	s.nameFrom = i
	for ; i-s.nameFrom <= maxStreetWords; i, t = i+1, r.next(i+1) {
		// "Court" is part of the name in "Kings Court Road".
		if i > s.nameFrom && t.closesStreet() && !r.next(i+1).closesStreet() {
			s.sort = t.streetSort()
			break
		}
		// Anything may be a name just before the sort: "K St", "W 3 St", "Pass Rd".
		sole := t != nobody && t.class != link && r.next(i+1).closesStreet() && (len(t.raw) == 1 && isLetter(t.raw[0]) && (t.shape == caseless || len(r.before(i).raw) > 2 && r.before(i).own.class == number) ||
			i == s.nameFrom && (s.direction != "" || t.shape == title && !t.initial) && t.own.sense.roles == 0 && !looksLikeVerb(t.own.text))
		if !sole && !r.namesStreet(t) || t.opensStreet() && !sole || i > s.nameFrom && !sameCase(&r.tokens[s.nameFrom], t) {
			break
		}
	}
	if s.nameTo, s.to = i, i; s.sort != "" {
		r.readPastSort(&s)
	}
	return s, s.nameTo > s.nameFrom && s.nameTo-s.nameFrom <= maxStreetWords
}

// readPastSort takes into s the sort that follows its name, and then any road's number and direction.
func (r *reading) readPastSort(s *street) {
	keeper := r.tokens[s.nameFrom].own.text
	if s.nameTo == s.nameFrom+2 { // "U.S."
		keeper += r.tokens[s.nameFrom+1].own.text
	}
	if s.to++; s.nameTo <= s.nameFrom+2 && slices.Contains(roadKeepers, keeper) && r.next(s.to).own.class == number {
		s.nameFrom, s.nameTo, s.to = s.to, s.to+1, s.to+1 // "State Highway 12" is "Highway 12"
	} else if r.numbersRoad(*s) {
		s.nameTo, s.to = s.to+1, s.to+1 // "Old Highway 12" is not
	}
	r.readDirection(s)
}

// splitDirection returns the direction that token i and the next make together, as "N.E." and "North East" do, or "".
func (r *reading) splitDirection(i int) string {
	first, second := r.next(max(i, 1)), r.next(i+1)
	if i == 0 {
		first = &r.tokens[0]
	}
	if first == nobody || second == nobody || len(first.raw) == 1 != (len(second.raw) == 1) {
		return ""
	}
	if both := directions[first.own.text] + directions[second.own.text]; len(both) == 2 && len(directions[first.own.text]) == 1 {
		return directions[both]
	}
	return ""
}

// numbersRoad reports whether the token after a road is its number, and no count, postcode or phone number.
func (r *reading) numbersRoad(s street) bool {
	const mostDigits = 4
	n, after := r.next(s.to), r.next(s.to+1)
	if s.sort != "road" && s.sort != "route" || n.own.class != number || len(n.raw) > mostDigits || s.to-s.nameFrom >= maxStreetWords {
		return false
	}
	counts := after.as.sense.roles&counted != 0 && after.class != link || after.own.text == "of"
	goesOn := after.own.class == number && len(after.raw) <= mostDigits
	return !counts && !goesOn
}

// readNameAfterSort reads the rest of "calle 5", "avenida 5 de Mayo" or "calle de la Cruz".
func (r *reading) readNameAfterSort(s street, i int) (street, bool) {
	s.nameFrom, s.nameTo = i, i
	for words := 0; words < maxStreetWords && i-s.nameTo <= 2; i++ {
		t := r.next(i)
		if t.class == link && !slices.Contains(cornerWords, t.own.text) && t.own.text != "the" {
			continue
		}
		first := &r.tokens[s.nameTo-1]
		opens := words == 0 && (t.own.class == number || len(t.raw) == 1 && t.shape == caseless)
		dated := first.own.class == number && i == s.nameTo+1
		if words > 0 && (directions[t.own.text] != "" || slices.Contains(numberWords, t.own.text) || t.own.isUnit ||
			first.own.class == number && !dated || t.class == facility && t.leads()) || !opens && (!r.namesStreet(t) || words > 0 && !sameCase(first, t)) {
			break
		}
		s.nameTo, words = i+1, words+1
	}
	s.to = s.nameTo
	r.readDirection(&s)
	return s, s.nameTo > s.nameFrom
}

// readDirection reads the end of "5th St NW", but not of "Oak St north of the school".
func (r *reading) readDirection(s *street) {
	if d := r.splitDirection(s.to); d != "" && s.direction == "" && r.next(s.to+2).own.text != "of" {
		s.direction, s.to = d, s.to+2
		return
	}
	t := r.next(s.to)
	word := t.shape == lower && (t.own.text == "se" || t.own.text == "este" || len(t.raw) == 1 && r.next(s.to+1) != nobody)
	if d := directions[t.own.text]; d != "" && s.direction == "" && !word && !slices.Contains([]string{"of", "de", "del", "side", "end", "bound"}, r.next(s.to+1).own.text) {
		s.direction = d
		s.to++
	}
}

// readSide reads the direction at token i that follows the number in "Av. Juárez 120 Oriente", and returns its end.
func (r *reading) readSide(s *street, i int) int {
	side := street{to: i, direction: s.direction}
	r.readDirection(&side)
	if side.direction == "" && r.next(i).own.text == "pte" { // elsewhere it is a bridge
		side.direction, side.to = directions["poniente"], i+1
	}
	if side.direction == "" && r.standsAlone(i) {
		if side.direction = loneSides[r.tokens[i].own.text]; side.direction != "" {
			side.to = i + 1
		}
	}
	s.direction, s.sided = side.direction, side.to > i
	return side.to
}

// loneSides are the directions that may follow a house's number after a comma.
var loneSides = map[string]string{"norte": "n", "nte": "n", "sur": "s", "este": "e", "oriente": "e", "ote": "e", "oeste": "w", "poniente": "w", "pte": "w"}

// standsAlone reports whether token i follows a comma, and no word goes on from it: "45, Norte", but not "45, este edificio".
func (r *reading) standsAlone(i int) bool {
	if i >= len(r.tokens) || i == r.inBox || r.tokens[i].gap != comma {
		return false
	}
	opensName := r.tokens[i].own.text == "pte" && i+1 < len(r.tokens) && r.tokens[i+1].shape == title && r.tokens[i+1].class != facility
	return (r.after(i) == nobody || r.after(i).own.isUnit) && !opensName
}

// routeCode reads a route that goes by letters and a number at token i: "LA-23", "FM 1960".
func (r *reading) routeCode(i int) (street, bool) {
	code, num := r.next(i), r.next(i+1)
	if code == nobody || len(code.raw) > maxAbbreviation || !isLetter(code.raw[0]) || num.own.class != number || len(num.raw) > maxLooseDigits {
		return street{}, false
	}
	otherWord := directions[code.own.text] != "" || code.streetSort() != "" || code.as.sense.roles&(counted|near) != 0 ||
		slices.Contains(notRoutes, code.own.text) || code.own.isUnit
	after := r.next(i + 2)
	ok := !otherWord && (code.shape == caseless || num.gap == joined) && after.as.sense.roles&counted == 0 && after.streetSort() == ""
	return street{from: i, to: i + 2, nameFrom: i + 1, nameTo: i + 2, sort: "route", coded: true}, ok
}

// namesStreet reports whether t may be a word of a street's name.
func (r *reading) namesStreet(t *token) bool {
	switch {
	case t == nobody || t.own.class == number || t.own.class == link || len(t.raw) > maxWordBytes:
		return false
	case isDigit(t.raw[0]):
		return t.own.class == modifier
	case t.own.class == stop || t.class == stop || t.class == telling:
		return t.proper && t.name != unlikely || t.own.noun || t.shape == title && t.own.class == unknown && t.as.sense == sense{}
	}
	return t.shape == title || t.as.sense.roles&counted == 0
}

// sameCase is false for a lower case word beside a capitalised one.
func sameCase(a, b *token) bool {
	return a.shape == b.shape || a.shape == caseless || b.shape == caseless
}

// keys returns those of the street's name.
func (r *reading) keys(s street) (keys []string) {
	for i := s.nameFrom; i < s.nameTo; i++ {
		if t := &r.tokens[i]; t.class != link && t.own.text != "jr" || s.nameTo-s.nameFrom == 1 {
			keys = append(keys, t.keyWord().key)
		}
	}
	return keys
}
