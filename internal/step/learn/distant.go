package learn

import (
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/position"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// trustDistantPins uses the pins that are out of every cloudlet's reach, if they show that the fleet's sites are wrong:
// most senders' pins lie in one distant region, and several witness one scene there. Senders abroad are few, or scattered.
func (s *sample) trustDistantPins() {
	distant := filter(s.items, func(it *item) bool { return it.Distant != nil })
	some := thin(distant)
	if len(some) == 0 {
		return
	}
	placed := len(distant) + count(s.items, func(it *item) bool { return it.Source == feature.Gazetteer || it.Source == feature.Pin && !it.Meant })
	for _, witness := range some {
		region := distantWithin(distant, witness.Distant.At, position.ReachM)
		if 2*len(region) <= placed || !s.isWitnessed(witness, region) {
			continue
		}
		for _, it := range region {
			trusted := *it.Evidence
			trusted.Features = trusted.AtDistantPin()
			it.Evidence, it.pinned = &trusted, catalog.Precise(&trusted.Features, s.sceneM)
		}
		return
	}
}

func distantWithin(items []*item, p geo.Point, metres int64) []*item {
	return filter(items, func(it *item) bool { return it.Distant.At.Distance(p) <= metres })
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
