package feature

import "slices"

// listing is a hit, with all the listed names that it may be.
type listing struct {
	hit
	names []listedName
}

// keepToTown lets a town that the report gives say which namesake its other places are: "First Baptist Church in Garza".
// A place that the gazetteer has only in other towns is left out, and so is read as an unlisted name.
func (r *reading) keepToTown(found []listing, where Where) []listing {
	if len(found) < 2 {
		return found
	}
	var kept []listing
	for _, l := range found {
		i := slices.IndexFunc(found, func(town listing) bool { return r.isTownOf(l.hit, town.hit) })
		if district, isInTown := r.districtInTown(l, found); isInTown {
			l.place, l.ambiguous, i = district, false, -1
		}
		if i < 0 {
			kept = append(kept, l)
			continue
		}
		town := found[i].place
		middle := r.gazetteer.At(town)
		l.place, l.ambiguous = r.gazetteer.nearest(l.names, r.tokens[l.from:l.to], &middle)
		isBeside := func(namesake listedName) bool {
			return r.gazetteer.At(int(namesake.place)).Distance(r.gazetteer.At(l.place)) <= townM+int64(r.gazetteer.extent(town))
		}
		// "Garza, Belmar" may be a list of towns, and in "Zion Church near Walmart" the store may be the namesake.
		mayBeAnother := r.isGivenAsTown(l.hit) || !r.isGivenAsTown(found[i].hit) || r.isWhereSenderIs(found[i].hit)
		if slices.ContainsFunc(found[i].names, isBeside) || mayBeAnother || !r.isInReach(l.hit, where) {
			kept = append(kept, l)
		}
	}
	return kept
}

// districtInTown returns the one of several listed districts with l's name that lies in a town which the report gives, in any order.
func (r *reading) districtInTown(l listing, found []listing) (place int, isInTown bool) {
	if !l.hasNamesakes() || r.gazetteer.extent(l.place) <= compactM {
		return 0, false
	}
	for _, town := range found {
		isGiven := r.isGivenAsTown(town.hit) || r.mayBeTown(town.hit) && town.from > l.from && !r.anyCue(l.to, town.from, cueAnd|cueBut|cueVerb) && r.clauseStart(town.from) <= l.from
		if middle := r.gazetteer.At(town.place); isGiven && !town.hasNamesakes() {
			if place, _ = r.gazetteer.nearest(l.names, nil, &middle); r.gazetteer.At(place).Distance(middle) <= townM/2 {
				return place, true
			}
		}
	}
	return 0, false
}

func (l listing) hasNamesakes() bool {
	return slices.ContainsFunc(l.names, func(n listedName) bool { return n.place != l.names[0].place })
}

// isTownOf reports whether the report gives town as the one that another place is in. It does
// not in "Garza is flooded and Oak Bridge is down", nor in "Flood in Garza. Oak Bridge is down".
func (r *reading) isTownOf(h, town hit) bool {
	switch {
	case h == town, town.ambiguous, !r.mayBeTown(town):
		return false
	case !r.isGivenAsTown(town):
		return town.from == h.to+1 // "Zion Church near Garza"
	case r.isGivenAsTown(h):
		return town.from == h.to // "Springfield, Garza Parish"
	case town.from >= r.inBox, town.from == h.to, r.standsFree(town), r.isWhereSenderIs(town):
		return true
	}
	return r.clauseStart(h.from) == r.clauseStart(town.from) && !r.anyCue(min(h.to, town.to), max(h.from, town.from), cueAnd|cueBut)
}
