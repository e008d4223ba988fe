package generate

import (
	"math"
	"math/rand/v2"
	"sort"
)

// dice are a stream of random numbers. Equal keys give equal streams, so that
// any slice of time, person or household can be made without the others.
type dice struct {
	*rand.Rand
	source *rand.PCG
}

// The first key of each family of streams.
const (
	keyLand uint64 = iota
	keyFleet
	keyGazetteer
	keySlice
	keyStranger
	keyRegular
	keyVolunteer
	keyHousehold
	keySpammer
	keyPerson
	keyLines
	keyRelative
	keyDarkness
	keyPlea
)

func newDice(keys ...uint64) dice {
	source := new(rand.PCG)
	return dice{rand.New(source), source}.restart(keys...)
}

func (d dice) restart(keys ...uint64) dice {
	seed := mix(keys...)
	d.source.Seed(seed, mix(seed))
	return d
}

// mix hashes keys with the SplitMix64 finalizer.
func mix(keys ...uint64) (h uint64) {
	for _, key := range keys {
		h += key + 0x9e3779b97f4a7c15
		h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
		h = (h ^ h>>27) * 0x94d049bb133111eb
		h ^= h >> 31
	}
	return h
}

func (d dice) chance(p float64) bool { return d.Float64() < p }

// optional is chance for a feature that may be off, and then leaves the stream as it is.
func (d dice) optional(p float64) bool { return p > 0 && d.chance(p) }

func (d dice) between(low, high float64) float64 { return low + (high-low)*d.Float64() }

func (d dice) logNormal(sigma float64) float64 { return math.Exp(sigma * d.NormFloat64()) }

// scatter returns a normal offset with the given deviation on each axis.
func (d dice) scatter(sigma float64) xy { return xy{sigma * d.NormFloat64(), sigma * d.NormFloat64()} }

// heading returns an offset of the given length in any direction.
func (d dice) heading(length float64) xy { return polar(length, d.between(0, 2*math.Pi)) }

// inDisc returns an offset spread evenly over a disc.
func (d dice) inDisc(radius float64) xy { return d.heading(radius * math.Sqrt(d.Float64())) }

func pick[T any](d dice, items []T) T { return items[d.IntN(len(items))] }

func shuffle[T any](d dice, items []T) {
	d.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
}

// lottery draws items in proportion to their weights.
type lottery[T any] struct {
	items []T
	upTo  []float64
}

func (l *lottery[T]) add(item T, weight float64) {
	if weight > 0 {
		l.items, l.upTo = append(l.items, item), append(l.upTo, l.total()+weight)
	}
}

func (l *lottery[T]) total() float64 {
	if len(l.upTo) == 0 {
		return 0
	}
	return l.upTo[len(l.upTo)-1]
}

func (l *lottery[T]) draw(d dice) T {
	return l.items[sort.SearchFloat64s(l.upTo, d.Float64()*l.total())]
}

// xy is a position or offset in metres east and north of the world's origin.
type xy struct{ x, y float64 }

func polar(length, angle float64) xy { return xy{length * math.Cos(angle), length * math.Sin(angle)} }

func (p xy) plus(q xy) xy { return xy{p.x + q.x, p.y + q.y} }

func (p xy) times(f float64) xy { return xy{p.x * f, p.y * f} }

// snapped returns the nearest point of a square grid.
func (p xy) snapped(gap float64) xy {
	return xy{math.Round(p.x / gap), math.Round(p.y / gap)}.times(gap)
}

func (p xy) distance(q xy) float64 {
	x, y := p.x-q.x, p.y-q.y
	return math.Sqrt(x*x + y*y)
}
