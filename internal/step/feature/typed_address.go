package feature

import (
	"slices"
	"strings"

	"crest/internal/model/geo"
)

// People tick "here" because they are here, and then type where the trouble is. A crew that is sent to the station misses the house.
// So the tick holds only if nothing typed may be an address, in whatever country's form, or a name. No reader can tell "Cot 14" from
// "Delmas 33", so a tick that yields is not lost: failing a better position, the report has the station's, marked as only its sender's.

// stationSorts are the sorts of building that a cloudlet stands in, so their names may be its own.
var stationSorts = slices.Concat(siteWords, []string{"school", "church", "hall", "library", "stadium", "arena"})

// rooms are the parts of such a building that the lexicon lacks, and that name no other place by themselves, as "Courtyard" may.
var rooms = strings.Fields(`auditorium balcony bleachers canteen cafeteria classroom cloakroom closet concourse corridor cot
	dormitory dorm entrance foyer gymnasium infirmary kitchenette laundry lavatory lobby lounge lunchroom mezzanine nave nursery pantry reception
	refectory restroom restrooms showers stage stairway stairwell storeroom toilet toilets vestibule washroom
	aula auditorio catre comedor dormitorio duchas enfermeria gimnasio lavanderia recepcion vestibulo vestidor
	cantine couloir dortoir gymnase infirmerie refectoire toilettes`)

// boxIsARoom reports whether the place box has only a room and its number. A phone gives that word a capital. Beside any other, it may be a name.
func (r *reading) boxIsARoom() bool {
	box := r.tokens[min(r.inBox+1, len(r.tokens)):] // after the "at" of addBox
	if len(box) == 2 && isDigit(box[1].raw[0]) {
		box = box[:1]
	}
	return len(box) == 1 && !box[0].listed && slices.Contains(rooms, box[0].own.text)
}

// typesAddress reports whether the report has a house or a corner, or a number beside a name, as in "Delmas 33" and "số 12 Hùng Vương".
func (r *reading) typesAddress(f *Features) bool {
	if len(r.addresses) > 0 {
		return true
	}
	for i := range r.tokens {
		if t := &r.tokens[i]; isDigit(t.raw[0]) && !t.tag && (i >= r.inBox || len(f.Phrases) > 0) && r.numbersAName(i) {
			return true
		}
	}
	return false
}

// numbersAName takes any name in the place box. In the text, a capital must mark it, and the number must count nothing.
func (r *reading) numbersAName(i int) bool {
	if r.before(i).own.isUnit || r.next(i+1).class != link && r.next(i+1).as.sense.roles&counted != 0 {
		return false
	}
	if i >= r.inBox {
		return !r.boxIsARoom() && slices.ContainsFunc(r.tokens[r.inBox:], func(t token) bool { return t.mayName() })
	}
	isName := func(t *token) bool { return t.proper && t.mayName() }
	describesACount := r.after(i+1).class != link && r.after(i+1).as.sense.roles&counted != 0 // "2 Haitian babies"
	return isName(r.after(i)) && !describesACount || isName(r.before(i)) || r.before(i).class == unknown && isName(r.before(i-1))
}

func (t *token) mayName() bool {
	return !isDigit(t.raw[0]) && (t.own.class == unknown && t.own.formOf == nil && !t.own.isUnit || t.listed)
}

// typesAnotherPlace reports whether the report has an address, or words for a place that need not be the station.
// Only a plea's story is looked through for those: other reports tell of the town's troubles from wherever their senders are.
func (r *reading) typesAnotherPlace(f *Features, site geo.Point) bool {
	box := r.tokens[r.inBox:]
	if r.typesAddress(f) || slices.ContainsFunc(box, func(t token) bool { return t.streetSort() != "" }) {
		return true
	}
	isAway := func(h hit) bool {
		return site.Distance(r.gazetteer.At(h.place)) > int64(r.gazetteer.extent(h.place))+nearM
	}
	for _, h := range r.hits {
		if h.from >= r.inBox && !h.ambiguous {
			return isAway(h)
		}
	}
	if len(box) > 0 || !f.Danger {
		return !r.boxIsOfTheStation()
	}
	if scene, listed := r.listedScene(Where{&site, r.fleet}); listed {
		return isAway(scene) && r.saysOnlyWhoIsAt(scene)
	}
	isUnlisted := func(c candidate) bool { return c.place && r.hasFacility(c.from, c.to) && r.saysOnlyThatItIsAt(c.from) }
	// Those who are trapped themselves, and reach the station's network, only say what it is called.
	return len(r.hits) == 0 && !r.pleadsForSelf(f) && slices.ContainsFunc(r.candidates, isUnlisted)
}

// saysOnlyThatItIsAt reports whether a story is one clause, which puts its trouble at the place that begins at token i.
// Evacuees also name where they are from, where their people are, and where somebody must be taken.
func (r *reading) saysOnlyThatItIsAt(i int) bool {
	leadsElsewhere := func(t token) bool {
		return t.own.cue == cueAnd || t.own.symbol == "to" || t.own.symbol == "of" || t.own.text == "from" || t.own.text == "desde"
	}
	saysHere := slices.ContainsFunc(r.tokens, among(hereWords))
	return r.clauseStart(i) == 0 && (r.placedAt(i) || r.followsIn(i)) && !saysHere && !slices.ContainsFunc(r.tokens[:i], leadsElsewhere)
}

