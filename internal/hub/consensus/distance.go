package consensus

import (
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"crest/internal/base/durable"
)

// A lease runs from the sending of a request, and must end before a follower gives up on its leader. So that timeout must
// exceed the round trip. Each hub sets its own by the distance that it measures, and promises it to the others, whose leases
// may then rest on it. Hubs that are near each other keep leaderTimeout. journal/hubs-far-apart.md has the reasons.

const (
	// nearRoundTrip is the longest at which a lease of leaderTimeout lasts from one answer to the next.
	nearRoundTrip  = 700 * time.Millisecond
	longestTimeout = 3 * time.Second
	// Hubs that are thinFrom apart most likely have thin lines. Unless those are declared, and so paced, a heartbeat may wait for unpacedQueue in them.
	thinFrom, unpacedQueue = 300 * time.Millisecond, 1500 * time.Millisecond
	// A distance is the shortest of a hub's last keptTrips answers, once there are fewestTrips. So neither load nor a handshake counts.
	keptTrips, fewestTrips = 8, 3
	// promisedFor is how long a promise holds, from when it was asked for.
	promisedFor = 10 * time.Second
	// farFile, in the state folder, exists while a promise may hold, so that it outlasts a restart.
	farFile = "far-from-other-hubs"
)

// promise says that a hub's timeout is no shorter than this, until a time.
type promise struct {
	timeout time.Duration
	until   time.Time
}

// distance is a hub's timeout, and what it knows of the others'.
type distance struct {
	file string
	// isUnpaced, if set, reports whether nothing keeps the queue of the hub's line short.
	isUnpaced func() bool

	mu    sync.Mutex
	trips map[string][]time.Duration
	own   time.Duration
	// given has each timeout that this hub has promised, until the last lease that may rest on it has ended.
	given  map[time.Duration]time.Time
	theirs map[string]promise
}

func (d *distance) open(dir string) {
	d.file, d.trips, d.theirs = filepath.Join(dir, farFile), map[string][]time.Duration{}, map[string]promise{}
	d.given = map[time.Duration]time.Time{}
	if _, err := os.Stat(d.file); err == nil {
		d.own, d.given[longestTimeout] = longestTimeout, time.Now().Add(promisedFor+longestTimeout)
	}
}

// hear takes a hub's answer to a poll, with the timeout that it promises.
func (d *distance) hear(hub string, asked time.Time, timeout time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.trips[hub] = append(d.trips[hub][max(len(d.trips[hub])+1-keptTrips, 0):], time.Since(asked))
	d.theirs[hub] = promise{min(timeout, longestTimeout), asked.Add(promisedFor)}
}

// to returns the shortest recent round trip to a hub, or zero.
func (d *distance) to(hub string) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.trips[hub]) == 0 {
		return 0
	}
	return slices.Min(d.trips[hub])
}

func (d *distance) forget(hub string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.trips, hub)
	delete(d.theirs, hub)
}

// wanted is the timeout for the furthest hub. It needs the lock.
func (d *distance) wanted() time.Duration {
	timeout := leaderTimeout
	for _, trips := range d.trips {
		if len(trips) < fewestTrips {
			continue
		}
		trip := slices.Min(trips)
		if trip > nearRoundTrip {
			timeout = max(timeout, 2*trip)
		}
		if trip >= thinFrom && d.isUnpaced != nil && d.isUnpaced() {
			timeout = max(timeout, trip+unpacedQueue)
		}
	}
	return min(timeout.Round(leaderTimeout/4), longestTimeout)
}

// adjust follows the distance, and returns the timeout. That rises at once, and falls as the promises of a longer one run out.
// Only one goroutine may call it.
func (d *distance) adjust() time.Duration {
	d.mu.Lock()
	maps.DeleteFunc(d.given, func(_ time.Duration, until time.Time) bool { return time.Now().After(until) })
	next, was := slices.Max(slices.AppendSeq([]time.Duration{d.wanted()}, maps.Keys(d.given))), max(d.own, leaderTimeout)
	d.own = min(next, was)
	d.mu.Unlock()
	switch {
	case next == leaderTimeout && was > leaderTimeout:
		_ = os.Remove(d.file) // If it stays, the next start waits longer for a while.
	case next > leaderTimeout && was == leaderTimeout:
		if err := durable.WriteFile(d.file, nil); err != nil {
			slog.Warn("cannot note that the other hubs are far away", "error", err)
			return was
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.own = next
	return next
}

// timeout is the silence after which this hub gives up on a leader.
func (d *distance) timeout() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(d.own, leaderTimeout)
}

// promise returns the timeout to tell another hub, given the one that Raft has.
func (d *distance) promise(inForce time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	promised := min(d.wanted(), d.own, inForce)
	if promised > leaderTimeout {
		d.given[promised] = time.Now().Add(promisedFor + promised)
	}
	return promised
}

// promisedBy returns how long a hub that accepts a request now will support no other leader.
func (d *distance) promisedBy(hub string) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if p := d.theirs[hub]; time.Now().Before(p.until) {
		return max(p.timeout, leaderTimeout)
	}
	return leaderTimeout
}
