package generate

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"crest/internal/model/fleet"
)

// The worlds. They share no names, sentence patterns or geography.
const (
	Gulf      = "gulf"      // a hurricane coast, mostly in English; for tuning
	Highlands = "highlands" // an earthquake in mountain valleys, mostly in Spanish
)

// The shapes of the events' scores.
const (
	Ordinary = "ordinary" // Zipf
	Flat     = "flat"     // 500 events within 3% of rank 25, heard at every cloudlet
	Split    = "split"    // a top-3 event told as ten fragments, each below rank 25
	Surge    = "surge"    // every fourth epoch, a top event erupts in the last two seconds
)

const (
	maxCloudlets      = 100_000
	maxReportsPerHour = 1_000_000_000
	maxDuration       = 30 * 24 * time.Hour
)

// Options choose a workload. A zero field takes its value from Daily, except
// that Seed, and those from RoundTrip on, mean what they say.
type Options struct {
	Seed           uint64
	World          string
	Shape          string
	Cloudlets      int
	ReportsPerHour int
	Duration       time.Duration
	Start          time.Time
	// Epoch is the epoch length that the workload will be ranked with. Events
	// rise and fade over a number of epochs, and surges come at their ends.
	Epoch time.Duration
	// RoundTrip and Loss, a fraction each way, hold for every link.
	RoundTrip time.Duration
	Loss      float64
	// Faulty is the share of the cloudlets that suffer faults.
	Faulty float64
	Hardships
}

// Hardships are what the daily case lacks.
type Hardships struct {
	// Districts is how many the land is parted into, with loads that differ a hundredfold.
	Districts int
	// Meshed, Slow and Fitful are the shares of the cloudlets that are behind shared terminals,
	// on links of 22 kbps that stall, and on links that are up for 30 s in ten minutes.
	Meshed, Slow, Fitful float64
	HubLine              fleet.HubLine

	// Relatives is the share of an event's reporters who write from far away, with their own pin.
	Relatives float64
	// WildFixes is the share of the reports whose pin is a network's guess, tens of kilometres off.
	WildFixes float64
	// Chatter is the share of the reports that are chatter, beside the usual eighth of the rest.
	Chatter float64

	// Phase, unless empty, makes the land and events those of the region case, at that part of a storm.
	Phase string
	// Dark is the share of the cloudlets that go dark by whole districts.
	Dark float64
	// Pleas is the share of the reports, added chatter aside, from people whose life is in danger. It needs a Phase.
	Pleas float64
}

// Daily returns the options for an hour of the case that crest is built for.
func Daily() Options {
	return Options{
		Seed:           1,
		World:          Gulf,
		Shape:          Ordinary,
		Cloudlets:      400,
		ReportsPerHour: 2_000_000,
		Duration:       time.Hour,
		Start:          time.Date(2027, time.January, 5, 10, 0, 0, 0, time.UTC),
		Epoch:          5 * time.Minute,
		RoundTrip:      600 * time.Millisecond,
		Loss:           0.02,
	}
}

// State returns the options for an hour of a whole state, at its peak.
func State() Options {
	o := Daily()
	o.Cloudlets, o.ReportsPerHour, o.Districts = 1000, 5_000_000, 64
	o.Meshed, o.Slow = 0.5, 0.05
	o.HubLine = fleet.HubLine{InKbps: 10_000, OutKbps: 2000, QueueBytes: 256 << 10}
	return o
}

// Night returns the options for a quiet hour of that state.
func Night() Options {
	o := State()
	o.ReportsPerHour, o.Chatter = 4000, 0.6
	return o
}

// Region returns the options for a phase of the region case: an hour of its peak or of a lull, or a whole day.
func Region(phase string) Options {
	o := State()
	o.Phase, o.Cloudlets, o.ReportsPerHour, o.Districts = phase, 2000, 200_000, 300
	o.Dark, o.Pleas, o.Relatives, o.WildFixes = 0.4, 0.005, 0.03, 0.01
	switch phase {
	case Lull:
		o.ReportsPerHour, o.Chatter = o.ReportsPerHour/peakToLull, Night().Chatter
	case WholeDay:
		o.Duration, o.Chatter = hoursPerDay*time.Hour, Night().Chatter
	}
	return o
}