// saysOnlyWhoIsAt reports whether a whole story is such as "my parents are trapped in Hammond", with at most some cries.
// Any other word may tell of a trouble at the station, so only that is sure enough to move a call far.
func (r *reading) saysOnlyWhoIsAt(h hit) bool {
	verb, clause := h.from-3, r.clauseStart(h.from)
	if verb <= clause || h.to > r.inBox || r.tokens[verb+1].own.cue != cueBad || !r.placedAt(h.from) && !r.followsIn(h.from) {
		return false
	}
	subject := clause
	for subject < verb && onlyCries(r.tokens[subject]) {
		subject++
	}
	saysMore := func(t token) bool { return !onlyCries(t) }
	isPlural := r.anyWord(verb, verb+1, []string{"are", "estan"})
	return (isPlural || r.anyWord(verb, verb+1, []string{"is", "esta"})) && r.onlyNamesPeople(subject, verb, isPlural) &&
		!slices.ContainsFunc(r.tokens[:subject], saysMore) && !slices.ContainsFunc(r.tokens[h.to:r.inBox], saysMore)
}

// onlyCries is false of the last word of "help me", whose sender may be the one in danger.
func onlyCries(t token) bool {
	return (isCry([]token{t}) || t.own.symbol == "urgent") && !t.pronoun().HasSender()
}

// onlyNamesPeople reports whether the tokens from..to are such as "my 80 year old friend Maria", or if they may be several, two such with "and".
func (r *reading) onlyNamesPeople(from, to int, mayBeSeveral bool) bool {
	named := false
	for i := from; i < to; i++ {
		switch t := &r.tokens[i]; {
		case t.own.cue == cueAnd && named && mayBeSeveral:
			named, from = false, i+1
		case r.isName(i) && !t.listed && t.own.topic == "", r.person(i) != 0 && (!named || r.before(i).own.topic == "frail" || r.before(i).own.topic == "child"):
			named = true
		case named, among(determiners)(*t) && i > from:
			return false
		case !among(determiners)(*t) && t.own.class != number && t.own.symbol != "number" && t.own.symbol != "years" && (t.own.cue != 0 || t.own.topic != "" || t.as.sense.kinds() != 0):
			return false
		}
	}
	return named
}

// boxSurelyNamesAPlace reports whether the place box has a street, or a name that is none of a station's sort. The sender's pin may then be of it.
func (r *reading) boxSurelyNamesAPlace() bool {
	box := r.tokens[r.inBox:]
	if slices.ContainsFunc(box, func(t token) bool { return t.streetSort() != "" || t.listed }) {
		return true
	}
	mayBeTheStation := r.boxIsOfTheStation() || slices.ContainsFunc(box, func(t token) bool { return t.class == facility && slices.Contains(stationSorts, t.as.key) })
	names := slices.DeleteFunc(slices.Clone(box), func(t token) bool { return !t.mayName() })
	return !mayBeTheStation && (len(names) > 1 || len(names) == 1 && names[0].shape != lower) // One small word is a room that the lexicon lacks.
}

// boxIsOfTheStation reports whether each word of the place box is one for a station or a part of it. Any other may be a name, however
// everyday it is: "Ninth Ward". A number, or a word such as "main", may pick a room, but it would pick another school.
func (r *reading) boxIsOfTheStation() bool {
	var hasPart, hasSort, picks bool
	for i := r.inBox; i < len(r.tokens); i++ {
		t := &r.tokens[i]
		switch w := t.own; {
		case slices.Contains(rooms, w.text), slices.Contains(stationParts, w.text), w.topic == "room", w.topic == "perch", w.isUnit && w.text != "trailer":
			hasPart = true
		case t.class == facility && slices.Contains(stationSorts, t.as.key):
			hasSort = true
		case isDigit(t.raw[0]), len(w.text) == 1, t.class == modifier, slices.Contains(pickingParts, w.text):
			picks = true
		case t.class != link && w.cue&(cueIdle|cuePlace) == 0 && !slices.Contains(pointing, w.text):
			return false
		}
	}
	endsInASort := hasSort && r.tokens[len(r.tokens)-1].class == facility
	return !picks || hasPart && !endsInASort
}

var (
	// stationParts may also be in names, so they are none of the rooms.
	stationParts = strings.Fields("parking table desk court row bed tent line exit gate elevator wing level piso")
	pickingParts = strings.Fields("main second back front side rear upper lower ground top mens womens boys girls basketball")
	pointing     = slices.Concat(hereWords, thisWords, stressedBefore, stressedAfter, strings.Fields("inside outside adentro afuera next"))
)

// IsRelative reports whether a word in lower case is one such as "mother".
func IsRelative(word string) bool { return slices.Contains(relatives, word) }
