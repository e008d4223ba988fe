package gallery

import "time"

// Nothing can overtake photo bytes that are already queued in a modem, or a
// commit that is under way, so both stop ahead of a cut.
const (
	// shortestPaused is the shortest epoch that leaves photos time enough outside the pause on the links.
	shortestPaused = 15 * time.Second
	// Within lastStart of the cut, a transfer starts only if it should end before the links
	// pause. A preview takes about that long to drain from a link that has fallen to 20 kbps.
	lastStart = 4 * time.Second
	// Transfers stop linksBefore the cut, which lets an abort arrive, and commits commitsBefore it.
	linksBefore   = time.Second
	commitsBefore = 100 * time.Millisecond
	// The pause ends with the ranking, or pauseAfter the cut if that is late.
	pauseAfter = 3 * time.Second
)

// pause is the time around an epoch's cut. The zero value is none.
type pause struct {
	cut   time.Time
	links bool
}

// holdsStart takes the time that a transfer is expected to need.
func (p pause) holdsStart(now time.Time, need time.Duration) bool {
	return p.links && p.within(now, min(lastStart, linksBefore+need))
}

func (p pause) holdsLinks(now time.Time) bool   { return p.links && p.within(now, linksBefore) }
func (p pause) holdsCommits(now time.Time) bool { return p.within(now, commitsBefore) }

func (p pause) within(now time.Time, lead time.Duration) bool {
	return now.After(p.cut.Add(-lead)) && now.Before(p.cut.Add(pauseAfter))
}
