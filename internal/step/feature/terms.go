package feature

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	trained "crest/internal/step/sense"
)

// One kind holds many troubles: a shed and a warehouse, a fallen line and a dark house. So the model is told
// which of the things that good news speaks of were in the report.

// Terms holds a byte for each of the first different things that a message speaks of, the latest lowest.
type Terms uint64

// termHash is a hash of a word and its synonyms. It is never zero, and up to lastSupply for something that can be lacked.
type termHash byte

const (
	lastSupply = 47
	mostTerms  = 7
)

func (t termHash) isSupply() bool { return t != 0 && t <= lastSupply }

func (ts Terms) all() iter.Seq[termHash] {
	return func(yield func(termHash) bool) {
		for rest := ts; rest != 0 && yield(termHash(rest)); rest >>= 8 {
		}
	}
}

func (ts Terms) has(t termHash) bool {
	for own := range ts.all() {
		if own == t {
			return true
		}
	}
	return false
}

func (ts Terms) supplies() bool {
	for t := range ts.all() {
		if t.isSupply() {
			return true
		}
	}
	return false
}

func (ts Terms) full() bool { return ts>>(8*(mostTerms-1)) != 0 }

func (ts Terms) with(t termHash) Terms {
	if t == 0 || ts.has(t) || ts.full() {
		return ts
	}
	return ts<<8 | Terms(t)
}

func (ts Terms) and(more Terms) Terms {
	for t := range more.all() {
		ts = ts.with(t)
	}
	return ts
}

func (ts Terms) hasAll(some Terms) bool {
	o := some.against(ts)
	return o.own+o.ownSupplies == 0
}

//nolint:misspell // Spanish
var (
	possessives = strings.Fields("my our mine ours mi mis nuestro nuestra nuestros nuestras")
	// lesserDamage is that of a thing that still stands, and lesser is its term.
	lesserDamage        = strings.Fields("crack leak lean sag sway buckl bulg seep agrietado agrietada grieta rajado inclinado")
	lesser              = hashed("cracked", false)
	roadTerm, houseTerm = hashed("road", false), hashed("house", false)
	wireTerm, carTerm   = hashed("wire", false), hashed("car", false)
	ownTerm, hurtTerm   = hashed("my", false), hashed("hurt", false)
	roadParts           = strings.Fields("lane carril ramp underpass")
	// sameThing gives the words that one sender uses for one thing. Other words go by their stems.
	sameThing = byWord(map[string]string{
		"power":  "power electricity electric electrical elec light pwr juice luz luces electricidad energia corriente blackout outage apagon dark oscuras",
		"water":  "water wtr agua h2o tap faucet thirsty sed",
		"food":   "food meal groceries comida alimento viveres despensa hungry starving hambre eat eaten comer",
		"signal": "signal cell phone cellphone reception coverage bars network senal cobertura celular telefono",
		"wire":   "wire line cable powerline",
		"house":  "house homes casa vivienda",
		"shot":   "shot shooting shooter gunfire gunshot disparos disparando balazos balacera tiroteo",
		"car":    "car vehicle carro coche auto vehiculo",
		"fuel":   "fuel diesel gasoline petrol gasolina combustible",
		"inside": "inside indoors adentro", "outside": "outside outdoors afuera",
	})
)

func sameThingAs(text string) string {
	return cmp.Or(sameThing[text], sameThing[strings.TrimSuffix(text, "s")])
}

