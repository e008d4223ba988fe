package learn

import (
	"slices"

	"crest/internal/model/rules"
	"crest/internal/step/parallel"
)

// Linking finds the event of each report whose pin does not show it, wherever in a region that report was sent. It
// begins with a bundle for each group and each loose report, and joins those that are likelier as one event. The
// likelihood weighs everything that they say: kinds (link_odds.go), names (link_names.go), cloudlets (link_zones.go),
// and pins and towns (link_place.go).
//
// Three things hold whatever the odds are:
//
//   - A bundle joins one other, which has better ground or more reports. So none bridges two events.
//   - Two bundles with witnesses join only if their ground connects.
//   - The pins of a group stay together, and place their bundle. So no report from afar moves an event.
//
// In a noisy crowd, which is seen to pin wrongly, linking takes the place of all grouping but that of pins. Any other
// crowd is believed, and linking then only brings home what is told from afar.

// statement is an item as linking sees it.
type statement struct {
	*item
	// from is nil if its cloudlet says nothing of it.
	from   *zone
	labels []*label
	// town is the listed town that it gives, or nil.
	town *label
	// givesOwnTown is true if its cloudlet is in a town of that name.
	givesOwnTown bool
	// hasPin is true if it has one that at least shows the town. wrongPin is that one's density, if it is not at the scene.
	hasPin   bool
	wrongPin odds
	// anchors is true of the pins of a group that has ground.
	anchors bool
	bundle  *bundle
	// venues are where its event may be, by what it says alone. They are nil until they are needed.
	venues []venue
}

// linker links one region. Its sample gives only the rules, and what is known of the crowd.
type linker struct {
	*sample
	statements []*statement
	bundles    []*bundle
	zones      *zones
	labels     []*label
	words      []*word
	// local and afar are the habits of those who write from an event's town, and from elsewhere.
	local, afar habits
	// kindShares holds the logarithm of each kind's part of all events.
	kindShares [rules.MaxKinds + 1]odds
	// otherLandmark is the odds that a new name for one scene is a second landmark.
	otherLandmark odds
	// hasFled is true if most reports of the events with witnesses come from afar.
	hasFled bool
	homes
}

// sureGain is the gain that the first joins need. The surest come first, so that a name's reports are together by the time
// that they are judged against another event.
const sureGain = 4 * nat

// link links the neighbourhoods of a region, and leaves each event with all its items in one of them.
func link(region []*sample) {
	var items []*item
	for _, own := range region {
		items = append(items, own.items...)
	}
	k := &linker{sample: new(*region[0]), zones: zonesOf(items)}
	if len(k.zones.all) == 0 {
		return
	}
	k.read(items)
	k.sumUp()
	k.measureRarity()
	k.measureKinds()
	k.measureOtherLandmarks()
	for margin := sureGain; margin > 0; margin -= 3 * nat / 2 {
		if margin > nat {
			k.indexHomes()
		}
		k.join(margin)
	}
	k.hasFled = k.mostTellFromAfar()
	// The homes have grown, and may now be likely for all but the farthest bundles.
	for _, b := range k.bundles {
		b.isJudged, b.isStale = b.isJudged && len(b.members) == 1 && b.offer.gain < -2*sureGain && !k.hasFled, k.hasFled
	}
	k.sumUp()
	k.indexHomes()
	k.joinTheRest()
	k.move()
	k.joinTheRest()
	k.makeGroups(region, items, k.strays())
}

// read makes the statements and the first bundles.
func (k *linker) read(items []*item) {
	all, pins := make([]statement, 0, len(items)), 0
	judged := map[*group]bool{}
	isGround := func(g *group) bool {
		if _, known := judged[g]; !known {
			judged[g] = k.isGround(g)
		}
		return judged[g]
	}
	for _, it := range items {
		if saysOnlyWhat := !showsTown(it) && len(it.Phrases) == 0; saysOnlyWhat && k.isNoisy {
			it.group, it.drawn = nil, false
			continue
		}
		all = append(all, statement{item: it, hasPin: showsTown(it), anchors: !it.loose() && !it.drawn && isGround(it.group)})
		st := &all[len(all)-1]
		if k.statements = append(k.statements, st); it.Site != nil {
			st.from = k.zones.of[*it.Site]
		}
		if st.hasPin {
			pins++
		}
	}
	k.measureHabits(pins, len(items))
	k.readLabels()
	ofGroup := map[*group]*bundle{}
	for _, st := range k.statements {
		g := st.group
		if st.loose() || k.isNoisy && !st.anchors && !k.plainlyTellsOf(st, g) {
			g = nil
		}
		if st.bundle = ofGroup[g]; st.bundle == nil {
			st.bundle = &bundle{number: len(k.bundles), group: g, isStale: true, isChanged: k.isNoisy}
			if k.bundles = append(k.bundles, st.bundle); g != nil {
				ofGroup[g] = st.bundle
			}
		}
		st.bundle.members = append(st.bundle.members, st)
	}
	k.findUnlistedTowns()
	parallel.Map(k.statements, func(st *statement) bool {
		st.wrongPin = k.wrongPinDensity(st)
		return true
	})
}

// isGround reports whether g's pins surely show a scene. Scattered ones may be the homes of those who tell of a scene
// with that name, and a few among many reports at a shelter may be the worse fixes of the people there.
func (k *linker) isGround(g *group) bool {
	if k.isNoisy {
		mayBeHomes := g.area == nil && 2*g.extent().spreadM > k.sceneM && g.named() && 3*g.localNames[g.top] < len(g.top.pins)
		return len(g.pins) >= solidPins && !mayBeHomes
	}
	return len(g.pins) > 1 && (2*len(g.pins) >= g.size() || !k.sheltered(g))
}

