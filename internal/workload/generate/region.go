package generate

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// The region case's land. Each district has its own names, so far places often share one.
const (
	districtAreaM2 = 1000e6
	// sameTownNameM is the least distance between two towns of one name.
	sameTownNameM = 60_000
	// Evacuees go to districts that are this far from home.
	nearestShelterM, farthestShelterM = 40_000, 250_000
)

// buildRegionCase lays out the region case, in place of the towns and events of the others.
func (b *builder) buildRegionCase() {
	b.Geography.TownGapM, b.Geography.Listed = math.Sqrt(districtAreaM2), 0.4
	b.addDistrictTowns(make(choices, b.Districts))
	b.addVillages()
	b.nameTowns()
	b.favourSomeWords()
	b.addCloudlets()
	for i, seat := range b.seats() {
		b.within(seat).addDistrictEvents(fmt.Sprintf("d%02d-", i), seat)
	}
	total := 0.0
	for _, e := range b.events {
		total += e.weight
	}
	for i, e := range b.events {
		e.index, e.regulars = uint64(i), 1+int(b.reportsIn(b.Epoch)*e.weight/total/4)
	}
	b.addFalseAlarms(2 + b.Districts/8)
}

// addVillages gives each district up to three more towns, some of them on its border.
func (b *builder) addVillages() {
	for _, seat := range b.seats() {
		count, angle := b.IntN(4), b.between(0, 2*math.Pi)
		for i := range count {
			size := seat.size * b.between(0.1, 0.4)
			offset := polar(b.between(9000, 13_000), angle+2*math.Pi*float64(i)/float64(count))
			b.towns.add(&town{district: seat.district, centre: seat.centre.plus(offset), radius: b.between(800, 2000), size: size, unlisted: b.chance(0.25)}, size)
		}
	}
}

// nameTowns draws half of the names from a short list, and makes the others of the words that streets have too.
func (b *builder) nameTowns() {
	common := b.townNames()
	for _, t := range b.towns.items {
		clashes := func(other *town) bool {
			return other != t && other.name == t.name && other.centre.distance(t.centre) < sameTownNameM
		}
		for t.name == "" || slices.ContainsFunc(b.towns.items, clashes) {
			if t.name = pick(b.dice, common); b.chance(0.5) {
				t.name = b.Speech[0].say(b.dice, "town", &slots{word: pair(pick(b.dice, b.Words))[0]})
			}
		}
	}
}

// favourSomeWords makes a few words as common in names as Main and Oak are.
func (b *builder) favourSomeWords() {
	shuffle(b.dice, b.Words)
	for rank, word := range b.Words[:20] {
		b.Words = append(b.Words, slices.Repeat(choices{word}, 20/(rank+1))...)
	}
}

// within returns a builder that keeps to one district, and knows only its names.
func (b *builder) within(seat *town) *builder {
	local := &builder{land: b.land, dice: b.dice, taken: map[string]bool{}, among: new(lottery[*town])}
	for _, t := range b.towns.items {
		if t.district == seat.district {
			local.among.add(t, t.size)
		}
	}
	return local
}

// addDistrictEvents adds a district's events, whose truths begin with the prefix, and its quiet landmarks.
func (b *builder) addDistrictEvents(prefix string, seat *town) {
	firstLandmark := len(b.landmarks)
	var events []*event
	for len(events) < 4+int(16*math.Sqrt(seat.size)) {
		events = append(events, b.localMajors()...)
	}
	shuffle(b.dice, events)
	for range 3 + int(30*seat.size) {
		events = append(events, b.minor())
	}
	shelters := b.sheltersOf(seat)
	for rank, e := range events {
		e.truth = prefix + e.truth
		e.weight = seat.size * zipf(rank+1) * b.logNormal(0.6)
		e.farShare, e.shelters = b.outsideShare(), shelters
		if rank == 0 && b.chance(0.02) { // the whole region talks of it, in ten ways
			e.weight, e.farShare, e.shelters = 4*e.weight, 0.5, nil
			e.hashtags = nil
			b.makeFamous(e.place, 8-len(e.nicknames))
		}
		b.giveStormLife(e)
	}
	b.events = append(b.events, events...)
	for range 8 {
		b.landmark(anySite, b.somewhere(b.drawTown(), 1), 1)
	}
	seat.landmarks = slices.Clone(b.landmarks[firstLandmark:])
}

// localMajors draws one of the hard cases of a deck, or one that only a region has.
func (b *builder) localMajors() []*event {
	switch u := b.Float64(); {
	case u < 0.04:
		return b.neighbours(2 + b.IntN(2))
	case u < 0.08:
		return b.strangers()
	case u < 0.14:
		return []*event{b.farNamesake()}
	case u < 0.15:
		return []*event{b.spreadOver(long, b.between(3000, 7000))}
	case u < 0.35:
		return []*event{b.spread(pick(b.dice, []form{wide, wide, long, moving}))}
	case u < 0.47:
		return []*event{b.twoKinds()}
	case u < 0.53:
		return []*event{b.novel()}
	}
	return []*event{b.plain("plain")}
}

// farNamesake has the kind and the name of an event in another district, often the next.
// Nobody who reports either knows of the other.
func (b *builder) farNamesake() *event {
	const nearbyEvents = 60
	others := b.events
	if b.chance(0.5) {
		others = others[max(len(others)-nearbyEvents, 0):]
	}
	if len(others) > 0 {
		if first := pick(b.dice, others); first.form == point && first.hashtags != nil && b.take(first.name[0]) {
			return b.namesakeOf(first, b.drawTown())
		}
	}
	return b.plain("plain")
}

// sheltersOf returns the cloudlets of up to three districts that take in a district's evacuees.
func (b *builder) sheltersOf(home *town) *lottery[*cloudlet] {
	var hosts lottery[*town]
	for _, t := range b.seats() {
		if way := t.centre.distance(home.centre); way > nearestShelterM && way < farthestShelterM {
			hosts.add(t, t.size/way)
		}
	}
	if hosts.total() == 0 {
		return nil
	}
	shelters := new(lottery[*cloudlet])
	for range 3 {
		for _, c := range hosts.draw(b.dice).cloudlets {
			shelters.add(c, c.load)
		}
	}
	return shelters
}

// nameKey is equal for a name, its hashtag and its spelling without accents.
func nameKey(name string) string { return strings.ToLower(squash(name)) }
