package fleetclock

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	machineclock "crest/internal/cloudlet/clock"
	"crest/internal/hub/consensus"
)

const (
	// heardFor is how long a reading of another hub's wall clock counts, once the clock is set.
	heardFor = 2 * time.Second
	// absurd is how far a wall clock must lie behind the last ranking to be ignored.
	absurd = time.Hour
	// unconfirmedStep is the longest step forward on the word of a minority.
	unconfirmedStep = 7 * 24 * time.Hour
	// maxDrift is the largest gap to the wall clocks that counts as drift, and not as a jump.
	maxDrift = 2 * time.Second
	// slewDivisor closes a gap by 1 ms a second. A cloudlet reads the time at least
	// every 5 minutes, so its cuts stay within 0.3 s of the epoch's end.
	slewDivisor = 1000
)

// FirstPlausible is a time that every working wall clock has passed.
var FirstPlausible = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

var errClocksDiffer = errors.New("nothing is published, since one hub's wall clock is plainly wrong, and another's is over a week " +
	"past the last ranking with no hub to confirm it; set the wrong clock, or start the hub that is down")

// Clock is the time that the whole fleet keeps. It starts from the hubs' wall
// clocks, runs by the machine's uptime, and never goes back. It follows their
// drift but not their jumps, and steps forward to any other hub's reading of it.
// journal/hub-clock.md has the reasons.
type Clock struct {
	hubs int
	wall func() time.Time
	// uptime cannot be set, and counts time spent suspended.
	uptime func() time.Duration
	// floor is a time that is known to have passed.
	floor time.Time

	mu sync.Mutex
	// set is false until a majority of the hubs have been heard. Until the clock is
	// settled too, it rests on a doubtful wall clock, and steps forward to a better one.
	set, settled bool
	// doubts keeps the clock from being set by the wall clocks, until the cloudlets have been asked.
	doubts  bool
	current reading
	walls   map[string]reading // of the other hubs
	// slowUntil is when an accepted correction backward has been made up.
	slowUntil time.Time
	// raised is signalled at each long step forward.
	raised   chan struct{}
	warnings rate.Sometimes
}

// reading says that a clock had reached Time at an Uptime.
type reading struct {
	Time   time.Time     `json:"time"`
	Uptime time.Duration `json:"uptime_ns"`
}

func (r reading) by(uptime time.Duration) time.Time { return r.Time.Add(uptime - r.Uptime) }

// New returns a clock for so many voting hubs, which starts at floor.
func New(hubs int, floor time.Time, uptime func() time.Duration) *Clock {
	wall := func() time.Time { return time.Now().Round(0) }
	return &Clock{
		hubs: hubs, wall: wall, uptime: uptime, floor: floor, current: reading{floor, uptime()}, walls: map[string]reading{}, raised: make(chan struct{}, 1),
		warnings: rate.Sometimes{Interval: time.Minute},
	}
}

// Among has the clock go by the wall clocks of these hubs.
func (c *Clock) Among(hubs []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hubs = len(hubs)
	maps.DeleteFunc(c.walls, func(hub string, _ reading) bool { return !slices.Contains(hubs, hub) })
}

// Now returns the fleet's time.
func (c *Clock) Now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.advance().Time
}

// advance brings the clock up to this moment. It needs the lock, as do the next four.
func (c *Clock) advance() reading {
	at := c.uptime()
	elapsed := at - c.current.Uptime
	c.current = reading{c.current.by(at), at}
	walls := c.heardWalls(at)
	if len(walls) <= c.hubs/2 || c.doubts {
		return c.current
	}
	if !c.settled {
		c.start(walls)
		return c.current
	}
	gap := c.agreed(c.plausible(walls)).Sub(c.current.Time)
	if gap.Abs() <= maxDrift || gap < 0 && c.current.Time.Before(c.slowUntil) {
		c.current.Time = c.current.Time.Add(min(max(gap, -elapsed/slewDivisor), elapsed/slewDivisor))
	}
	return c.current
}

// start takes the time from the wall clocks, unless a minority asks for a long step.
func (c *Clock) start(heard []time.Time) {
	walls, allHeard := c.plausible(heard), len(heard) >= c.hubs
	agreed := c.agreed(walls)
	if !allHeard && len(walls) <= c.hubs/2 && agreed.Sub(c.current.Time) >= unconfirmedStep {
		if !c.set {
			c.warnings.Do(func() { slog.Warn(errClocksDiffer.Error(), "wall_clocks", heard) })
		}
		return
	}
	c.set, c.settled = true, c.isPlausible(agreed) && (allHeard || walls[len(walls)-1].Sub(walls[0]) <= maxDrift)
	c.raise(reading{agreed, c.current.Uptime})
}

// heardWalls returns this hub's wall clock and the others', earliest first.
func (c *Clock) heardWalls(at time.Duration) []time.Time {
	walls := []time.Time{c.wall()}
	for _, r := range c.walls {
		if at-r.Uptime < heardFor || !c.set {
			walls = append(walls, r.by(at))
		}
	}
	slices.SortFunc(walls, time.Time.Compare)
	return walls
}

