package feature

import (
	"slices"

	"crest/internal/model/position"
	"crest/internal/model/report"
	trained "crest/internal/step/sense"
)

// A pin shows where its sender stood, and the words say where the trouble is. If the two are far apart,
// the sender either writes from afar or stands at a namesake that the gazetteer lacks. This file tells which.

const (
	// townM is how far from a town's middle, or from a cloudlet, a pin may be and still be in that town.
	townM = 20_000
	// postalM is the same for a house, whose address may give a city that it is well outside of.
	postalM = 50_000
)

// writesFromAfar reports whether a pin is only where the sender is, and not the scene.
func (r *reading) writesFromAfar(f *Features, rep *report.Report, pin spot, where Where) bool {
	if !r.namesPlace(f) {
		return false
	}
	site := where.Site
	// A phone that is near the cloudlet which it reaches is surely in the disaster area.
	local := site != nil && !rep.Relayed && site.Distance(pin.at) <= townM
	remote := site != nil && !rep.Relayed && !local
	scene, listed := r.listedScene(where)
	forRelative := r.writesForRelative(f) && (!listed || !r.isWhereSenderIs(scene))
	givesTown := slices.ContainsFunc(r.hits, func(h hit) bool { return r.isGivenAsTown(h) && (h == scene || !r.isWhereSenderIs(h)) })
	switch {
	case r.namesPlaceAt(pin, forRelative):
		return false
	case !listed:
		return remote && forRelative && !where.covers(pin.at, townM)
	case !forRelative && r.isHere(scene):
		return false // It is a neighbourhood with a far town's name.
	case local && r.mayWitness(f, scene) && !forRelative:
		return false // Only the hub can tell, by whether others report it from the listed town.
	case local:
		// One who tells of a relative's symptoms mostly stands beside them.
		return givesTown && !r.pleadsForSelf(f) || forRelative && !r.sorts.medical.Has(f.Kind)
	case site == nil && !f.Danger && pin.at.Distance(r.gazetteer.At(scene.place)) > position.ReachM:
		return false // With no fleet, nothing shows which part of a wide gazetteer is the disaster's.
	case forRelative, givesTown:
		return true
	}
	at := r.gazetteer.At(scene.place)
	if remote && r.gazetteer.extent(scene.place) <= unknownExtentM && 2*site.Distance(at) < site.Distance(pin.at) {
		// A gateway may bring this cloudlet the reports of another region's.
		return site.Distance(pin.at) <= position.ReachM || !where.covers(pin.at, townM)
	}
	insists := scene.from >= r.inBox || f.Danger && !r.pleadsForSelf(f)
	return insists && !r.isLong(scene) && pin.at.Distance(at) > townM
}

// mayWitness reports whether the text tells of one scene, such as a fire, and says no more of where than a town.
// That may be a neighbourhood with a far town's name. Those who write from afar mostly tell of people, or of a whole town's trouble.
func (r *reading) mayWitness(f *Features, scene hit) bool {
	townWide := r.sorts.flood | r.sorts.needs | r.sorts.services | r.sorts.lives
	return !f.Danger && f.Kind != 0 && f.Kinds&townWide == 0 && scene.from < r.inBox && r.mayBeTown(scene) && len(r.addresses) == 0
}

// mayWriteFromAfar reports whether a pin that stands is in doubt. The report tells of a relative in what
// may be an unlisted town, or pleads for others with what may be a far town in its place box.
func (r *reading) mayWriteFromAfar(f *Features, pin spot) bool {
	if len(r.hits) > 0 {
		boxedTown := r.hits[0].from >= r.inBox && r.mayBeTown(r.hits[0])
		return f.Danger && boxedTown && !r.pleadsForSelf(f) && !r.namesPlaceAt(pin, false)
	}
	likeTown := func(c candidate) bool {
		return c.place && !r.hasFacility(c.from, c.to) && (c.from >= r.inBox || r.followsIn(c.from))
	}
	return slices.ContainsFunc(r.candidates, likeTown) && r.writesForRelative(f)
}

func (r *reading) writesForRelative(f *Features) bool {
	return !f.People.surelySender() && r.tellsOfRelative()
}

// pleadsForSelf reports whether the text says "I" or "we" of those in danger.
func (r *reading) pleadsForSelf(f *Features) bool {
	return f.Danger && f.People.surelySender() && slices.ContainsFunc(r.tokens[:r.inBox], func(t token) bool { return t.pronoun().HasSender() })
}

