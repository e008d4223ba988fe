package generate

import (
	"math"
	"time"
)

// form is the shape of an event on the map.
type form string

const (
	point  form = "point"
	wide   form = "wide"   // a disc
	long   form = "long"   // a line
	moving form = "moving" // a point that travels along a line
)

// event is something that many people report.
type event struct {
	truth string
	index uint64
	kind  *kind
	// related is the kind that a third of the witnesses report, if there is one.
	related *kind
	town    *town
	*place
	scene
	// marks are other landmarks on the scene, which markShare of the reports go by.
	marks     []*place
	markShare float64

	weight float64
	life   life
	// audience are the cloudlets that hear of it, but for farShare of its
	// reports, which come from anywhere.
	audience lottery[*cloudlet]
	farShare float64
	// shelters, unless nil, are the cloudlets that most of that share comes from.
	shelters *lottery[*cloudlet]
	// regulars is how many people report it again and again.
	regulars int

	// A report must say what is wrong, or name the town, when another event
	// shares the spot or the name.
	sharesSpot, sharesName bool
	// clockError is added to the phone clock of everyone who reports it.
	clockError time.Duration
}

// scene is where an event's witnesses stand, around its place.
type scene struct {
	form form
	// radius bounds the scene, and axis leads from its middle to one end.
	radius float64
	axis   xy
	// scatter is the deviation of the witnesses' distance from the trouble.
	scatter float64
	// A scene that spreads reaches its radius spreadEpochs after the epoch spreadFrom.
	spreadFrom, spreadEpochs float64
}

// reach returns the part of its radius that a scene has, t epochs into the workload.
func (s *scene) reach(t float64) float64 {
	if s.spreadEpochs == 0 {
		return 1
	}
	return min(max((t-s.spreadFrom)/s.spreadEpochs, 0.15), 1)
}

// witness returns where someone who sees the event stands, t epochs into the workload.
func (e *event) witness(d dice, t float64) xy {
	const epochsToCross = 16
	p := e.at.plus(d.scatter(e.scatter))
	switch e.form {
	case wide:
		return p.plus(d.inDisc(e.radius * e.reach(t)))
	case long:
		return p.plus(e.axis.times(d.between(-1, 1) * e.reach(t)))
	case moving:
		return p.plus(e.axis.times(1 - 2*math.Abs(math.Mod(t/epochsToCross, 2)-1)))
	}
	return p
}

func (e *event) nearestMark(p xy) *place {
	nearest := e.marks[0]
	for _, mark := range e.marks[1:] {
		if p.distance(mark.at) < p.distance(nearest.at) {
			nearest = mark
		}
	}
	return nearest
}

// life gives the factor on an event's weight, t epochs into the workload.
type life func(t float64) float64

func constant(float64) float64 { return 1 }

// pulse rises from onset, then halves every halfLife until it falls silent.
func pulse(onset, rise, halfLife, peak float64) life {
	const silence = 0.04
	return func(t float64) float64 {
		left := math.Exp2(-(t - onset) / halfLife)
		if t < onset || left < silence {
			return 0
		}
		return peak * min((t-onset)/rise, 1) * left
	}
}

// randomLife is an event that lasts, one that comes once, or one that falls
// silent for over half of each period and then returns.
func (b *builder) randomLife() life {
	period := b.between(9, 30)
	phase := b.between(0, period)
	switch u := b.Float64(); {
	case u < 0.5:
		return func(t float64) float64 { return 1 + 0.35*math.Sin(2*math.Pi*(t+phase)/period) }
	case u < 0.75:
		return pulse(b.between(-4, 0.8*b.epochs(b.Duration)), b.between(0.3, 2), b.between(3, 12), 2)
	default:
		once := pulse(0, 0.5, period/10, 3)
		return func(t float64) float64 { return once(math.Mod(t+phase, period)) }
	}
}
