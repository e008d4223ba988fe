package learn

import (
	"slices"

	"crest/internal/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// solidPins is the fewest pins that show a place without other support.
const solidPins = 3

// group is a set of items that seem to tell of one event.
type group struct {
	kind feature.Kind
	// pins place the group, and others were drawn in by name or by a rough place.
	pins, others []*item
	mass         int64
	// peak is the densest atom, if the group has pins.
	peak *atom

	// marks counts the pins with each mark, marked those with any, and top is
	// the commonest.
	marks  map[*name]int
	marked int
	top    *name

	// measured and ground are caches, cleared when pins change.
	measured *extent
	ground   *ground
	// fringe is true for a faint slope of a denser group.
	fringe bool
	// standing is true for a would-be event.
	standing bool
	// own holds the names that meant it when it was admitted.
	own []*tally
	// score is the estimated score, once the members are settled.
	score int64
}

func (g *group) addPin(it *item) {
	it.group, g.pins, g.mass = g, append(g.pins, it), g.mass+it.mass()
	g.measured, g.ground = nil, nil
	if len(it.marks) == 0 {
		return
	}
	if g.marked++; g.marks == nil {
		g.marks = map[*name]int{}
	}
	for _, n := range it.marks {
		if g.marks[n]++; g.marks[n] > g.marks[g.top] || g.marks[n] == g.marks[g.top] && n.standing > g.top.standing {
			g.top = n
		}
	}
}

func (g *group) addOther(it *item) {
	it.group, g.others, g.mass = g, append(g.others, it), g.mass+it.mass()
}

// take moves every member of other into g.
func (g *group) take(other *group) {
	for _, it := range other.pins {
		g.addPin(it)
	}
	for _, it := range other.others {
		g.addOther(it)
	}
	if g.peak == nil || other.peak != nil && other.peak.rank < g.peak.rank {
		g.peak = other.peak
	}
	*other = group{}
}

// join moves the smaller of two groups of one kind into the larger.
func join(a, b *group) {
	if len(a.pins) < len(b.pins) {
		a, b = b, a
	}
	a.fringe = a.fringe && b.fringe
	a.take(b)
}

func (g *group) size() int        { return len(g.pins) + len(g.others) }
func (g *group) members() []*item { return slices.Concat(g.pins, g.others) }
func groupMass(g *group) int64    { return g.mass }

// named reports whether g's commonest mark is a proper name that many of its pins use.
func (g *group) named() bool {
	top := g.marks[g.top]
	return top >= solidPins && 6*top >= len(g.pins) && g.top.standing > plain
}

// certain reports whether g holds every report of its event, and not a sample.
func (g *group) certain() bool {
	sampled := func(it *item) bool { return !it.certain() }
	return !slices.ContainsFunc(g.pins, sampled) && !slices.ContainsFunc(g.others, sampled)
}

// votes returns how many reporters items have, and their estimated score.
func votes(items []*item) (reporters int, mass int64) {
	best := make(map[uint64]int64, len(items))
	for _, it := range items {
		if more := it.mass() - best[it.Reporter]; more > 0 {
			best[it.Reporter] += more
			mass += more
		}
	}
	return len(best), mass
}

// extent is where pins lie, measured so that a few wrong ones do not matter.
type extent struct {
	centre geo.Point
	// spreadM is the median distance from the centre.
	spreadM int64
}

// ground is the shape of a wide group, and how dense it is.
type ground struct {
	shape    []catalog.Disc
	atomMass int64
}

func (g *group) extent() extent {
	if g.measured == nil {
		g.measured = new(measure(g.pins))
	}
	return *g.measured
}

// measure returns the extent of one or more pins.
func measure(pins []*item) extent {

	if len(pins) == 1 {
		return extent{centre: pins[0].Place}
	}
	pins = thin(pins)
	centre := geo.Point{
		Lat: int32(quantile(pins, 50, func(it *item) int64 { return int64(it.Place.Lat) })),
		Lon: int32(quantile(pins, 50, func(it *item) int64 { return int64(it.Place.Lon) })),
	}
	return extent{centre, quantile(pins, 50, func(it *item) int64 { return centre.Distance(it.Place) })}
}

// quantile returns the least value that percent of the items' mass does not exceed.
func quantile(items []*item, percent int64, value func(*item) int64) int64 {
	type weighed struct{ value, mass int64 }
	sorted := make([]weighed, len(items))
	var total, sum int64
	for i, it := range items {
		sorted[i] = weighed{value(it), it.mass()}
		total += it.mass()
	}
	slices.SortFunc(sorted, func(a, b weighed) int { return int(a.value - b.value) })
	for _, w := range sorted {
		if sum += w.mass; 100*sum >= percent*total {
			return w.value
		}
	}
	return 0
}
