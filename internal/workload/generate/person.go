package generate

import (
	"math"
	"time"

	"crest/internal/model/report"
)

// person is a sender and their phone.
type person struct {
	key      uint64
	cloudlet *cloudlet
	home     xy
	language int
	// anonymous phones send no reporter, and timeless ones no time.
	anonymous, timeless bool
	clockError          time.Duration
	// A relative writes from far away, of what the family has told.
	relative bool
	habits
}

// person leaves a.own ready for more facts about the same person.
func (a *author) person(key uint64, c *cloudlet) person {
	d := a.own.restart(keyPerson, key)
	p := person{
		key:       key,
		cloudlet:  c,
		home:      c.at.plus(d.scatter(1200)),
		anonymous: d.chance(0.015),
		timeless:  d.chance(0.03),
		habits:    a.Noise.habits(d),
	}
	if d.chance(c.secondLanguage) {
		p.language = 1
	}
	switch u := d.Float64(); {
	case u < 0.01:
		p.clockError = time.Unix(0, 0).Sub(a.Start)
	case u < 0.015:
		p.clockError = 10 * 365 * 24 * time.Hour
	case u < 0.08:
		p.clockError = time.Duration(d.IntN(25)-12) * time.Hour
	default:
		p.clockError = time.Duration(20*d.NormFloat64()) * time.Second
	}
	return p
}

// claimedTime allows for the while that a report waits on the phone.
func (p *person) claimedTime(d dice, received time.Time) string {
	if p.timeless {
		return ""
	}
	waited := time.Duration(20*d.logNormal(1.5)) * time.Second
	return received.Add(p.clockError - waited).Format(time.RFC3339)
}

// pin returns the location sent by someone who saw something at where, and
// whether it is close enough to show the scene.
func (a *author) pin(p *person, where xy) (pin *report.Location, atScene bool) {
	if a.optional(a.WildFixes) {
		return a.wildFix(where), false
	}
	n, u := &a.Noise, a.Float64()
	falls := func(share float64) bool {
		u -= share
		return u < 0
	}
	switch {
	case falls(n.NoPin):
		return nil, false
	case falls(n.ShelterPin):
		if p.cloudlet.index%2 == 0 { // half of the cloudlets' forms fill in their own position
			return a.location(p.cloudlet.at, 0), false
		}
		return a.fix(p.cloudlet.at.plus(a.scatter(15))), false
	case falls(n.PlaceholderPin):
		return a.placeholder(p), false
	case falls(n.HomePin):
		return a.fix(p.home), false
	case falls(n.CoarsePin):
		return a.coarseFix(where), false
	}
	return a.fix(where), true
}

// fix is a satellite position, which lies within its stated accuracy two times in three.
func (a *author) fix(p xy) *report.Location {
	accuracy := math.Ceil(a.Noise.AccuracyM * a.logNormal(0.7))
	pin := a.location(p.plus(a.scatter(accuracy/1.5)), accuracy)
	if a.chance(a.Noise.NoAccuracy) {
		pin.AccuracyM = 0
	}
	if a.chance(a.Noise.Rounded) {
		pin.Lat, pin.Lon = math.Round(pin.Lat*1000)/1000, math.Round(pin.Lon*1000)/1000
	}
	return pin
}

// coarseFix is a network position: the nearest mast's own, or a loose estimate.
func (a *author) coarseFix(p xy) *report.Location {
	gap := a.Noise.TowerGapM
	if a.chance(0.5) {
		return a.location(p.snapped(gap), gap)
	}
	accuracy := math.Round(a.between(0.2, 1.2)*gap/100) * 100
	return a.location(p.plus(a.scatter(accuracy/1.5)), accuracy)
}

// wildFix is a guess from a network address: the nearest of a few exchanges, with an honest accuracy.
func (a *author) wildFix(p xy) *report.Location {
	gap := pick(a.dice, []float64{20_000, 50_000, 120_000})
	return a.location(p.snapped(gap), gap)
}

// placeholder is what an app sends when it knows nothing: zeros, the middle of
// the town, or the spot at which its map opens.
func (a *author) placeholder(p *person) *report.Location {
	switch a.IntN(3) {
	case 0:
		return &report.Location{}
	case 1:
		return a.location(p.cloudlet.town.centre, 0)
	}
	return a.location(xy{1234, 567}, 0)
}

func (a *author) location(p xy, accuracy float64) *report.Location {
	lat, lon := a.degrees(p)
	return &report.Location{Lat: lat, Lon: lon, AccuracyM: accuracy}
}