func (o Options) withDefaults() Options {
	daily := Daily()
	o.World = cmp.Or(o.World, daily.World)
	o.Shape = cmp.Or(o.Shape, daily.Shape)
	o.Cloudlets = cmp.Or(o.Cloudlets, daily.Cloudlets)
	o.ReportsPerHour = cmp.Or(o.ReportsPerHour, daily.ReportsPerHour)
	o.Duration = cmp.Or(o.Duration, daily.Duration)
	o.Epoch = cmp.Or(o.Epoch, daily.Epoch)
	if o.Start.IsZero() {
		o.Start = daily.Start
	}
	o.Start = o.Start.UTC()
	return o
}

func (o Options) check() error {
	_, isRegion := phaseHour[o.Phase]
	switch {
	case o.Phase != "" && !isRegion:
		return fmt.Errorf("unknown phase %q: use %s, %s or %s", o.Phase, Peak, Lull, WholeDay)
	case isRegion && (o.World != Gulf || o.Shape != Ordinary || o.Districts == 0):
		return fmt.Errorf("the region case needs districts, the world %s and the shape %s", Gulf, Ordinary)
	case !isRegion && o.Pleas != 0:
		return errors.New("only the region case has pleas: give it a phase")
	case o.Districts == 0 && o.Dark != 0:
		return errors.New("cloudlets go dark by districts: give a number of districts")
	case o.World != Gulf && o.World != Highlands:
		return fmt.Errorf("unknown world %q: use %s or %s", o.World, Gulf, Highlands)
	case o.Shape != Ordinary && o.Shape != Flat && o.Shape != Split && o.Shape != Surge:
		return fmt.Errorf("unknown shape %q: use %s, %s, %s or %s", o.Shape, Ordinary, Flat, Split, Surge)
	case o.Cloudlets < 1 || o.Cloudlets > maxCloudlets:
		return fmt.Errorf("%d cloudlets: use 1 to %d", o.Cloudlets, maxCloudlets)
	case o.ReportsPerHour < 1 || o.ReportsPerHour > maxReportsPerHour:
		return fmt.Errorf("%d reports an hour: use 1 to %d", o.ReportsPerHour, maxReportsPerHour)
	case o.Duration < 0 || o.Duration > maxDuration:
		return fmt.Errorf("a duration of %v: use up to %v", o.Duration, maxDuration)
	case o.Epoch < time.Second || o.Epoch > maxDuration:
		return fmt.Errorf("an epoch of %v: use 1s to %v", o.Epoch, maxDuration)
	case o.Start.Year() < 1970 || o.Start.Year() > 2200:
		return fmt.Errorf("a start in the year %d: use 1970 to 2200", o.Start.Year())
	case o.RoundTrip < 0:
		return errors.New("a negative round trip: use 0 or more")
	case !(o.Loss >= 0 && o.Loss < 1):
		return fmt.Errorf("a loss of %v: give a fraction, such as 0.02", o.Loss)
	case o.Districts < 0 || o.Districts == 1 || o.Districts > o.Cloudlets:
		return fmt.Errorf("%d districts: use none, or from 2 to the number of cloudlets", o.Districts)
	case o.HubLine != fleet.HubLine{} && !(min(o.HubLine.InKbps, o.HubLine.OutKbps) > 0):
		return errors.New("the hubs' line lacks a rate: give one each way, or neither")
	}
	for _, share := range []struct {
		name  string
		value float64
	}{
		{"faulty", o.Faulty}, {"meshed", o.Meshed}, {"slow", o.Slow}, {"fitful", o.Fitful},
		{"meshed, slow and fitful", o.Meshed + o.Slow + o.Fitful},
		{"relatives'", o.Relatives}, {"wild fixes'", o.WildFixes}, {"chatter", o.Chatter}, {"dark", o.Dark}, {"pleas'", o.Pleas},
	} {
		if !(share.value >= 0 && share.value <= 1) {
			return fmt.Errorf("a %s share of %v: give a fraction, such as 0.1", share.name, share.value)
		}
	}
	return nil
}

func (o Options) roundTripMs() float64 { return float64(o.RoundTrip.Microseconds()) / 1000 }

// reportsIn returns how many reports arrive in d, surges aside.
func (o Options) reportsIn(d time.Duration) float64 {
	return float64(o.ReportsPerHour) * d.Hours()
}

// epochs returns d in epochs.
func (o Options) epochs(d time.Duration) float64 {
	return float64(d) / float64(o.Epoch)
}

// epochEnds returns the time from Start to the end of the first epoch, and how
// many epochs end within the workload.
func (o Options) epochEnds() (first time.Duration, count int) {
	late := time.Duration(o.Start.UnixNano()) % o.Epoch
	return o.Epoch - late, int((o.Duration + late) / o.Epoch)
}
