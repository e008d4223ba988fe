package learn

import (
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

// bundle is the statements that are taken to be of one event, wherever they were sent.
type bundle struct {
	members []*statement
	// group is the one that it began as, or nil. isChanged is true if it is no longer just that.
	group     *group
	isChanged bool
	// isStale is true if its members have changed since its summary was made.
	isStale bool
	// rank orders the bundles by their ground, and then by their size.
	rank int64
	// into is the bundle that it has joined, or nil.
	into *bundle
	// number is its place among the first bundles.
	number int
	summary
}

// current returns the bundle that has b's members.
func (b *bundle) current() *bundle {
	for b.into != nil {
		b = b.into
	}
	return b
}

// summary is what linking needs of a bundle's members.
type summary struct {
	kind  feature.Kind
	kinds counts[feature.Kind]
	// takes holds its kind, the related ones, and those of a fair share of its members.
	takes feature.KindSet
	zones counts[*zone]
	// anchorLabels counts those of its anchors alone.
	labels, anchorLabels, towns counts[*label]
	words                       counts[*word]
	// sorts counts the facilities in its labels, and landmarks the uses of those that are landmarks.
	sorts             counts[string]
	landmarks, houses int

	// few stand for its members, and placeOdds is the likelihood of their places as an event by themselves.
	few       []*statement
	placeOdds odds
	// venues are the likely ones, the likeliest first. witnesses counts the pins that show the first.
	venues    []venue
	witnesses int
	// ground holds some of its pins, if it is wide.
	ground []geo.Point

	// offer is its best one, if it isJudged.
	offer    offer
	isJudged bool
}

// noBundle is the home of statements that are an event by themselves.
var noBundle bundle

// sumUp drops the empty bundles, and brings the others' summaries up to date.
func (k *linker) sumUp() {
	k.bundles = filter(k.bundles, func(b *bundle) bool { return len(b.members) > 0 })
	stale := filter(k.bundles, func(b *bundle) bool { return b.isStale })
	parallel.Map(stale, func(b *bundle) bool {
		b.summary, b.isStale = summary{}, false
		k.countMembers(b)
		k.place(b)
		return true
	})
	for i, b := range k.bundles {
		b.rank = int64(min(b.witnesses, solidPins))<<60 | int64(len(b.members))<<30 | int64(len(k.bundles)-i)
	}
}

func (k *linker) countMembers(b *bundle) {
	for _, st := range b.members {
		if b.kinds.add(st.Kind); st.from != nil {
			b.zones.add(st.from)
		}
		if st.town != nil {
			b.towns.add(st.town)
		}
		for _, l := range st.labels {
			if b.labels.add(l); st.anchors {
				b.anchorLabels.add(l)
			}
			for _, w := range l.words {
				b.words.add(w)
			}
			if l.sort != "" {
				b.sorts.add(l.sort)
			}
			if l.isHouse {
				b.houses++
			}
			if l.isOwnLandmark() {
				b.landmarks++
			}
		}
	}
	b.kind = b.kinds.commonest(func(kind feature.Kind) bool { return kind != 0 })
	b.takes = 1<<b.kind | k.kinds.Related(b.kind)
	for _, kind := range b.kinds.all {
		if 8*kind.n >= len(b.members) {
			b.takes |= 1 << kind.key
		}
	}
}

// place chooses the statements that stand for b, and finds its venues.
func (k *linker) place(b *bundle) {
	// Reports that were bundled for being alike say little more than a few of them do, but each witness adds something.
	const fewAlike, fewWitnessed = 3, 10
	if b.few = evenly(b.members, fewAlike); slices.ContainsFunc(b.members, showsScene) {
		b.few = mostTelling(b.members, fewWitnessed)
	}
	b.few = slices.Clone(b.few)
	var anchors []*item
	for _, st := range b.members {
		if st.anchors {
			anchors = append(anchors, st.item)
		}
	}
	var venues []venue
	if len(anchors) < settledPins {
		venues = k.venuesOf(b.few, b.kind)
		b.placeOdds = likelihoodOf(venues)
	}
	switch {
	case len(anchors) > cutPins:
		venues = nil
	case len(b.members) > len(b.few):
		venues = k.venuesOf(mostTelling(b.members, mostJudged), b.kind)
	}
	if len(anchors) > 0 {
		venues = slices.DeleteFunc(venues, func(at venue) bool { return at.witnesses < 2 })
	}
	if len(anchors) > 0 && len(venues) == 0 {
		venues, b.ground = k.groundOf(anchors)
	}
	if b.venues = likeliest(venues); len(b.venues) > 0 {
		b.witnesses = max(b.venues[0].witnesses, len(anchors))
	}
	// Any few homes lie in one quarter.
	mayBeAtHome := b.witnesses > 0 && b.venues[0].variance > square(k.sceneM) || b.group != nil && !k.isNoisy && !k.isGround(b.group)
	if len(anchors) == 0 && mayBeAtHome {
		b.witnesses = min(b.witnesses, 1)
	}
	if len(b.members) == 1 {
		b.members[0].venues = b.venues
	}
}

// groundOf returns the one venue that some anchors show, and some of their pins if that is wide.
func (k *linker) groundOf(anchors []*item) (_ []venue, ground []geo.Point) {
	lie := measure(anchors)
	variance := max(square(lie.spreadM)*18/25, square(k.sceneM*2/5))
	if lie.spreadM > k.sceneM*3/2 {
		for _, it := range evenly(anchors, 2*sureItems) {
			ground = append(ground, it.Place)
		}
	}
	at := venue{standpoint: k.zones.standpoint(lie.centre), variance: variance, doubt: variance / int64(len(anchors)), witnesses: len(anchors)}
	return []venue{at}, ground
}

func showsScene(st *statement) bool { return st.anchors || st.pinned && st.witnessed }

// mostTelling returns so many of some statements, of which two thirds show the scene if enough do.
func mostTelling(members []*statement, most int) []*statement {
	if len(members) <= most {
		return members
	}
	others := filter(members, func(st *statement) bool { return !showsScene(st) })
	pins := evenly(filter(members, showsScene), max(most*2/3, most-len(others)))
	return append(pins, evenly(others, most-len(pins))...)
}

func itemsOf(statements []*statement) (items []*item) {
	for _, st := range statements {
		items = append(items, st.item)
	}
	return items
}
