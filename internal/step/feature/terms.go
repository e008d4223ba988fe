package feature

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// One kind holds many troubles: a shed and a warehouse, a fallen line and a dark house. So good news
// ends a report only if the report speaks of everything that the news does. A word that the reader
// does not know thus leaves a vote standing.

// Terms holds a byte for each of the first different things that a message speaks of, the latest lowest.
type Terms uint64

// termHash is a hash of a word and its synonyms. It is never zero, and up to lastSupply for something that can be lacked.
type termHash byte

const (
	lastSupply = 47
	mostTerms  = 7
	// unmatched is in no report. It ends the Terms of good news that speaks of too many things.
	unmatched termHash = 255
	// denialOfRuin is in no report either. It marks good news that only says that a thing has not fallen or broken.
	denialOfRuin termHash = 254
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
	switch {
	case t == 0 || ts.has(t) || termHash(ts) == unmatched:
		return ts
	case ts.full():
		t = unmatched
	}
	return ts<<8 | Terms(t)
}

func (ts Terms) and(more Terms) Terms {
	for t := range more.all() {
		ts = ts.with(t)
	}
	return ts
}

// answer reports whether good news with these terms is of a report's own trouble: it
// speaks of nothing else, and if it tells of supplies, then of all that the report lacks.
func (ts Terms) answer(report Terms) bool {
	supplies, lacks := false, false
	for t := range ts.all() {
		if !t.isSupply() && t != denialOfRuin && !report.has(t) {
			return false
		}
		supplies = supplies || t.isSupply()
	}
	for t := range report.all() {
		if supplies && t.isSupply() && !ts.has(t) {
			return false
		}
		lacks = lacks || t.isSupply()
	}
	return lacks || !supplies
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
	w, is := t.spelling(), &t.as.sense
	text, symbol, topic, same, c := w.text, w.symbol, w.topic, w.same, w.cue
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
	same := t.spelling().same
	switch {
	case same == "power" && (r.after(i).own.same == "wire" || r.after(i).own.text == "pole"), t.own.cue&cuePart != 0:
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
	return min(termHash(lastSupply+1+sum%(uint64(unmatched)-lastSupply-1)), denialOfRuin-1)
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
		switch placed := r.before(i).own.cue == cuePlace || r.before(max(i-1, 0)).own.cue == cuePlace && r.before(i).class == link; {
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
		for shift := 8 * (mostTerms - 1); shift >= 0 && !ts.full(); shift -= 8 {
			ts = ts.with(termHash(turn >> shift))
		}
	}
	return ts
}

// termsOfNews returns what a statement of good news about some kinds speaks of. It leaves out names, which the
// caller compares as places, and whoever did the good deed, and those words after the news that may only say how or when.
func (r *reading) termsOfNews(s *statement, kinds KindSet, cues []cue) (ts Terms) {
	news := s.from + max(slices.IndexFunc(cues[s.from:s.to], func(c cue) bool { return c&(goodNews&^cueHave|cueNot|cueNone) != 0 }), 0)
	from, inNoun := s.from, false
	if r.actsOnObject(news, s, cues) {
		from = news
	}
	for i := from; i < s.to; i++ {
		t := &r.tokens[i]
		text := t.own.text
		if i > news && slices.Contains(circumstances, text) {
			break
		}
		known := t.as.sense.things|t.as.sense.supplies != 0 || t.class == facility || t.class == modifier
		inNoun = slices.Contains(determiners, text) || cues[i]&(cuePlace|cueHave) != 0 || inNoun && t.as.class != stop && cues[i]&goodNews == 0
		switch {
		case cues[i] != 0 && cues[i] != t.spelling().cue: // it has a part of its own in this text
		case r.before(i).own.text == "or" && s.has(cueNot|cueNone): // "no flames or smoke" says more, and not less
		case r.partOfName(i), kinds&r.sorts.lives != 0 && (r.person(i) != 0 || slices.Contains(possessives, text)):
		case slices.Contains(possessives, text) && r.after(i).own.cue&cueMistaken != 0:
		case (text == "service" || text == "servicio") && (s.about.supplies&^t.as.sense.supplies != 0 || cues[news]&cueWorking != 0 && i > news):
		case isDigit(text[0]) && i > news && r.before(i).class != facility:
		case i > news && slices.Contains(possessives, text) && (i+1 == s.to || r.termOf(i+1, 0) == 0):
		case slices.Contains(possessives, text) && i+1 < s.to && r.termOf(i+1, kinds).isSupply():
		case i <= news || inNoun || cues[i-1] == cuePlace || known || isDigit(text[0]) || s.has(cueNot|cueNone):
			ts = ts.with(r.termOf(i, kinds))
		}
	}
	return ts
}

// partOfName reports whether token i is part of an address, or of a name with its sort of place.
func (r *reading) partOfName(i int) bool {
	beside := r.before(i) != nobody && r.isName(i-1) || r.after(i) != nobody && r.isName(i+1)
	return r.isName(i) || r.inHouse(i) || r.tokens[i].class == facility && beside
}

// circumstances begin the words that say how, when or why something is over.
var circumstances = strings.Fields("with w from by after since because thanks thank so con por gracias desde porque")

// actsOnObject reports whether the good news at token i is a deed that is done to what follows: "the city fixed the main".
func (r *reading) actsOnObject(i int, s *statement, cues []cue) bool {
	if cues[i]&(cueMended|cueQuelled|cueWorking|cueOut|cueBack) == 0 || s.has(cueHave) && cues[i]&cueOut == 0 && !r.anyWord(s.from, i, []string{"has", "have"}) {
		return false
	}
	next := r.after(i)
	return r.anyWord(s.from, i, []string{"put"}) || !r.anyCue(s.from, i, cueVerb) && (slices.Contains(determiners, next.own.text) || next.own.cue&cueIt != 0 || next.as.sense.kinds() != 0)
}

// termsOfEnding returns what a report must speak of, for a statement to end it. Good news of people goes
// by who they are, and not by where they are now.
func (r *reading) termsOfEnding(s *statement, ended Ending, cues []cue) Terms {
	ofPeople := ended.Perils != 0 && (ended.Kinds == 0 || ended.Escaped && s.people() != 0)
	switch {
	case ended == Ending{}, s.supplied:
		return 0
	case ended.Kinds == r.sorts.services && !s.specific() && s.turnedBack:
		return Terms(hashed("power", true)).with(hashed("signal", true)) // "it is back on" is no good news of a fallen line
	case ended.Retracts(), ofPeople && !s.has(cueNot|cueNone) && (s.people() != 0 && (ended.Escaped || s.about.supplies&r.sorts.medical == 0) || s.about.supplies == 0):
		return r.unitTerm().and(r.nameTerm(s.from, s.to))
	}
	kinds := ended.Kinds | ended.Perils
	if r.sorts.sweeping(kinds) {
		kinds = s.kinds()
	}
	terms := r.unitTerm().and(r.nameTerm(s.from, s.to)).and(r.termsOfNews(s, kinds, cues))
	if s.has(cueNot|cueNone) && !terms.has(lesser) && slices.ContainsFunc(r.tokens[s.from:s.to], isRuin) {
		terms = terms.with(denialOfRuin)
	}
	if s.antecedent != nil && !s.antecedent.has(goodNews&^(cueHave|cueDown)|cueCrew) {
		terms = terms.and(r.termsOfNews(s.antecedent, kinds, cues))
	}
	return terms
}

func isRuin(t token) bool {
	_, topic := t.own.group()
	return topic == "fall" || topic == "broken" && !strings.HasPrefix(t.own.text, "dam") && !strings.HasPrefix(t.own.text, "dan")
}