func (c *Clock) raise(to reading) {
	if t := to.by(c.current.Uptime); t.After(c.current.Time) {
		if t.Sub(c.current.Time) > maxDrift {
			select {
			case c.raised <- struct{}{}:
			default:
			}
		}
		c.current.Time = t
	}
}

// plausible leaves out the wall clocks that are plainly behind, unless all are.
func (c *Clock) plausible(walls []time.Time) []time.Time {
	return walls[max(slices.IndexFunc(walls, c.isPlausible), 0):]
}

func (c *Clock) isPlausible(t time.Time) bool {
	return t.After(FirstPlausible) && t.After(c.floor.Add(-absurd))
}

// agreed returns the latest time that a majority of all hubs have reached, or else the earliest.
// A hub that is not heard counts as behind, since a step forward cannot be taken back.
func (c *Clock) agreed(sorted []time.Time) time.Time { return sorted[max(len(sorted)-1-c.hubs/2, 0)] }

// Doubting is true while the clock waits for a Poll.
func (c *Clock) Doubting() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.doubts
}

// proposedStep returns how far the wall clocks would move the clock on. It is known once most hubs are heard.
func (c *Clock) proposedStep() (step time.Duration, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.advance()
	walls := c.heardWalls(now.Uptime)
	return max(c.agreed(c.plausible(walls)).Sub(now.Time), 0), len(walls) > c.hubs/2
}

// Latest returns the latest that the time may be, while the clock may not be set yet. Revisions are numbered from it.
func (c *Clock) Latest() time.Time {
	if !c.Doubting() {
		return c.Now()
	}
	step, _ := c.proposedStep()
	return c.Now().Add(step)
}

func (c *Clock) trustWalls() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.doubts = false
}

// NotBefore steps the clock forward to a time that is known to have passed.
func (c *Clock) NotBefore(t time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.raise(reading{t, c.uptime()})
}

// resume goes on from a reading that an earlier process took in this boot, or that the cloudlets kept.
func (c *Clock) resume(r reading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.set, c.settled, c.doubts = true, true, false
	c.raise(r)
}

// correct takes an operator's word that it was to when the clock read from.
func (c *Clock) correct(from, to time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.raise(reading{to, c.uptime()})
	c.slowUntil = from.Add(max(from.Sub(to), 0) * slewDivisor)
}

// Hear takes in another hub's clocks. They were read a moment ago, so they
// cannot push this one ahead of them. A clock that runs outranks any wall clock.
func (c *Clock) Hear(hub string, theirs consensus.Clocks) {
	c.mu.Lock()
	defer c.mu.Unlock()
	at := c.uptime()
	c.walls[hub] = reading{theirs.Wall, at}
	if theirs.Fleet.IsZero() {
		return
	}
	c.raise(reading{theirs.Fleet, at})
	c.set, c.settled, c.doubts = true, c.settled || theirs.Settled, false
}

// Tell returns the clocks that other hubs hear.
func (c *Clock) Tell() consensus.Clocks {
	c.mu.Lock()
	defer c.mu.Unlock()
	mine := consensus.Clocks{Wall: c.wall(), Fleet: c.advance().Time, Settled: c.settled}
	if !c.set {
		mine.Fleet = time.Time{}
	}
	return mine
}

// comparison is the fleet's clock beside the wall clocks, at one moment.
type comparison struct {
	reading
	settled, slowing bool
	// own is how far this hub's wall clock is ahead, and agreed how far most
	// hubs' are. That is known only if most are heard.
	own, agreed time.Duration
	known       bool
}

func (c *Clock) compare() comparison {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.advance()
	walls := c.heardWalls(now.Uptime)
	return comparison{
		reading: now, settled: c.settled, slowing: now.Time.Before(c.slowUntil),
		own: c.wall().Sub(now.Time), agreed: c.agreed(walls).Sub(now.Time), known: c.set && len(walls) > c.hubs/2,
	}
}

// Unset returns nil once the fleet's clock is set, and until then why it is not.
func (c *Clock) Unset() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch c.advance(); {
	case c.set:
		return nil
	case len(c.walls)+1 <= c.hubs/2:
		return errors.New("the fleet's clock is not set until most hubs have been heard; start the others")
	case c.doubts:
		return errors.New("the fleet's clock is not set after a boot until a hub leads and a cloudlet has called it; check the other hubs and the uplink")
	}
	return errClocksDiffer
}

// Steady runs on from a reading, whatever the wall clock does.
func Steady(now time.Time) *Clock {
	c := New(1, now, machineclock.Local().Uptime)
	c.Doubt()
	return c
}

// Doubt keeps the wall clocks from setting the clock, until a Poll has ended or another hub tells the time.
func (c *Clock) Doubt() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.doubts = true
}
