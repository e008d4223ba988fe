package learn

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/parallel"
)

// A neighbourhood is the land around some cloudlets that stand near each other. Its edges follow the gaps between
// towns, and no grid.
const (
	// Cloudlets within townGapM of each other are always in one neighbourhood.
	townGapM = 6000
	// Towns are in one if none of their cloudlets are over widestNeighbourhoodM apart.
	widestNeighbourhoodM = 40_000
)

// nowhere stands for the neighbourhood of a report that shows none.
const nowhere = -1

// atlas divides the map into neighbourhoods, which are numbered from zero.
type atlas struct {
	// seats holds the points that make up the neighbourhoods, each with the number of its own.
	seats *grid[int]
	// firsts gives a seat of each neighbourhood.
	firsts []geo.Point
}

// atlas returns that of the fleet's sites, and of any others that the items were sent to. A town that has witnesses
// but no cloudlet goes whole to the nearest neighbourhood. With no sites it returns nil.
func (s *sample) atlas() *atlas {
	sites := map[geo.Point]bool{}
	for _, site := range s.rules.Sites {
		sites[site] = true
	}
	for _, it := range s.items {
		if it.Site != nil {
			sites[*it.Site] = true
		}
	}
	if len(sites) == 0 {
		return nil
	}
	land := newAtlas(slices.Collect(maps.Keys(sites)))
	var remote []geo.Point
	for _, pins := range partition(filter(s.items, func(it *item) bool { return it.witnessed }), quarterCell) {
		served := false
		if land.seats.near(pins[0].Place, catalog.AfarM, func(int, int64) { served = true }); !served {
			remote = append(remote, pins[0].Place)
		}
	}
	towns := areas(remote, func(p geo.Point) cell { return cellOf(p, townM) })
	for i, n := range parallel.Map(towns, func(town []geo.Point) int { return land.of(town[0]) }) {
		for _, p := range towns[i] {
			land.seats.add(p, n)
		}
	}
	return land
}

// newAtlas links sites into neighbourhoods, the nearest first.
func newAtlas(sites []geo.Point) *atlas {
	slices.SortFunc(sites, func(a, b geo.Point) int { return cmp.Or(cmp.Compare(a.Lat, b.Lat), cmp.Compare(a.Lon, b.Lon)) })
	// One site stands for those that share its cell, which bounds the links of a dense city.
	var seats []geo.Point
	for _, together := range partition(sites, func(p geo.Point) cell { return cellOf(p, townGapM/3) }) {
		seats = append(seats, together[0])
	}
	type link struct {
		a, b    int
		squared int64
	}
	var links []link
	earlier, members := newGrid[int](widestNeighbourhoodM), make([]*[]int, len(seats))
	for i, seat := range seats {
		earlier.near(seat, widestNeighbourhoodM, func(j int, squared int64) { links = append(links, link{j, i, squared}) })
		earlier.add(seat, i)
		members[i] = &[]int{i}
	}
	slices.SortFunc(links, func(x, y link) int { return cmp.Or(cmp.Compare(x.squared, y.squared), x.a-y.a, x.b-y.b) })
	for _, l := range links {
		a, b := members[l.a], members[l.b]
		if a != b && (l.squared <= square(townGapM) || fitTogether(seats, *a, *b)) {
			for _, i := range *b {
				members[i] = a
			}
			*a = append(*a, *b...)
		}
	}
	land, numbers := &atlas{seats: newGrid[int](widestNeighbourhoodM / 2)}, map[*[]int]int{}
	for i, seat := range seats {
		if _, numbered := numbers[members[i]]; !numbered {
			numbers[members[i]], land.firsts = len(land.firsts), append(land.firsts, seat)
		}
		land.seats.add(seat, numbers[members[i]])
	}
	return land
}

// fitTogether reports whether no seat of a is too far from one of b for them to be in one neighbourhood.
func fitTogether(seats []geo.Point, a, b []int) bool {
	return !slices.ContainsFunc(a, func(i int) bool {
		return slices.ContainsFunc(b, func(j int) bool { return seats[i].DistanceSquared(seats[j]) > square(widestNeighbourhoodM) })
	})
}

// of returns the neighbourhood of the seat that is nearest to p.
func (a *atlas) of(p geo.Point) int {
	best, least := nowhere, int64(0)
	for radiusM := a.seats.sizeM / 2; best == nowhere; radiusM *= 4 {
		a.seats.near(p, radiusM, func(n int, squared int64) {
			if best == nowhere || squared < least || squared == least && n < best {
				best, least = n, squared
			}
		})
	}
	return best
}

// join makes one neighbourhood of each pair.
func (a *atlas) join(pairs [][2]int) {
	into := make([]int, len(a.firsts))
	for n := range into {
		into[n] = n
	}
	for _, pair := range pairs {
		lower, higher := min(into[pair[0]], into[pair[1]]), max(into[pair[0]], into[pair[1]])
		for n := range into {
			if into[n] == higher {
				into[n] = lower
			}
		}
	}
	seats := a.seats.all
	a.seats = newGrid[int](a.seats.sizeM)
	for _, seat := range seats {
		a.seats.add(seat.at, into[seat.value])
	}
}

// entwined returns the pairs of neighbourhoods whose cloudlets hear largely of the same named troubles, as after an
// evacuation. Where a report is sent then says little of which of the two it tells of.
func (s *sample) entwined(land *atlas) (pairs [][2]int) {
	// A name that is heard in more neighbourhoods than this is a storm's, or the talk of the region.
	const mostSides = 16
	named := filter(s.items, func(it *item) bool { return it.Site != nil && it.Kind != 0 && len(it.keys) > 0 })
	sentTo := map[geo.Point]int{}
	for _, it := range named {
		if _, known := sentTo[*it.Site]; !known {
			sentTo[*it.Site] = land.of(*it.Site)
		}
	}
	heard, alsoIn, troubles := make([]int64, len(land.firsts)), map[[2]int]int64{}, map[[2]int]int{}
	for _, alike := range partition(named, (*item).namedTrouble) {
		for _, same := range areas(alike, earshotCell) {
			sides := partition(same, func(it *item) int { return sentTo[*it.Site] })
			for _, own := range sides {
				n, mass := sentTo[*own[0].Site], massOf(own)
				heard[n] += mass
				for _, other := range sides {
					// A few strays do not show that the other hears much of it.
					if m := sentTo[*other[0].Site]; m != n && len(other) > 1 && len(sides) <= mostSides && 8*massOf(other) >= mass {
						alsoIn[[2]int{n, m}] += mass
						troubles[[2]int{n, m}]++
					}
				}
			}
		}
	}
	for pair, mass := range alsoIn {
		n, m := pair[0], pair[1]
		mostlyAlike := troubles[pair] >= solidPins && 3*mass >= heard[n] && 3*alsoIn[[2]int{m, n}] >= heard[m]
		if mostlyAlike && land.firsts[n].Distance(land.firsts[m]) <= earshotM {
			pairs = append(pairs, pair)
		}
	}
	return pairs
}
