package generate

import (
	"cmp"
	"fmt"
	"math"

	"crest/internal/model/geo"
)

// land is everything that holds for the whole workload: where things are and
// what happens. It does not change once built, so slices can read it in parallel.
type land struct {
	Options
	*world
	towns     lottery[*town]
	cloudlets lottery[*cloudlet]
	landmarks []*place
	// events are drawn by weight, and level events in turn.
	events, level  []*event
	surges         []surge
	householdKinds []*kind
	spam           *event
	// rumours never happen, but draw enough questions and denials to rank if those counted.
	rumours []*event
}

type town struct {
	*district
	name   string
	centre xy
	radius float64
	// size is 1 for the largest.
	size float64
	// unlisted towns are missing from the gazetteer.
	unlisted bool
}

// district is what neighbouring towns share. Only in the region case has it more than one town, or landmarks.
type district struct {
	cloudlets []*cloudlet
	landmarks []*place
	// major are the events heavy enough to be ranked.
	major []*event
}

type cloudlet struct {
	index uint64
	id    string
	at    xy
	town  *town
	load  float64
	// secondLanguage is the share of its users who write in that language.
	secondLanguage float64
}

// builder makes a land.
type builder struct {
	*land
	dice
	taken map[string]bool // names, folded
	// among are the towns in which it puts events.
	among *lottery[*town]
}

func (b *builder) drawTown() *town { return b.among.draw(b.dice) }

// seats returns the first town of each district, or every town if there are no districts.
func (r *land) seats() []*town { return r.towns.items[:cmp.Or(r.Districts, len(r.towns.items))] }

func buildLand(o Options, w *world) *land {
	b := &builder{
		land:  &land{Options: o, world: w},
		dice:  newDice(keyLand, o.Seed),
		taken: map[string]bool{},
	}
	b.among, b.householdKinds = &b.towns, w.kindsWhere(func(k *kind) bool { return k.Household })
	if o.Phase != "" {
		b.buildRegionCase()
		return b.land
	}
	events := min(max(o.ReportsPerHour/250, 2*deckSize), 8000)
	if o.Districts > 0 {
		names := b.townNames()
		shuffle(b.dice, names)
		b.addDistrictTowns(names)
	} else {
		b.addTowns(min(max(o.Cloudlets/25, events/500, 2), len(w.Towns)))
	}
	b.addCloudlets()
	b.addEvents(events)
	b.addQuietLandmarks(events / 20)
	return b.land
}

func (b *builder) addTowns(count int) {
	shuffle(b.dice, b.Towns)
	for _, name := range b.Towns[:count] {
		b.addTown(name, math.Pow(float64(1+b.IntN(count)), -0.6))
	}
}

// addTown puts a town in the next cell of the grid. The largest size is 1.
func (b *builder) addTown(name string, size float64) {
	g, i := b.Geography, len(b.towns.items)
	cell := xy{float64(i / g.Rows), float64(i % g.Rows)}.plus(b.inDisc(0.15))
	b.towns.add(&town{
		district: new(district),
		size:     size,
		name:     name,
		centre:   g.turn(cell.times(g.TownGapM)),
		radius:   g.TownRadiusM * (0.5 + 0.5*size),
	}, size)
}

// turn maps an offset along and across the bearing to east and north.
func (g geography) turn(p xy) xy {
	bearing := g.BearingDeg * math.Pi / 180
	return polar(p.x, bearing).plus(polar(p.y, bearing+math.Pi/2))
}

// somewhere returns a point of the town, or of its outskirts when spread is over 1.
func (b *builder) somewhere(t *town, spread float64) xy {
	p := b.inDisc(t.radius * spread)
	p.x *= b.Geography.Stretch
	return t.centre.plus(b.Geography.turn(p))
}

func (b *builder) addCloudlets() {
	digits := max(len(fmt.Sprint(b.Cloudlets-1)), 3)
	for i := range b.Cloudlets {
		t := b.towns.draw(b.dice)
		if i < len(b.seats()) {
			t = b.towns.items[i]
		}
		c := &cloudlet{
			index:          uint64(i),
			id:             fmt.Sprintf("p%0*d", digits, i),
			at:             b.somewhere(t, 0.9),
			town:           t,
			load:           b.logNormal(1.1),
			secondLanguage: math.Pow(b.Float64(), 1/b.Noise.SecondLanguage-1),
		}
		t.cloudlets = append(t.cloudlets, c)
		b.cloudlets.add(c, c.load)
	}
}

func (r *land) degrees(p xy) (lat, lon float64) {
	return geo.FromDegrees(r.Geography.Lat, r.Geography.Lon).Move(int64(p.x), int64(p.y)).Degrees()
}

// clear reports whether a reader could tell a scene of the given family and
// radius at p from every major event of the town.
func (t *town) clear(p xy, radius float64, family string) bool {
	const kinGapM, strangerGapM = 450, 120
	for _, e := range t.major {
		gap := float64(strangerGapM)
		if e.kind.Family == family {
			gap = kinGapM + radius + e.radius
		}
		if p.distance(e.at) < gap {
			return false
		}
	}
	return true
}

// clearSpot searches ever farther out, so it ends even in a crowded town.
func (b *builder) clearSpot(t *town, radius float64, families ...string) xy {
	for spread := 1.0; ; spread += 0.02 {
		p, clear := b.somewhere(t, spread), true
		for _, family := range families {
			clear = clear && t.clear(p, radius, family)
		}
		if clear {
			return p
		}
	}
}