// listedScene returns the listed place that would place the report if it had no pin,
// unless that is in doubt, or the text only tells the way by it: "we came from Garza", "north of Garza".
func (r *reading) listedScene(where Where) (hit, bool) {
	i := slices.IndexFunc(r.hits, func(h hit) bool { return r.isInReach(h, where) })
	if i < 0 {
		return hit{}, false
	}
	h := r.hits[i]
	if !r.isSureHit(h) || !r.isGivenAsPlace(h) {
		return h, false
	}
	clause := r.clauseStart(h.from)
	lead := r.leadOf(h, clause)
	if lead < clause {
		return h, true
	}
	word, before := r.tokens[lead].own.text, r.before(lead)
	if symbol, _ := trained.Group(word); symbol == "of" {
		return h, before.class != modifier
	}
	isOrigin := word == "from" || word == "desde"
	return h, !isOrigin && r.bearingOf(h, clause) <= whereabouts
}

// isSureHit reports whether a hit is good enough to outweigh a pin. One without a sort of place must be
// spelt as it is listed, and be no part of a longer name: "Portail Leogane" is far from Leogane.
func (r *reading) isSureHit(h hit) bool {
	const stateLetters = 2 // "Garza LA"
	extends := func(t *token) bool {
		isWord := t.class == unknown || t.class == plain || t.class == modifier
		return isWord && t.shape != lower && t.shape == r.tokens[h.from].shape && len(t.raw) > stateLetters
	}
	return r.hasFacility(h.from, h.to) || !h.respelt && !r.inAddress(h) && !extends(r.before(h.from)) && !extends(r.after(h.to-1))
}

// namesPlaceAt reports whether a pin may be at a listed place that the report names. Where its sender says
// that they are does not count, beside a better place: "I am in Belmar. Garza is flooded".
func (r *reading) namesPlaceAt(pin spot, forRelative bool) bool {
	hasHouse := len(r.addresses) > 0 || slices.ContainsFunc(r.tokens[r.inBox:], func(t token) bool { return isDigit(t.raw[0]) })
	for i, h := range r.hits {
		reachM := int64(typoReachM)
		switch wide := r.gazetteer.extent(h.place) >= unknownExtentM || r.isLong(h); {
		case wide && hasHouse && !forRelative:
			reachM = postalM
		case wide && (i == 0 || !forRelative):
			reachM = townM
		}
		near := pin.at.Distance(r.gazetteer.At(h.place)) <= reachM+int64(r.gazetteer.extent(h.place)+pin.precisionM)
		if near && (i == 0 || !r.isWhereSenderIs(h)) {
			return true
		}
	}
	return false
}

func (r *reading) isWhereSenderIs(h hit) bool {
	clause := r.clauseStart(h.from)
	return r.bearingOf(h, clause) == whereabouts && r.anyOwn(clause, h.from)
}

// isHere reports whether the sender says that they are in a listed place: "flooded here in Garza", "aquí en Garza".
func (r *reading) isHere(h hit) bool {
	if h.from >= r.inBox || !r.followsIn(h.from) {
		return false
	}
	return slices.Contains(hereWords, r.before(h.from-1).own.text) || r.isWhereSenderIs(h)
}

// isGivenAsTown reports whether a listed place may be a town, and is used as one: "in Garza", "12 Oak Street, Garza".
// A name without a sort of place may otherwise be that of a chain of stores.
func (r *reading) isGivenAsTown(h hit) bool {
	if !r.mayBeTown(h) {
		return false
	}
	return h.from >= r.inBox || r.followsIn(h.from) || r.standsFree(h) && !r.tokens[h.from].tag || r.before(h.from).class == facility
}

func (r *reading) mayBeTown(h hit) bool {
	return r.gazetteer.extent(h.place) >= unknownExtentM && !r.isLong(h)
}

// isLong reports whether a listed place is a road or a river, of which the gazetteer gives only one point.
func (r *reading) isLong(h hit) bool {
	return slices.ContainsFunc(r.tokens[h.from:h.to], func(t token) bool {
		_, topic := trained.Group(t.keyWord().key)
		return t.class == facility && (topic == "road" || topic == "river" || IsStreetSort(t.keyWord().key))
	})
}

func (r *reading) hasFacility(from, to int) bool {
	return slices.ContainsFunc(r.tokens[from:to], func(t token) bool { return t.class == facility })
}

func (r *reading) followsIn(i int) bool {
	return r.before(i).own.text == "in" || r.before(i).own.text == "en"
}
