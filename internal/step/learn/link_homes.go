package learn

import (
	"slices"
	"sync"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// homes finds the bundles that a statement may be of. Labels and words list their own. It is made anew only now and
// then, so it also lists bundles that have since joined others.
type homes struct {
	// inZone lists the highest of each kind that may lie in a zone, by the zone's number. placed holds those whose scene is known.
	inZone [][]bearer
	placed *grid[bearer]
}

// bearer is a bundle in a list, with what rules most out without a look at it.
type bearer struct {
	*bundle
	// takes holds the kinds that suit it.
	takes feature.KindSet
}

func (k *linker) indexHomes() {
	const mostInZone = 6
	k.homes = homes{make([][]bearer, len(k.zones.all)), newGrid[bearer](2 * areaScenes * k.sceneM)}
	for _, l := range k.labels {
		l.bundles = l.bundles[:0]
	}
	for _, w := range k.words {
		w.bundles = w.bundles[:0]
	}
	bundles := filter(k.bundles, func(b *bundle) bool { return len(b.venues) > 0 })
	sortDown(bundles, func(b *bundle) int64 { return b.rank })
	for _, b := range bundles {
		entry := bearer{b, b.takes}
		for _, l := range b.labels.all {
			l.key.bundles = append(l.key.bundles, entry)
		}
		if !k.isNoisy {
			for _, town := range b.towns.all {
				town.key.bundles = append(town.key.bundles, entry)
			}
			continue
		}
		if b.venues[0].isScene() {
			k.placed.add(b.venues[0].at, entry)
			for _, p := range evenly(b.ground, cutPins) {
				k.placed.add(p, entry)
			}
		}
		if len(b.members) == 1 {
			continue
		}
		for _, w := range b.words.all {
			w.key.bundles = append(w.key.bundles, entry)
		}
		for _, at := range b.venues {
			list := k.inZone[at.zone.number]
			if at.odds > -2*nat && !slices.Contains(list, entry) && count(list, func(other bearer) bool { return other.kind == b.kind }) < mostInZone {
				k.inZone[at.zone.number] = append(list, entry)
			}
		}
	}
}

// bundleSet has a bit for each bundle's number. A common name has hundreds of bearers, which are too many for a list.
type bundleSet struct {
	bits []uint64
	// used lists the words of bits that are not zero.
	used []int
}

var bundleSets = sync.Pool{New: func() any { return &bundleSet{} }}

// add reports whether b is new.
func (s *bundleSet) add(b *bundle) bool {
	word, bit := b.number/64, uint64(1)<<(b.number%64)
	if word >= len(s.bits) {
		s.bits = append(s.bits, make([]uint64, word+1-len(s.bits))...)
	}
	was := s.bits[word]
	if was == 0 {
		s.used = append(s.used, word)
	}
	s.bits[word] |= bit
	return was&bit == 0
}

func (s *bundleSet) release() {
	for _, word := range s.used {
		s.bits[word] = 0
	}
	s.used = s.used[:0]
	bundleSets.Put(s)
}

// homesFor returns the bundles that may take a few statements, of those that share a label or a rare word with them
// or lie at one of their venues.
func (k *linker) homesFor(few []*statement, kind feature.Kind, venues []venue, mayTake func(*bundle) bool) (homes []*bundle) {
	const mostBearers, mostWordBearers = 200, 24
	var kinds feature.KindSet
	for _, st := range few {
		kinds |= st.suitedKinds()
	}
	seen := bundleSets.Get().(*bundleSet)
	defer seen.release()
	consider := func(list []bearer, suits func(bearer) bool) {
		for _, entry := range list {
			if !suits(entry) {
				continue
			}
			if b := entry.current(); seen.add(b) && len(b.venues) > 0 && mayTake(b) {
				homes = append(homes, b)
			}
		}
	}
	mayHaveKind := func(entry bearer) bool { return entry.takes&kinds != 0 }
	for i, st := range few {
		if st.town != nil && len(st.labels) == 0 {
			consider(st.town.bundles, mayHaveKind)
		}
		for _, l := range st.labels {
			if usesOf(l, few[:i]) > 0 {
				continue
			}
			// A report of another kind is misread only if its name is rare.
			consider(l.bundles[:min(len(l.bundles), mostBearers)], func(entry bearer) bool { return mayHaveKind(entry) || len(l.bundles) <= sureItems })
			for _, w := range l.words {
				if len(w.bundles) <= mostWordBearers && !l.isHouse {
					consider(w.bundles, mayHaveKind)
				}
			}
		}
	}
	if !k.isNoisy || len(few) == 1 && len(few[0].labels) > 0 && few[0].labels[0].isHouse {
		return homes
	}
	isOfKind := func(entry bearer) bool { return entry.takes.Has(kind) }
	var zones []*zone
	for i, at := range venues {
		if i < 2 && at.isScene() {
			k.placed.near(at.at, areaScenes*k.sceneM+2*geo.Sqrt(at.doubt), func(entry bearer, _ int64) { consider([]bearer{entry}, mayHaveKind) })
		}
		for _, z := range at.zone.nearby {
			if kind != 0 && !slices.Contains(zones, z) {
				zones = append(zones, z)
				consider(k.inZone[z.number], isOfKind)
			}
		}
	}
	return homes
}

// suitedKinds returns those of the events that it may tell of. A kind that is unknown or only guessed may be any.
func (st *statement) suitedKinds() feature.KindSet {
	if st.Kind == 0 || st.Guessed {
		return ^feature.KindSet(0)
	}
	return 1<<st.Kind | st.Kinds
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
	if home.rank <= b.rank {
		return false
	}
	suits := func(st *statement) bool { return k.suits(st, home) || k.mayBeMisread(st, home, len(b.members)) }
	if 2*count(b.few, suits) <= len(b.few) || b.witnesses > 1 && !k.groundConnects(home, b) {
		return false
	}
	if k.isNoisy && (home.isOfOtherHouse(b) || b.isOfOtherHouse(home)) {
		return false
	}
	return k.isNoisy && len(b.members) >= solidPins || k.mayLeaveFor(home, b.few)
}

// isOfOtherHouse reports whether b goes mostly by a house, and another bundle only by other names.
func (b *bundle) isOfOtherHouse(than *bundle) bool {
	return b.houses > 0 && 2*b.houses >= b.labels.total && than.labels.total > 0 &&
		!slices.ContainsFunc(b.labels.all, func(l keyCount[*label]) bool { return than.goesBy(l.key) })
}

// suits reports whether its kind may be told of home's event.
func (k *linker) suits(st *statement, home *bundle) bool {
	return st.Kind == 0 || st.Guessed || home.takes.Has(st.Kind) || st.Kinds.Has(home.kind)
}

// mayBeMisread reports whether it gives home's name, and its kind is too rare to be another trouble there, even with so many more.
func (k *linker) mayBeMisread(st *statement, home *bundle, members int) bool {
	share := (2*len(home.members) + otherFringe) / (2 * otherFringe) // rounded
	return home.kinds.of(st.Kind)+members <= share && !k.isCasualty(st.item) && slices.ContainsFunc(st.labels, home.goesBy)
}

func (b *bundle) goesBy(l *label) bool { return b.labels.of(l) > 0 }

// hasOtherName reports whether b goes by a name that another bundle does not.
func (b *bundle) hasOtherName(than *bundle) bool {
	return slices.ContainsFunc(b.labels.all, func(l keyCount[*label]) bool { return !than.goesBy(l.key) })
}

// mayLeaveFor reports whether nothing in a few statements shows them to be of another place than home's.
func (k *linker) mayLeaveFor(home *bundle, few []*statement) bool {
	isOfOwnHouse := func(st *statement) bool {
		return len(st.labels) > 0 && st.labels[0].isHouse && !home.goesBy(st.labels[0])
	}
	pleadsElsewhere := func(st *statement) bool {
		return k.pleadsAtPin(st.item) && st.Place.Distance(home.venues[0].at) > areaScenes*k.sceneM
	}
	return !slices.ContainsFunc(few, isOfOwnHouse) && !slices.ContainsFunc(few, pleadsElsewhere) && (k.isNoisy || k.tellFromAfar(home, few))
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
	return l.places.total > 2 && count(l.bundles, func(other bearer) bool {
		remains := other.into == nil && len(other.venues) > 0 // It may have joined another, or lost all its members, since it was listed.
		return other.bundle != home && remains && other.witnesses > 1 && 3*other.labels.of(l) > home.labels.of(l) &&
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
