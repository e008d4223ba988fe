package stranger

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// point is metres east and north of the region's middle.
type point struct{ x, y float64 }

func (p point) distance(q point) float64 { return math.Hypot(p.x-q.x, p.y-q.y) }

func (p point) degrees() (lat, lon float64) {
	round := func(d float64) float64 { return math.Round(d*1e6) / 1e6 }
	return round(27.6 + p.y/111_000), round(-93.2 + p.x/98_500)
}

// dice draws everything from one seed.
type dice struct{ *rand.Rand }

func (d dice) chance(share float64) bool  { return d.Float64() < share }
func (d dice) within(s span) float64      { return s[0] + d.Float64()*(s[1]-s[0]) }
func (d dice) pick(words []string) string { return words[d.IntN(len(words))] }

// near scatters p by a Gaussian of sigma metres on each axis.
func (d dice) near(p point, sigma float64) point {
	return point{p.x + sigma*d.NormFloat64(), p.y + sigma*d.NormFloat64()}
}

func (d dice) away(p point, metres float64) point {
	sin, cos := math.Sincos(2 * math.Pi * d.Float64())
	return point{p.x + metres*cos, p.y + metres*sin}
}

// lottery holds running totals of weights.
type lottery []float64

func (l lottery) with(weight float64) lottery {
	if len(l) > 0 {
		weight += l[len(l)-1]
	}
	return append(l, weight)
}

func (d dice) draw(l lottery) int {
	i, _ := slices.BinarySearch(l, d.Float64()*l[len(l)-1])
	return i
}

type cloudlet struct {
	id   string
	at   point
	load float64
}

type event struct {
	number int
	kind   *kind
	at     point
	// extentM is the scatter of its witnesses, beyond GPS noise.
	extentM                 float64
	name, facility, spanish string
	// weight is its share of reports at its height. It begins at onset and fades
	// over life, both in units of the workload's length.
	weight, onset, life float64
	hearers             []int
	odds                lottery
	// twin is its neighbour of the same kind, if any.
	twin *event
}

func (e *event) landmark() string { return e.name + " " + e.facility }

func (e *event) intensity(t float64) float64 {
	age := max(t-e.onset, 0) / e.life
	return e.weight * min(10*age, 1) * math.Exp(-age)
}

type world struct {
	dice
	style
	Options
	gpsM      float64
	cloudlets []cloudlet
	loads     lottery
	events    []*event
}

func newWorld(o Options, s style) *world {
	w := &world{dice: dice{rand.New(rand.NewPCG(o.Seed, 0x5712a))}, style: s, Options: o}
	w.gpsM = w.within(s.noiseM)
	radius := w.within(s.townRadiusM)
	towns := make([]point, (o.Cloudlets+s.perTown-1)/s.perTown)
	for i := range towns {
		towns[i] = w.near(point{float64(i%6) * 6 * radius, float64(i/6) * 6 * radius}, radius)
	}
	for i := range o.Cloudlets {
		c := cloudlet{fmt.Sprintf("p%03d", i), w.near(towns[i%len(towns)], radius/2), math.Exp(w.NormFloat64())}
		w.cloudlets, w.loads = append(w.cloudlets, c), w.loads.with(c.load)
	}
	zipf := w.within(s.zipf)
	count := max(60, o.ReportsPerHour/400)
	for i := range count {
		e := w.newEvent(w.near(towns[w.IntN(len(towns))], radius*0.6))
		e.weight = math.Pow(float64(i+1), -zipf)
		if leaders := min(count/3, 300); o.Flat && i < leaders {
			e.weight, e.onset, e.life = 3*math.Pow(float64(leaders), -zipf), -10, 100
		}
		w.spread(e)
		w.events = append(w.events, e)
	}
	return w
}

func (w *world) newEvent(at point) *event {
	e := &event{number: len(w.events), kind: &w.kinds[w.IntN(len(w.kinds))], at: at}
	e.onset, e.life = w.within(span{-0.8, 0.7}), w.within(span{0.6, 3})
	e.name = w.pick(names)
	if w.syllables {
		e.name = title(w.madeUp())
	}
	if w.bulletins {
		e.name = w.pick(namePrefixes) + e.name
	}
	if e.number > 0 {
		// A neighbour is of like weight, or it would be no test.
		other := w.events[e.number-1-w.IntN(min(e.number, 10))]
		switch {
		case w.chance(w.twins) && other.extentM == 0:
			e.kind, e.at = other.kind, w.away(other.at, w.within(w.twinM))
			e.twin, other.twin = other, e
		case w.chance(w.stacked) && other.kind != e.kind:
			e.at, e.name, e.facility, e.spanish = w.near(other.at, 15), other.name, other.facility, other.spanish
			return e
		case w.namesakes > 0 && w.chance(w.namesakes) && other.at.distance(at) > 15_000:
			e.kind, e.name, e.facility, e.spanish = other.kind, other.name, other.facility, other.spanish
			return e
		case e.kind.spreads && w.chance(w.wide):
			e.extentM = w.within(span{200, 600})
		}
	}
	e.facility, e.spanish, _ = strings.Cut(w.pick(e.kind.facilities), "/")
	return e
}

// spread chooses the cloudlets that hear of e. Heavier events travel farther.
func (w *world) spread(e *event) {
	e.hearers = w.Perm(len(w.cloudlets))
	if w.reach == 0 {
		for _, c := range e.hearers {
			e.odds = e.odds.with(w.cloudlets[c].load)
		}
		return
	}
	far := func(c int) float64 { return w.cloudlets[c].at.distance(e.at) }
	slices.SortStableFunc(e.hearers, func(a, b int) int { return cmp.Compare(far(a), far(b)) })
	e.hearers = slices.Clone(e.hearers[:min(len(e.hearers), 2+int(float64(w.reach)*math.Sqrt(e.weight)))])
	for _, c := range e.hearers {
		e.odds = e.odds.with(w.cloudlets[c].load / (1000 + far(c)))
	}
}

func (d dice) madeUp() string {
	word := d.pick(syllables) + d.pick(syllables)
	if d.chance(0.7) {
		word += d.pick(syllables)
	}
	return word
}

func title(word string) string { return strings.ToUpper(word[:1]) + word[1:] }
