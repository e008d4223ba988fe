package clock

import "time"

// driftDivisor bounds how fast two quartz clocks part: 1 in 10,000.
const driftDivisor = 10_000

// Stamp is a moment by the hub's clock, in nanoseconds of Unix time.
type Stamp int64

// StampOf converts a reading of the hub's clock.
func StampOf(t time.Time) Stamp { return Stamp(t.UnixNano()) }

// Time converts s back.
func (s Stamp) Time() time.Time { return time.Unix(0, int64(s)) }

// Anchor says that the hub's clock read Hub, give or take Error, at an Uptime.
type Anchor struct {
	Hub    Stamp         `json:"hub_ns"`
	Uptime time.Duration `json:"uptime_ns"`
	Error  time.Duration `json:"error_ns"`
}

// At returns the hub's time at another uptime of the same boot.
func (a Anchor) At(uptime time.Duration) Stamp { return a.Hub + Stamp(uptime-a.Uptime) }

// Distance returns how far two anchors disagree about the hub's time.
func (a Anchor) Distance(b Anchor) time.Duration {
	return time.Duration(a.At(b.Uptime) - b.Hub).Abs()
}

// yieldsTo reports whether sample is the better anchor: it is more precise than
// a has become through drift, or both cannot be true, so a clock has jumped.
func (a Anchor) yieldsTo(sample Anchor) bool {
	aged := a.Error + (sample.Uptime-a.Uptime).Abs()/driftDivisor
	return sample.Error <= aged || a.Distance(sample) > aged+sample.Error
}
