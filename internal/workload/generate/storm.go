package generate

import (
	"math"
	"slices"
	"time"

	"crest/internal/workload"
)

// The phases of the region case. A storm crosses the region each day.
const (
	Peak     = "peak" // its height, at a steady rate
	Lull     = "lull" // its end, at a steady rate
	WholeDay = "day"  // from a lull through the peak and back, once a day
)

const (
	// A storm's hours are counted in epochs, so that short epochs hasten it.
	epochsPerHour = 12
	hoursPerDay   = 24
	// The rate of reports swells and falls between these hours of each day.
	swellFromHour, swellHours = 1, 14
	// peakToLull is how many times the peak's rate is a lull's.
	peakToLull = 40
)

// phaseHour is the hour of the storm at which each phase begins.
var phaseHour = map[string]float64{Peak: 7, Lull: 20, WholeDay: 0}

// stormHour returns the hour of the storm, t epochs into the workload.
func (o Options) stormHour(t float64) float64 { return phaseHour[o.Phase] + t/epochsPerHour }

// swell returns how near its peak the storm is at an hour, from 0 to 1, and the integral of that since hour 0.
func swell(hour float64) (now, sum float64) {
	days := math.Floor(hour / hoursPerDay)
	part := min(max((hour-days*hoursPerDay-swellFromHour)/swellHours, 0), 1)
	sin, cos := math.Sincos(2 * math.Pi * part)
	return (1 - cos) / 2, swellHours / 2 * (days + part - sin/(2*math.Pi))
}

// reportsBy returns how many reports have arrived at a time from Start, surges aside.
func (o Options) reportsBy(at time.Duration) float64 {
	if o.Phase != WholeDay {
		return o.reportsIn(at)
	}
	hours := o.stormHour(o.epochs(at))
	_, swollen := swell(hours)
	return o.reportsIn(epochsPerHour*o.Epoch) * (hours + (peakToLull-1)*swollen) / peakToLull
}

// chatterAt returns the added share of chatter at a time from Start. A storm brings other reports, but no more of that.
func (o Options) chatterAt(at time.Duration) float64 {
	if o.Phase != WholeDay {
		return o.Chatter
	}
	now, _ := swell(o.stormHour(o.epochs(at)))
	return o.Chatter / (1 + (peakToLull-1)*now)
}

// giveStormLife makes an event begin when a storm's front reaches it, fade over hours, and return
// with some later storms. Once it is heard of, it spreads and gains nicknames.
func (b *builder) giveStormLife(e *event) {
	const spared = 0.25 // of the events, by each storm
	o, key := b.Options, b.Uint64()
	across := e.at.x / (float64(b.Geography.Rows) * b.Geography.TownGapM)
	onset := 2 + 4*across + 1.5*b.ExpFloat64()
	daily, hourly := pulse(0, 0.3, 4*b.logNormal(0.6), 1), b.randomLife()
	e.life = func(t float64) float64 {
		since := o.stormHour(t) - onset
		day := math.Floor(since / hoursPerDay)
		if float64(mix(key, uint64(int64(day)))%1000) < 1000*spared {
			return 0
		}
		return daily(since-day*hoursPerDay) * hourly(t)
	}
	heard := 0.0
	for heard < b.epochs(b.Duration) && e.life(heard) == 0 {
		heard++
	}
	if e.form == wide || e.form == long {
		e.spreadFrom, e.spreadEpochs = heard-b.between(0, 6), b.between(6, 36)
	}
	e.coined = nil
	for range e.nicknames {
		e.coined = append(e.coined, heard+b.between(-12, 18))
	}
	slices.Sort(e.coined)
}

// darkness cuts off whole districts, until the Dark share of the cloudlets is reached. Each is dark
// for 1 to 72 hours, but a tenth of those cloudlets for ever. All go within the storm's first hours.
func (r *land) darkness() (faults []workload.Fault) {
	d, hour := newDice(keyDarkness, r.Seed), epochsPerHour*r.Epoch.Seconds()
	left, lost := r.cloudletsIn(r.Dark), r.cloudletsIn(r.Dark/10)
	for _, i := range d.Perm(r.Districts) {
		cloudlets := r.seats()[i].cloudlets
		if len(cloudlets) > left {
			continue
		}
		left -= len(cloudlets)
		fault := workload.Fault{
			AtS:   math.Floor(d.between(0.1, 0.6) * min(r.Duration.Seconds(), swellHours*hour)),
			ForS:  math.Round(hour * math.Pow(72, d.Float64())),
			Fault: workload.Cut,
		}
		if len(cloudlets) <= lost {
			lost, fault.ForS = lost-len(cloudlets), workload.ForeverS
		}
		for _, c := range cloudlets {
			fault.Producer = c.id
			faults = append(faults, fault)
		}
	}
	return faults
}
