package learn

import (
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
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
	// bare are the reports that it has only by their cloudlet and kind. They add to its score, and say nothing of it.
	bare []*item
	// sampled is true if a member stands for other reports too.
	sampled bool
	// kinds holds those that a fair share of its pins have.
	kinds feature.KindSet

	// localNames counts the pins with each local name, withLocalName those with any, and top is
	// the commonest.
	localNames    map[*name]int
	withLocalName int
	top           *name

	// measured is cleared when pins change, and model is kept by modelOf.
	measured *extent
	model    *model
	// area is its ground, if it is a wide event of that sort.
	area *area
	// district is the name that it goes by, if its reports say only which district they are of.
	district *name
	// onPointOf names the town, if its pins are only that town's point on a map.
	onPointOf *use
	// pieced is true if it was joined by all that its reports say, and not by their pins alone.
	pieced bool
	// isUsurper is true if it was parted from an event whose ID it would have taken over.
	isUsurper bool
	// candidate is true for a would-be event.
	candidate bool
	// score is the estimated score, once the members are settled.
	score int64
}

func (g *group) addPin(it *item) {
	it.group, g.pins, g.mass = g, append(g.pins, it), g.mass+it.mass()
	g.measured, g.sampled = nil, g.sampled || !it.certain()
	if len(it.localNames) == 0 {
		return
	}
	if g.withLocalName++; g.localNames == nil {
		g.localNames = map[*name]int{}
	}
	for _, n := range it.localNames {
		if g.localNames[n]++; g.localNames[n] > g.localNames[g.top] || g.localNames[n] == g.localNames[g.top] && n.class > g.top.class {
			g.top = n
		}
	}
}

func (g *group) addOther(it *item) {
	it.group, it.drawn, g.others, g.mass = g, true, append(g.others, it), g.mass+it.mass()
	g.sampled = g.sampled || !it.certain()
}

// take moves every member of other into g.
func (g *group) take(other *group) {
	for _, it := range other.pins {
		g.addPin(it)
	}
	for _, it := range other.others {
		g.addOther(it)
	}
	g.addBare(other.bare)
	*other = group{}
}

func (g *group) addBare(items []*item) {
	for _, it := range items {
		it.group, it.drawn, g.bare = g, true, append(g.bare, it)
	}
}

// dissolve leaves g's members in no group.
func (g *group) dissolve() {
	for _, it := range g.members() {
		it.group, it.drawn = nil, false
	}
	*g = group{}
}

// gatherGroup makes a group of items.
func gatherGroup(items []*item) *group {
	g := &group{kind: mainKind(items)}
	for _, it := range items {
		if it.pinned {
			g.addPin(it)
		} else {
			g.addOther(it)
		}
	}
	return g
}

// countKinds gives g the commonest kind of its pins, unless most have none and few a sure one.
func (g *group) countKinds() {
	var counts [rules.MaxKinds + 1]int
	for _, it := range g.pins {
		counts[it.Kind]++
	}
	g.kind, g.kinds = 0, 0
	if unsure := counts[0] + count(g.pins, isGuessed); 5*unsure <= 4*len(g.pins) || 2*counts[0] <= len(g.pins) {
		g.kind = mainKind(g.pins)
	}
	for k, n := range counts {
		if k != 0 && n > 1 && 12*n >= len(g.pins) {
			g.kinds |= 1 << k
		}
	}
}

func (g *group) size() int        { return len(g.pins) + len(g.others) }
func (g *group) members() []*item { return slices.Concat(g.pins, g.others) }
func (g *group) voters() []*item  { return slices.Concat(g.pins, g.others, g.bare) }
func groupMass(g *group) int64    { return g.mass }

// named reports whether g's commonest local name is a proper name that many of its pins use.
func (g *group) named() bool {
	top := g.localNames[g.top]
	return top >= solidPins && 6*top >= len(g.pins) && g.top.class > plain
}

// certain reports whether g holds every report of its event, and not a sample.
func (g *group) certain() bool { return !g.sampled }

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

// wide reports whether g covers much more than a scene.
func (s *sample) wide(g *group) bool { return len(g.pins) > 0 && g.extent().spreadM > s.wideM() }

func (s *sample) wideM() int64 { return max(s.sceneM, s.noiseM) * 3 / 2 }

// extent is where pins lie, measured so that a few wrong ones do not matter.
type extent struct {
	centre geo.Point
	// spreadM is the median distance from the centre.
	spreadM int64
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
	centre := median(pins, func(it *item) geo.Point { return it.Place })
	return extent{centre, quantile(pins, 50, func(it *item) int64 { return centre.Distance(it.Place) })}
}

// median returns the median latitude and longitude of one or more items' points.
func median(items []*item, at func(*item) geo.Point) geo.Point {
	// Longitudes are counted from the first, so that the 180th meridian parts none.
	first := at(items[0]).Lon
	wrapped := func(lon int64) int64 { return (lon+3*meridian)%(2*meridian) - meridian }
	east := quantile(items, 50, func(it *item) int64 { return wrapped(int64(at(it).Lon - first)) })
	return geo.Point{Lat: int32(quantile(items, 50, func(it *item) int64 { return int64(at(it).Lat) })), Lon: int32(wrapped(int64(first) + east))}
}

// quantile returns the least value that percent of the items' mass does not exceed.
func quantile(items []*item, percent int64, value func(*item) int64) int64 {
	// Each value carries its item's index in its low bits, so that plain integers are sorted.
	const indexBits = 24
	var room [mostThinned]int64
	sorted := room[:0]
	var total, sum int64
	for i, it := range items {
		sorted = append(sorted, value(it)<<indexBits|int64(i))
		total += it.mass()
	}
	slices.Sort(sorted)
	for _, v := range sorted {
		if sum += items[v&(1<<indexBits-1)].mass(); 100*sum >= percent*total {
			return v >> indexBits
		}
	}
	return 0
}