// plainlyTellsOf reports whether it gives g's own name and trouble in g's town, and no pin.
func (k *linker) plainlyTellsOf(st *statement, g *group) bool {
	return g.named() && !k.around(g).wide(g) && st.has(g.top) && st.Kind == g.kind && !st.pinned && st.sentNear(g.extent().centre)
}

func (k *linker) mostTellFromAfar() bool {
	afar, all := 0, 0
	for _, b := range filter(k.bundles, func(b *bundle) bool { return b.witnesses > 1 }) {
		afar, all = afar+count(b.members, func(st *statement) bool { return k.habitsAt(st, &b.venues[0]) == &k.afar }), all+len(b.members)
	}
	return afar >= sureItems && 2*afar > all
}

// offer is the best home for a bundle, with the odds that the two are one event, and the members that the home had then.
type offer struct {
	home    *bundle
	gain    odds
	members int
}

func (k *linker) joinTheRest() {
	const mostRounds = 6
	for round := 0; round < mostRounds && k.join(0); round++ {
	}
}

// join gives each bundle to its best home, if that gains more than a margin. It reports whether any had one.
func (k *linker) join(margin odds) bool {
	// An offer that was this far from a join is not made again.
	const hopeless = 3 * nat
	parallel.Map(filter(k.bundles, func(b *bundle) bool {
		return !b.isJudged || b.offer.gain > margin-hopeless && len(b.offer.home.members) != b.offer.members
	}), func(b *bundle) bool {
		b.offer, b.isJudged = k.bestHome(b), true
		return true
	})
	leaves := func(b *bundle) bool { return b.offer.gain > margin }
	leaving := filter(k.bundles, leaves)
	sortDown(leaving, func(b *bundle) int64 { return b.offer.gain })
	for _, b := range leaving {
		// A home whose place is in doubt takes one at a time, since two may mean different places.
		home := b.offer.home
		if leaves(home) || home.isStale && home.witnesses < 2 && home.venues[0].odds < -nat/2 {
			continue
		}
		for _, st := range b.members {
			st.bundle = home
		}
		home.members, b.members, b.into = append(home.members, b.members...), nil, home
		home.isStale, home.isChanged = true, true
	}
	k.sumUp()
	return len(leaving) > 0
}

func (k *linker) bestHome(b *bundle) offer {
	best := offer{gain: never}
	if len(b.venues) == 0 || b.witnesses >= settledPins {
		return best
	}
	alone := k.asEvent(b.few, b.kind, b.placeOdds)
	for _, home := range k.homesFor(b.few, b.kind, b.venues, func(home *bundle) bool { return k.mayJoin(home, b) }) {
		if gain := k.gain(home, b, alone); gain > best.gain {
			best = offer{home, gain, len(home.members)}
		}
	}
	return best
}

// move gives each statement that is no anchor to another bundle, if that is clearly likelier.
func (k *linker) move() {
	homes := parallel.Map(k.statements, k.likeliestBundle)
	for i, st := range k.statements {
		if home := homes[i]; home != st.bundle {
			st.bundle.isStale, st.bundle.isChanged, home.isStale, home.isChanged = true, true, true, true
			st.bundle, home.members = home, append(home.members, st)
		}
	}
	for _, b := range k.bundles {
		if b.isStale {
			b.members, b.venues = slices.DeleteFunc(b.members, func(st *statement) bool { return st.bundle != b }), nil
		}
	}
	k.sumUp()
}

func (k *linker) likeliestBundle(st *statement) *bundle {
	own := st.bundle
	if st.anchors || len(own.members) == 1 || len(own.venues) == 0 {
		return own
	}
	isNamed := slices.ContainsFunc(st.labels, func(l *label) bool { return own.labels.of(l) > 1 })
	if isNamed && own.witnesses > 1 && k.habitsAt(st, &own.venues[0]) == &k.local {
		return own
	}
	few := []*statement{st}
	if st.venues == nil {
		st.venues = likeliest(k.venuesOf(few, st.Kind))
	}
	mayTake := func(home *bundle) bool {
		return home != st.bundle && len(home.members) > 1 && k.suits(st, home) && k.mayLeaveFor(home, few)
	}
	best := k.asPart(own, few, st) + nat
	for _, home := range k.homesFor(few, st.Kind, st.venues, mayTake) {
		if fit := k.asPart(home, few, nil); fit > best {
			own, best = home, fit
		}
	}
	return own
}

// strays reports of each bundle whether it is slight, and may well be a part of some other, although no one is likely
// enough. Its row would more often be a second one of that event than help anybody.
func (k *linker) strays() []bool {
	const doubt = 6 * nat
	return parallel.Map(k.bundles, func(b *bundle) bool {
		if !k.isNoisy || len(b.venues) == 0 || b.witnesses > 1 || len(b.members) > solidPins || !k.mayGetARow(b) || slices.ContainsFunc(b.members, needsItsRow) {
			return false
		}
		if showsNoScene := len(b.members) == 1 && b.labels.total == 0 && b.witnesses == 0; showsNoScene {
			return true
		}
		parts := never
		for _, home := range k.homesFor(b.few, b.kind, b.venues, func(home *bundle) bool { return len(home.members) > 1 && k.mayBePart(home, b) }) {
			parts = lnSum(parts, k.asPart(home, b.few, nil))
		}
		return parts > k.asEvent(b.few, b.kind, b.placeOdds)-doubt
	})
}

func (k *linker) mayGetARow(b *bundle) bool { return len(b.members) > 1 || k.standsAlone(b) }

// needsItsRow reports whether it is from someone in danger, who has pinned where they are.
func needsItsRow(st *statement) bool { return st.pinned && st.Danger && st.SenderAtStake() }
