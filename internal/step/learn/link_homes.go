package learn

import (
	"math/bits"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// homes finds the bundles that a statement may be of. Labels and words list their own.
type homes struct {
	// inZone lists the highest of each kind that may lie in a zone, and placed holds those whose scene is known.
	inZone map[zoneKind][]*bundle
	placed *grid[*bundle]
}

type zoneKind struct {
	*zone
	kind feature.Kind
}

func (k *linker) indexHomes() {
	const mostInZone = 6
	k.homes = homes{map[zoneKind][]*bundle{}, newGrid[*bundle](2 * areaScenes * k.sceneM)}
	for _, l := range k.labels {
		l.bundles = l.bundles[:0]
	}
	for _, w := range k.words {
		w.bundles = w.bundles[:0]
	}
	bundles := filter(k.bundles, func(b *bundle) bool { return len(b.venues) > 0 })
	sortDown(bundles, func(b *bundle) int64 { return b.rank })
	for _, b := range bundles {
		for _, l := range b.labels.all {
			l.key.bundles = append(l.key.bundles, b)
		}
		if !k.isNoisy {
			for _, town := range b.towns.all {
				town.key.bundles = append(town.key.bundles, b)
			}
			continue
		}
		if b.venues[0].isScene() {
			for _, p := range append(slices.Clip(evenly(b.ground, cutPins)), b.venues[0].at) {
				k.placed.add(p, b)
			}
		}
		if len(b.members) == 1 {
			continue
		}
		for _, w := range b.words.all {
			w.key.bundles = append(w.key.bundles, b)
		}
		for _, at := range b.venues {
			key := zoneKind{at.zone, b.kind}
			if list := k.inZone[key]; at.odds > -2*nat && len(list) < mostInZone && !slices.Contains(list, b) {
				k.inZone[key] = append(list, b)
			}
		}
	}
}

// homesFor returns the bundles that may take a few statements, of those that share a label or a rare word with them
// or lie at one of their venues.
func (k *linker) homesFor(few []*statement, kind feature.Kind, venues []venue, mayTake func(*bundle) bool) (homes []*bundle) {
	const mostBearers, mostWordBearers = 200, 24
	consider := func(list ...*bundle) {
		for _, b := range list {
			if !slices.Contains(homes, b) && mayTake(b) {
				homes = append(homes, b)
			}
		}
	}
	for i, st := range few {
		if st.town != nil && len(st.labels) == 0 {
			consider(st.town.bundles[:min(len(st.town.bundles), mostBearers)]...)
		}
		for _, l := range st.labels {
			if usesOf(l, few[:i]) > 0 {
				continue
			}
			consider(l.bundles[:min(len(l.bundles), mostBearers)]...)
			for _, w := range l.words {
				if len(w.bundles) <= mostWordBearers {
					consider(w.bundles...)
				}
			}
		}
	}
	if !k.isNoisy {
		return homes
	}
	var zones []*zone
	for i, at := range venues {
		if i < 2 && at.isScene() {
			k.placed.near(at.at, areaScenes*k.sceneM+2*geo.Sqrt(at.doubt), func(b *bundle, _ int64) { consider(b) })
		}
		for _, z := range at.zone.nearby {
			if slices.Contains(zones, z) {
				continue
			}
			zones = append(zones, z)
			for kin := uint64(k.kinds.Related(kind) | 1<<kind); kin != 0; kin &= kin - 1 {
				consider(k.inZone[zoneKind{z, feature.Kind(bits.TrailingZeros64(kin))}]...)
			}
		}
	}
	return homes
}

// settledPins is how many pins let the mixture alone judge whether a group is a part of its neighbour.
const settledPins = 16

// mayJoin reports whether b may be a part of home at all. A slight bundle with a new name needs no link in a noisy crowd.
func (k *linker) mayJoin(home, b *bundle) bool {
	return k.mayBePart(home, b) && (!k.isNoisy || b.isSlight() && b.labels.total > 0 || k.areLinked(home, b))
}

// isSlight reports whether b has a few reports, which stand for no others.
func (b *bundle) isSlight() bool { return len(b.members) <= solidPins && b.few[0].certain() }

// mayBePart reports whether nothing shows b to be another event than home's.
func (k *linker) mayBePart(home, b *bundle) bool {
	if home.rank <= b.rank || b.witnesses >= settledPins {
		return false
	}
	suits := func(st *statement) bool { return k.suits(st, home) || k.mayBeMisread(st, home, len(b.members)) }
	if 2*count(b.few, suits) <= len(b.few) || b.witnesses > 1 && !k.groundConnects(home, b) {
		return false
	}
	return k.isNoisy && len(b.members) >= solidPins || k.mayLeaveFor(home, b.few)
}

// suits reports whether its kind may be told of home's event.
func (k *linker) suits(st *statement, home *bundle) bool {
	return st.Kind == 0 || st.Guessed || k.akin(home.kind, st.Kind) || st.Kinds.Has(home.kind) || 8*home.kinds.of(st.Kind) >= len(home.members)
}

// mayBeMisread reports whether it gives home's name, and its bundle of so many is too slight to be another trouble there.
func (k *linker) mayBeMisread(st *statement, home *bundle, members int) bool {
	return members <= max(len(home.members)/otherFringe, 1) && !k.isCasualty(st.item) && slices.ContainsFunc(st.labels, home.goesBy)
}

func (b *bundle) goesBy(l *label) bool { return b.labels.of(l) > 0 }

// mayLeaveFor reports whether nothing in a few statements shows them to be of another place than home's.
func (k *linker) mayLeaveFor(home *bundle, few []*statement) bool {
	isOfOwnHouse := func(st *statement) bool {
		return len(st.labels) > 0 && st.labels[0].isHouse && !home.goesBy(st.labels[0])
	}
	return !slices.ContainsFunc(few, isOfOwnHouse) && (k.isNoisy || k.tellFromAfar(home, few))
}

// groundConnects reports whether the scenes of two bundles lie beside each other.
func (k *linker) groundConnects(a, b *bundle) bool {
	x, y := a.venues[0], b.venues[0]
	return x.at.Distance(y.at) <= areaScenes*k.sceneM+2*geo.Sqrt(x.variance)+2*geo.Sqrt(y.variance)
}

// areLinked reports whether a fair share of b's reports have one of home's names, or a pin on its ground.
func (k *linker) areLinked(home, b *bundle) bool {
	if b.witnesses > 0 && k.groundConnects(home, b) {
		return true
	}
	links, some := 0, evenly(b.members, mostJudged)
	for _, l := range b.labels.all {
		lacksAWord := slices.ContainsFunc(l.key.words, func(w *word) bool { return home.words.of(w) == 0 })
		if (home.goesBy(l.key) || len(l.key.words) > 0 && !lacksAWord) && !isCommonAround(home, l.key) {
			links += l.n
		}
	}
	if at := &home.venues[0]; at.isScene() {
		links += count(some, func(st *statement) bool { return k.isWitness(st, at, home.ground) }) * len(b.members) / len(some)
	}
	return 8*links >= len(b.members)
}

// isCommonAround reports whether several other scenes in home's town go by a label about as much as it does.
func isCommonAround(home *bundle, l *label) bool {
	return l.places.total > 2 && count(l.bundles, func(other *bundle) bool {
		return other != home && other.witnesses > 1 && 3*other.labels.of(l) > home.labels.of(l) &&
			other.venues[0].at.DistanceSquared(home.venues[0].at) <= square(2*townM)
	}) > 1
}

// tellFromAfar reports whether a few statements give home's name or town from elsewhere, and something shows that they
// mean its place: witnesses, the gazetteer, their town, a name that is heard all over, or an evacuation. Many towns have one road's name.
func (k *linker) tellFromAfar(home *bundle, few []*statement) bool {
	at := &home.venues[0]
	isLocal := func(st *statement) bool { return st.in == home.members[0].in && (st.from == nil || st.sentNear(at.at)) }
	if 2*count(few, isLocal) > len(few) {
		return false
	}
	given, homes := k.givenTown(itemsOf(few)), k.givenTown(itemsOf(home.few))
	meansIt := func(st *statement) bool {
		givesTown := st.town != nil && k.townOdds(st, at, &k.afar) > sendersTown || given != nil && homes != nil && given.key == homes.key
		if len(st.labels) == 0 {
			return givesTown && home.towns.of(st.town) > 0
		}
		// Its rarest name must be home's, unless nobody else gives that.
		isRarer := func(l, than *label) bool { return l.uses > 1 && l.rarity > than.rarity+nat/2 && !home.goesBy(l) }
		return slices.ContainsFunc(st.labels, func(l *label) bool {
			isPlaced := home.witnesses > 0 || l.listed != nil || l.heardIn >= fewestSampled || k.hasFled
			return home.goesBy(l) && (givesTown || isPlaced && !l.isRoad) && !slices.ContainsFunc(st.labels, func(other *label) bool { return isRarer(other, l) })
		})
	}
	return 2*count(few, meansIt) >= len(few)
}
