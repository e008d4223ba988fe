package scene

import (
	"slices"

	"crest/internal/model/geo"
)

// A cell of cellUnits is about 1 km high. Up to 73° of latitude it is wider than two pins of one place can be apart.
const cellUnits = 1000

// nearbyKey is a house, a building or a cell of the map.
type nearbyKey struct {
	name uint64
	cell geo.Point
}

// nearbyIndex has each scene under the keys of its anchor.
type nearbyIndex map[nearbyKey][]*Scene

// nearbyKeys gives a spot's names, and the cells up to so many from its own.
func (s *Spot) nearbyKeys(cells int32) (keys []nearbyKey) {
	for _, name := range []uint64{s.House, s.Building} {
		if name != 0 {
			keys = append(keys, nearbyKey{name: name})
		}
	}
	for north := -cells; north <= cells && s.isExact(); north++ {
		for east := -cells; east <= cells; east++ {
			keys = append(keys, nearbyKey{cell: geo.Point{Lat: s.At.Lat/cellUnits + north, Lon: s.At.Lon/cellUnits + east}})
		}
	}
	return keys
}

func (x nearbyIndex) replace(ended, made []*Scene) {
	isEnded, touched := map[*Scene]bool{}, map[nearbyKey]bool{}
	for _, s := range ended {
		isEnded[s] = true
		for _, key := range s.Anchor().nearbyKeys(0) {
			touched[key] = true
		}
	}
	for key := range touched {
		if x[key] = slices.DeleteFunc(x[key], func(s *Scene) bool { return isEnded[s] }); len(x[key]) == 0 {
			delete(x, key)
		}
	}
	for _, s := range made {
		for _, key := range s.Anchor().nearbyKeys(0) {
			x[key] = append(x[key], s)
		}
	}
}

// Nearby returns the other scenes that may be the same place as one, the oldest first: by a like address, by their pins, or by their device.
// With onlyOwned it leaves out those that nobody has.
func (s *Set) Nearby(one *Scene, onlyOwned bool) (found []*Scene) {
	isWanted := func(other *Scene) bool { return other != one && (!onlyOwned || len(other.Teams) > 0) }
	for _, m := range one.Members {
		for _, e := range s.tiesOf(m) {
			if isWanted(e.scene) {
				found = append(found, e.scene)
			}
		}
	}
	for _, key := range one.Anchor().nearbyKeys(1) {
		for _, other := range s.nearby[key] {
			if isWanted(other) && one.Anchor().mayBe(&other.Anchor().Spot) {
				found = append(found, other)
			}
		}
	}
	slices.SortFunc(found, func(a, b *Scene) int { return a.Oldest.compareAge(b.Oldest) })
	return slices.Compact(found)
}
