package learn

import (
	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// scatter is the mean and covariance of some pins, in square metres east (x) and north (y).
type scatter struct {
	centre     geo.Point
	xx, xy, yy int64
	pins, mass int64
}

// clampedOffset bounds the offsets that a scatter sums, which keeps its arithmetic in range.
func clampedOffset(from, to geo.Point) (x, y int64) {
	const widestM = 30_000
	x, y = from.Offset(to)
	return min(max(x, -widestM), widestM), min(max(y, -widestM), widestM)
}

// scatterOf measures pins, without the few that lie far from the rest.
func (s *sample) scatterOf(pins []*item, at extent) scatter {
	few, farthest := thin(pins), square(max(at.spreadM, s.noiseM)*7/2)
	unit := massOf(few)>>16 + 1
	var total, x, y, xx, xy, yy int64
	for _, it := range few {
		if dx, dy := clampedOffset(at.centre, it.Place); dx*dx+dy*dy <= farthest {
			w := it.mass()/unit + 1
			total, x, y = total+w, x+w*dx, y+w*dy
			xx, xy, yy = xx+w*dx*dx, xy+w*dx*dy, yy+w*dy*dy
		}
	}
	total = max(total, 1)
	x, y = x/total, y/total
	return scatter{at.centre.Move(x, y), xx/total - x*x, xy/total - x*y, yy/total - y*y, int64(len(pins)), massOf(pins)}
}

// join returns the scatter of the pins of both.
func (a scatter) join(b scatter) scatter {
	n := a.pins + b.pins
	x, y := clampedOffset(a.centre, b.centre)
	mean := func(p, q, between int64) int64 { return (a.pins*p+b.pins*q)/n + between*a.pins/n*b.pins/n }
	return scatter{a.centre.Move(x*b.pins/n, y*b.pins/n), mean(a.xx, b.xx, x*x), mean(a.xy, b.xy, x*y), mean(a.yy, b.yy, y*y), n, a.mass + b.mass}
}

// bell is a bell curve of pins, round or long.
type bell struct {
	scatter
	// along and across are its variances. axisX and axisY point along it, in 1,024ths.
	along, across, axisX, axisY int64
	// likelihood is that of its pins' places given the first, with the cost of its form.
	likelihood odds
}

// bellOf returns the likeliest bell for an event of a kind. None is narrower than the phones' error.
func (s *sample) bellOf(c scatter, kind feature.Kind) bell {
	usual := max(square(s.noiseM*4/5), square(s.sceneM/4), square(s.precisionM)/2, 1)
	fit := func(seen int64) (variance int64, likelihood odds) {
		variance = max(seen*c.pins/max(c.pins-1, 1), usual)
		cost := min(lnRatio(variance, usual)*3/2, s.habitOf(kind).wideCost)
		return variance, -((c.pins-1)*ln(variance*44/7)+c.pins*(nat*seen/variance)+ln(c.pins))/2 - cost
	}
	mean, skew := (c.xx+c.yy)/2, (c.xx-c.yy)/2
	variance, each := fit(mean)
	gap := geo.Sqrt(skew*skew + c.xy*c.xy)
	along, first := fit(mean + gap)
	across, second := fit(max(mean-gap, 0))
	if first+second-longCost <= 2*each {
		return bell{c, variance, variance, 1024, 0, 2 * each}
	}
	x, y := gap+skew, c.xy
	if skew < 0 {
		x, y = c.xy, gap-skew
	}
	length := max(geo.Sqrt(square(x/2)+square(y/2)), 1)
	return bell{c, along, across, 512 * x / length, 512 * y / length, first + second - longCost}
}

// reachSigmas is how many standard deviations from its centre a bell ends.
const reachSigmas = 4

// density returns the mass for each square metre at an item's pin, or never beyond
// the bell's reach. The curve is Student's, since phones' errors have long tails.
func (b bell) density(it *item) odds {
	const freedom, one = 12, 256
	blur := square(int64(it.PrecisionM)) / 2
	along, across := max(b.along, blur), max(b.across, blur)
	x, y := b.centre.Offset(it.Place)
	deviation := one*square((x*b.axisX+y*b.axisY)/1024)/along + one*square((y*b.axisX-x*b.axisY)/1024)/across
	if deviation > one*reachSigmas*reachSigmas {
		return never
	}
	return ln(b.mass) - (ln(along*44/7)+ln(across*44/7))/2 + (freedom/2+1)*lnRatio(one*freedom, one*freedom+deviation)
}

func square(n int64) int64 { return n * n }
