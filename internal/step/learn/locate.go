package learn

import (
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

// Place comes before name. A report begins in the neighbourhood of its pin, or else of its cloudlet. If it was sent
// from afar, linking then takes it to its event's (link.go).

// placing is an item with its neighbourhood.
type placing struct {
	*item
	// in is the neighbourhood, and at a point there.
	in int
	at geo.Point
}

// locate finds the neighbourhood of each item's pin, or else of its cloudlet.
func (s *sample) locate() (all []*placing) {
	s.findWitnesses()
	land := s.atlas()
	if land == nil {
		return parallel.Map(s.items, func(it *item) *placing { return &placing{item: it} })
	}
	all = parallel.Map(s.items, func(it *item) *placing {
		switch {
		case showsTown(it):
			return &placing{it, land.of(it.Place), it.Place}
		case it.Site != nil:
			return &placing{it, land.of(*it.Site), *it.Site}
		case it.Source != feature.Nowhere:
			return &placing{it, land.of(it.Place), it.Place}
		}
		return &placing{item: it, in: nowhere}
	})
	s.joinAcrossEdges(all)
	s.sendToTroubledTowns(all, land)
	known := fullestFirst(filter(all, func(p *placing) bool { return p.in != nowhere }), func(p *placing) int { return p.in })
	for _, p := range all {
		if p.in == nowhere && len(known) > 0 {
			p.in, p.at = known[0][0].in, known[0][0].at
		}
	}
	return all
}

func (s *sample) isTown(p *feature.Phrase) bool {
	return slices.ContainsFunc(catalog.Listed(p), catalog.IsTown) && !s.facilities.In(p.Names[0])
}

// findWitnesses marks the pins beside which another sender pins the same trouble, away from their own cloudlets.
func (s *sample) findWitnesses() {
	pins := filter(s.items, func(it *item) bool { return it.pinned && !catalog.AtShelter(&it.Features, it.Site, s.sceneM) })
	near := newGrid[*item](2 * s.sceneM)
	for _, it := range pins {
		// A few stand for a crowded cell.
		if len(near.cells[cellOf(it.Place, near.sizeM)]) < 2*sureItems {
			near.add(it.Place, it)
		}
	}
	parallel.Map(pins, func(it *item) bool {
		near.near(it.Place, 2*s.sceneM, func(other *item, squared int64) {
			it.witnessed = it.witnessed || other.Reporter != it.Reporter && squared > 0 && s.akin(it.Kind, other.Kind)
		})
		return true
	})
}

// joinAcrossEdges gives the pins of a kind that chain across an edge to the neighbourhood that has most of them.
// So no edge cuts an event's ground.
func (s *sample) joinAcrossEdges(all []*placing) {
	pins := filter(all, func(p *placing) bool { return p.pinned })
	kinds := partition(pins, func(p *placing) feature.Kind { return p.Kind })
	parallel.Each(len(kinds), func(i int) {
		for _, ground := range areas(kinds[i], func(p *placing) cell { return cellOf(p.Place, widestGroupScenes*s.sceneM) }) {
			fullest := fullestFirst(ground, func(p *placing) int { return p.in })[0][0].in
			for _, p := range ground {
				p.in = fullest
			}
		}
	})
}

// sendToTroubledTowns overrules the pins that give a far listed town as their scene, if several senders in that town
// tell of the same trouble.
func (s *sample) sendToTroubledTowns(all []*placing, land *atlas) {
	type trouble struct {
		town string
		kind feature.Kind
	}
	ofTown := filter(all, func(p *placing) bool {
		return p.Kind != 0 && len(p.Phrases) > 0 && catalog.IsTown(p.Phrases[0]) && s.isTown(p.Phrases[0])
	})
	for _, same := range partition(ofTown, func(p *placing) trouble { return trouble{p.Phrases[0].Text, p.Kind} }) {
		town := same[0].Phrases[0]
		locals := filter(same, func(p *placing) bool {
			atStore := p.pinned && p.Place.Distance(town.At) <= 2*s.sceneM // It may be one of a chain.
			return p.sentNear(town.At) && p.at.Distance(town.At) <= regionM && !atStore
		})
		if len(partition(locals, func(p *placing) uint64 { return p.Reporter })) < solidPins {
			continue
		}
		for _, p := range same {
			if p.pinned && !p.Meant && !p.SenderAtStake() && p.Place.Distance(town.At) > regionM {
				p.in, p.at = land.of(town.At), town.At
				p.comeTo(town.At)
			}
		}
	}
}

// fullestFirst is partition, with the largest part first.
func fullestFirst[T any, K comparable](values []T, key func(T) K) [][]T {
	parts := partition(values, key)
	sortDown(parts, func(part []T) int64 { return int64(len(part)) })
	return parts
}
