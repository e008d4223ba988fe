package calls

import (
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// mostRolled is how many rows a district's roll may have. With more, a scan of the whole region's soon fills a page. It is a variable for the tests.
var mostRolled = 5000

// fewClosed is how many closed rows a census's first readers wait for. They take about 50 ms. It is a variable for the tests.
var fewClosed = 25_000

// census counts the rows of each district. It reads them all once, and then follows their changes.
type census struct {
	*homes
	// earlier, unless nil, are the counts under earlier rules, which stand in until read is closed.
	earlier map[string]Counts
	read    chan struct{}
	wasRead func()

	mu sync.Mutex
	// of is nil until the rows are read, as they stood after so many entries. Their shifts are pending meanwhile.
	of      map[string]*tract
	entries uint64
	pending []shifts
	// isWhole is false until the closed rows have been read too.
	isWhole bool
}

// tract is what a census has of one district.
type tract struct {
	Counts
	// roll has its rows that are not closed, by number. It is nil once they have been too many.
	roll map[uint64]standing
}

func (t *tract) deservesRoll() bool {
	return t.roll == nil && t.Open+t.Acknowledged+t.Unread+t.Doubtful < mostRolled/2
}

// shift is a row's taking a place if by is 1, or its leaving one if by is -1.
type shift struct {
	listed *listing
	standing
	by int
}

// shifts are those of one entry.
type shifts struct {
	entry uint64
	all   []shift
}

// CountsByDistrict has under "" the rows that may be anywhere. It is nil if a first count takes longer than patience. It leaves out Calls,
// and while it reads many closed rows, the counts under "" say that all lack some.
func (r *Register) CountsByDistrict(now *rules.Rules, site func(producer string) *geo.Point, patience time.Duration) map[string]Counts {
	shown := r.shown()
	c := shown.census.Load()
	if c == nil || !c.fits(now, site) || c.lacksARoll() {
		old, read := c, make(chan struct{})
		c = &census{homes: newHomes(now, site), earlier: old.counts(), read: read, wasRead: sync.OnceFunc(func() { close(read) })}
		if shown.census.CompareAndSwap(old, c) {
			go r.takeCensus(shown, c)
		}
	}
	if c = shown.census.Load(); c == nil {
		return nil
	}
	select {
	case <-c.read:
	case <-time.After(patience):
	}
	return c.counts()
}

func (r *Register) takeCensus(shown *Register, c *census) {
	defer c.wasRead()
	err := r.viewOnce(func(x index) error {
		if isOfThisIndex := r.shown().census.Load() == c; isOfThisIndex {
			return c.readAll(x, r.isAwaitedForSwap)
		}
		return nil
	})
	if err != nil {
		slog.Debug("the districts' calls cannot be counted yet", "error", err)
		shown.census.CompareAndSwap(c, nil)
	}
}

// isAwaitedForSwap tells a reader that the store is to be closed or replaced.
func (r *Register) isAwaitedForSwap() bool {
	free := r.swapping.TryRLock()
	if free {
		r.swapping.RUnlock()
	}
	return !free
}

// readAll reads the closed rows last. Nobody waits for those unless they are few, since a month has millions.
func (c *census) readAll(x index, mustStop func() bool) error {
	of, at, listed := map[string]*tract{}, head{}, &listing{}
	x.getJSON(key(headTable), &at)
	for line := range uint64(len(lineStates)) {
		if line == closedLine && at.Counts.Closed > fewClosed {
			c.offer(of, at.Entries, false)
		}
		for stored := range x.scan(key(linesTable, line), nil, false) {
			if mustStop() {
				return ErrBehind
			}
			decode(stored.Value(), listed.code)
			c.mu.Lock()
			c.add(of, shift{listed, standing{line, ^binary.BigEndian.Uint64(stored.Key()[linePart:]), listed.Since, lastNumber(stored.Key()), listed.Points}, 1})
			c.mu.Unlock()
		}
	}
	c.offer(of, at.Entries, true)
	return nil
}

// offer lets the readers have the rows that were read, as they stood after so many entries.
func (c *census) offer(of map[string]*tract, entries uint64, isWhole bool) {
	c.mu.Lock()
	if c.isWhole = isWhole; c.of == nil {
		c.of, c.entries = of, entries
	}
	c.mu.Unlock()
	c.follow(shifts{})
	c.wasRead()
}

// follow takes an entry's shifts, once the store has that entry.
func (c *census) follow(next shifts) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pending = append(c.pending, next); c.of == nil {
		return
	}
	for _, some := range c.pending {
		if some.entry <= c.entries {
			continue
		}
		for _, s := range some.all {
			c.add(c.of, s)
		}
		c.entries = some.entry
	}
	c.pending = nil
}

func (c *census) add(of map[string]*tract, s shift) {
	var home string
	if at := c.where.positionOf(s.listed); at != nil {
		home = c.rules.Districts.HomeOf(*at)
	}
	if of[home] == nil {
		of[home] = &tract{roll: map[uint64]standing{}}
	}
	t := of[home]
	switch t.addToLine(s.Line, s.by); {
	case s.Line == closedLine || t.roll == nil:
	case s.by < 0:
		delete(t.roll, s.listed.Row)
	case len(t.roll) == mostRolled:
		t.roll = nil
	default:
		t.roll[s.listed.Row] = s.standing
	}
}

// lacksARoll reports whether commanders have closed most of the calls of a district that had many.
func (c *census) lacksARoll() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(c.of)), (*tract).deservesRoll)
}

// counts takes a nil census.
func (c *census) counts() map[string]Counts {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.of == nil {
		return c.earlier
	}
	counts := make(map[string]Counts, len(c.of))
	for home, t := range c.of {
		counts[home] = t.Counts
	}
	if !c.isWhole {
		anywhere := counts[""]
		anywhere.LacksClosed = true
		counts[""] = anywhere
	}
	return counts
}

// rolled returns in order the slots of a query's districts that are not closed, from a bookmark on. It returns false unless
// the census, which may be nil, has their rolls as of the bookmark's own moment.
func (c *census) rolled(q *Query, b bookmark) (found []slot, ok bool) {
	if c == nil || len(q.Districts) == 0 || !c.fits(q.Rules, q.Site) {
		return nil, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.of == nil || c.entries != b.entries {
		return nil, false
	}
	for home, t := range c.of {
		if home != "" && !slices.Contains(q.Districts, home) {
			continue
		} else if t.roll == nil {
			return nil, false
		}
		for number, s := range t.roll {
			if k := q.keyOf(s, b); q.lists(k) && (b.from == nil || q.compare(k, b.from) >= 0) {
				found = append(found, slot{key: k, row: number})
			}
		}
	}
	slices.SortFunc(found, func(a, b slot) int { return q.compare(a.key, b.key) })
	return found, true
}
