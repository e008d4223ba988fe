package sim

import (
	"math/rand/v2"
	"sort"
	"strconv"
	"time"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/cloudlet/clock"
	"crest/internal/rounds"
)

// clockError is the most by which a sample of the hub's clock is off.
const clockError = 30 * time.Millisecond

// disk places a log's reports in time with the real clock.Timeline, on a machine
// whose clock drifts and which forgets in a crash what it had not saved.
type disk struct {
	log
	world *world
	// readings has one for each report that has arrived.
	readings        []clock.Reading
	timeline, saved clock.Timeline

	pages    []wire.Writer
	lostBook bool
	censuses map[entries.Digest]wire.Writer

	boots    int
	bootedAt time.Time
	// drift is in parts per million.
	drift time.Duration
	// Without mishaps the clock is set once an epoch, by a source of its own, so that other traffic moves no cut.
	random   *rand.Rand
	heardIn  int64
	clockOff time.Duration
}

func (d *disk) uptimeAt(t time.Time) time.Duration {
	elapsed := t.Sub(d.bootedAt)
	return time.Minute + elapsed + elapsed/1_000_000*d.drift
}

// catchUp saves the reports that have arrived, and returns the machine's uptime.
func (d *disk) catchUp() time.Duration {
	for n := len(d.readings); n < len(d.received) && d.received[n].Before(d.world.now); n++ {
		d.readings = append(d.readings, d.timeline.Append(d.uptimeAt(d.received[n]), uint64(n+1)))
		d.saved = d.timeline
	}
	return d.uptimeAt(d.world.now)
}

// restart reopens the log after a crash of the process, or of the whole machine.
func (d *disk) restart(reboot bool) {
	if d.catchUp(); reboot {
		d.boots, d.bootedAt, d.drift = d.boots+1, d.world.now, d.world.upTo(101)-50
	}
	d.timeline = d.saved
	d.timeline.Resume(strconv.Itoa(d.boots), d.catchUp(), uint64(len(d.readings)))
	d.saved = d.timeline
}

func (d *disk) hearClock() {
	w, uptime := d.world, d.catchUp()
	if epoch := w.settings.EpochOf(w.now); epoch != d.heardIn || w.Mishap > 0 {
		d.heardIn, d.clockOff = epoch, time.Duration(d.random.Int64N(int64(2*clockError)))-clockError
	} else if _, known := d.timeline.Now(uptime); known {
		return
	}
	heard := clock.StampOf(w.now.Add(d.clockOff))
	d.timeline.Observe(clock.Anchor{Hub: heard, Uptime: uptime, Error: clockError}, uptime, uint64(len(d.readings)))
	if d.saved.Anchor == nil || d.saved.Anchor.Distance(*d.timeline.Anchor) > clock.Slack {
		d.saved = d.timeline
	}
}

// until returns how long it is until t, by the cloudlet's idea of the hub's clock.
func (d *disk) until(t time.Time) time.Duration {
	now, _ := d.timeline.Now(d.catchUp())
	return t.Sub(now.Time())
}

// seal makes final every cut up to t, which must have passed.
func (d *disk) seal(t time.Time) {
	if d.timeline.Approach(clock.StampOf(t), d.catchUp()) {
		d.saved = d.timeline
	}
}

func (d *disk) cutAt(t time.Time) uint64 {
	cut := d.timeline.LastPlaced(clock.StampOf(t), d.world.settings.Epoch())
	return uint64(sort.Search(int(d.timeline.Stamped), func(i int) bool {
		return d.timeline.StampOf(uint64(i+1), d.readings[i]) >= cut
	}))
}

// windowSize returns about how many reports are in the window now.
func (d *disk) windowSize() uint64 {
	d.catchUp()
	s, arrived := d.world.settings, d.received[:len(d.readings)]
	faded := sort.Search(len(arrived), func(i int) bool { return !arrived[i].Before(rounds.WindowStart(s, d.world.now)) })
	return uint64(len(arrived) - faded)
}
