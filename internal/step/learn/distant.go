package learn

import (
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/position"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// trustDistantPins uses the pins that are out of every cloudlet's reach, if they show that some sites are wrong:
// at those cloudlets most senders' pins lie in one distant region, and several witness one scene there. Senders abroad are few, or scattered.
func (s *sample) trustDistantPins() {
	distant := filter(s.items, func(it *item) bool { return it.Distant != nil })
	if len(distant) == 0 {
		return
	}
	placedAt, inFleet := map[int]int{}, 0 // by producer, and in all
	for _, it := range s.items {
		if it.Distant != nil || it.Source == feature.Gazetteer || it.Source == feature.Pin && !it.Meant {
			placedAt[it.Producer]++
			inFleet++
		}
	}
	for _, witness := range thin(distant) {
		if witness.Distant == nil {
			continue
		}
		region, placed := distantWithin(distant, witness.Distant.At, position.ReachM), 0
		for _, sent := range partition(region, producerOf) {
			placed += placedAt[sent[0].Producer]
		}
		if witness.Relayed { // A gateway may bring one cloudlet nothing but senders abroad.
			placed = inFleet
		}
		if 2*len(region) <= placed || !s.isWitnessed(witness, region) {
			continue
		}
		for _, it := range region {
			trusted := *it.Evidence
			trusted.Features = trusted.AtDistantPin()
			it.Evidence, it.pinned = &trusted, catalog.Precise(&trusted.Features, s.sceneM)
		}
	}
}

func distantWithin(items []*item, p geo.Point, metres int64) []*item {
	return filter(items, func(it *item) bool { return it.Distant != nil && it.Distant.At.Distance(p) <= metres })
}

// isWitnessed reports whether several senders tell of an item's trouble from beside its distant pin.
func (s *sample) isWitnessed(it *item, others []*item) bool {
	var senders []uint64
	for _, other := range distantWithin(others, it.Distant.At, areaScenes*s.sceneM) {
		if other.Kind == it.Kind && len(senders) < solidPins && !slices.Contains(senders, other.Reporter) {
			senders = append(senders, other.Reporter)
		}
	}
	return len(senders) == solidPins
}
