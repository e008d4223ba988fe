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