// termOf returns the term of token i, or zero if it names nothing, or only a trouble of some kinds.
func (r *reading) termOf(i int, kinds KindSet) termHash {
	t := &r.tokens[i]
	text, is := t.spelling().text, &t.as.sense
	symbol, topic := trained.Group(text)
	same, c := sameThingAs(text), cueOf(text)
	switch {
	case slices.Contains(possessives, text):
		return ownTerm
	case r.person(i) != 0:
		return hashed(strconv.Itoa(int(r.person(i)&^several)), false)
	case (text == "traffic" || text == "trafico") && kinds&r.sorts.services == 0 && !slices.Contains(articles, r.before(i).own.text):
		return 0
	case topic == "rescuer" || topic == "ambulance" || c&(cueCrew|goodNews) != 0:
		return 0
	case kinds&(r.sorts.structures|r.sorts.collapse) != 0 && slices.Contains(lesserDamage, stemOf(text)):
		return lesser
	case topic == "hurt":
		same = topic
	case text == "lanes" && r.before(i).own.cue == cueAll && kinds&r.sorts.road != 0:
		return 0
	case slices.Contains(roadParts, text):
	case topic == "road", t.class == facility && IsStreetSort(t.keyWord().key):
		if same = "road"; kinds&r.sorts.road != 0 && kinds&r.sorts.flood == 0 {
			return 0
		}
	case r.sorts.plain[topic]&kinds != 0:
		return 0
	case same != "", symbol == "supply", is.supplies|is.things != 0, topic == "smoke", topic == "violent", topic == "theft":
	case (is.words|is.hints|is.named)&kinds != 0:
		return 0
	case symbol == "thing", t.class == facility, t.class == modifier, c&cuePart != 0, isDigit(text[0]):
	case c != 0, is.words|is.background != 0, t.as.class == link, t.as.class == stop, t.as.class == telling, symbol != "":
		return 0
	}
	return hashed(cmp.Or(same, stemOf(t.keyWord().key)), r.suppliesOf(i)&kinds != 0)
}

// suppliesOf returns the kinds that the lack of token i is, unless it is part of a thing: the power of "power line".
func (r *reading) suppliesOf(i int) KindSet {
	t := &r.tokens[i]
	same := sameThingAs(t.spelling().text)
	switch {
	case same == "power" && (sameThingAs(r.after(i).own.text) == "wire" || r.after(i).own.text == "pole"), t.own.cue&cuePart != 0:
		return 0
	case same == "power" || same == "signal":
		return r.sorts.services
	case same == "water" || same == "food":
		return r.sorts.needs
	}
	return t.as.sense.supplies
}

func hashed(word string, supply bool) termHash {
	sum := xxhash.Sum64String(word)
	if supply {
		return termHash(1 + sum%lastSupply)
	}
	return termHash(lastSupply + 1 + sum%(math.MaxUint8-lastSupply-1))
}

// stemOf is crude, and makes one of "looting" and "looters".
func stemOf(key string) string {
	const least = 3
	for _, ending := range []string{"s", "ing", "ed", "er", "e"} {
		if stem, cut := strings.CutSuffix(key, ending); cut && len(stem) >= least {
			key = stem
		}
	}
	return key
}

// termsOfReport returns what a report of trouble speaks of: what it lacks, its other words, and then its names.
// Names take bytes of every sampled vote, and Naming has them too, so they are kept only beside a word such as "Bridge".
func (r *reading) termsOfReport(kinds KindSet) (ts Terms) {
	const lacked, other, named = 0, 1, 2
	turns, kept := [named + 1]Terms{lacked: r.unitTerm().and(r.nameTerm(0, r.inBox))}, named
	for i := range min(len(r.tokens), maxStatement) {
		t, turn := r.termOf(i, kinds), other
		switch placed := r.before(i).own.cue == cuePlace || cueOf(r.before(max(i-1, 0)).own.text) == cuePlace && r.before(i).class == link; {
		case r.isName(i) || i >= r.inBox:
			t, turn = r.termOf(i, kinds&^r.suppliesOf(i)), named
			if r.tokens[i].class == facility || r.after(i).class == facility || i >= r.inBox {
				kept = named + 1
			}
		case t.isSupply() && (placed || r.after(i).own.text == "has"):
			t = r.termOf(i, 0) // "the shelter has no water"
		case t.isSupply():
			turn = lacked
		}
		if !turns[turn].full() {
			turns[turn] = turns[turn].with(t)
		}
	}
	for _, turn := range turns[:kept] {
		for _, t := range slices.Backward(slices.Collect(turn.all())) {
			if !ts.full() {
				ts = ts.with(t)
			}
		}
	}
	return ts
}

// partOfName reports whether token i is part of an address, or of a name with its sort of place.
func (r *reading) partOfName(i int) bool {
	beside := r.before(i) != nobody && r.isName(i-1) || r.after(i) != nobody && r.isName(i+1)
	return r.isName(i) || r.inHouse(i) || r.tokens[i].class == facility && beside
}
