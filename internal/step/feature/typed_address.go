package feature

import (
	"slices"
	"strings"

	"crest/internal/model/geo"
)

// People tick "here" because they are here, and then type where the trouble is. A crew that is sent to the station misses the house.
// So the tick holds only if nothing typed may be an address, in whatever country's form. No reader can tell "Cot 14" from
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

// typesAnotherPlace reports whether the report has an address, or its place box a street or a name that need not be the station's.
func (r *reading) typesAnotherPlace(f *Features, site geo.Point) bool {
	box := r.tokens[r.inBox:]
	if r.typesAddress(f) || slices.ContainsFunc(box, func(t token) bool { return t.streetSort() != "" }) {
		return true
	}
	for _, h := range r.hits {
		if h.from >= r.inBox && !h.ambiguous {
			return site.Distance(r.gazetteer.At(h.place)) > int64(r.gazetteer.extent(h.place))+nearM
		}
	}
	mayBeTheStation := r.boxIsARoom() || slices.ContainsFunc(box, func(t token) bool { return t.class == facility && slices.Contains(stationSorts, t.as.key) })
	names := slices.DeleteFunc(slices.Clone(box), func(t token) bool { return !t.mayName() })
	return !mayBeTheStation && (len(names) > 1 || len(names) == 1 && names[0].shape != lower) // One small word is a room that the lexicon lacks.
}

// IsRelative reports whether a word in lower case is one such as "mother".
func IsRelative(word string) bool { return slices.Contains(relatives, word) }
