package budget

import (
	"hash/crc32"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"crest/internal/wire"
)

// record is the content of a book's file:
//
//	length, body, CRC-32 of the body; then whatever a longer record left behind
//	body:  uptime in ms, count, entries
//	entry: id, lease, count, and for each charge: ms left, bytes, photo bytes
type record struct {
	uptime  time.Duration
	entries map[string]entry
}

// entry bounds an account from above: its charges when the record was made,
// and the lease that it may have spent at any time since.
type entry struct {
	lease   int64
	charges []savedCharge
}

type savedCharge struct {
	left         time.Duration
	total, photo int64
}

// savedSlots is how finely a record divides a window.
const savedSlots = 8

// snapshot returns the account's entry, and what spent may reach once that is durable.
func (a *Account) snapshot(withLease bool) (e entry, leased int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	a.expire(now)
	slot := a.window / savedSlots
	for _, c := range a.charges {
		left := c.expires.Sub(now)
		if n := len(e.charges); n == 0 || e.charges[n-1].left/slot != left/slot {
			e.charges = append(e.charges, savedCharge{})
		}
		last := &e.charges[len(e.charges)-1]
		*last = savedCharge{left, last.total + c.total, last.photo + c.photo}
	}
	if withLease {
		e.lease = a.lease()
	} else {
		a.leased = a.spent
	}
	return e, a.spent + e.lease
}

func (a *Account) grant(leased int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.leased = leased
}

// restore charges a fresh account with an entry that is at least elapsed old.
func (a *Account) restore(e entry, elapsed time.Duration) {
	now := time.Now()
	for _, c := range e.charges {
		if left := min(c.left-elapsed, a.window); left > 0 {
			a.add(charge{now.Add(left), c.total, c.photo})
		}
	}
	a.add(charge{expires: now.Add(a.window), total: e.lease})
}

func (r record) encode() []byte {
	var body, w wire.Writer
	body.Uint(uint64(r.uptime.Milliseconds()) + 1)
	body.Len(len(r.entries))
	for id, e := range r.entries {
		body.Text(id)
		body.Uint(uint64(e.lease))
		body.Len(len(e.charges))
		for _, c := range e.charges {
			body.Uint(uint64(c.left.Milliseconds()) + 1)
			body.Uint(uint64(c.total))
			body.Uint(uint64(c.photo))
		}
	}
	w.Bytes(body)
	w.Fixed32(crc32.ChecksumIEEE(body))
	return w
}

func decodeRecord(data []byte) (record, error) {
	outer := wire.NewReader(data)
	body := outer.Bytes()
	if outer.Fixed32() != crc32.ChecksumIEEE(body) || outer.Err() != nil {
		return record{}, wire.ErrMalformed
	}
	r := wire.NewReader(body)
	number := func() int64 { return int64(r.UintUpTo(math.MaxInt64 >> 20)) }
	saved := record{uptime: time.Duration(number()) * time.Millisecond, entries: map[string]entry{}}
	for range r.Len() {
		id := r.Text()
		e := entry{lease: number()}
		for range r.Len() {
			e.charges = append(e.charges, savedCharge{time.Duration(number()) * time.Millisecond, number(), number()})
		}
		saved.entries[id] = e
	}
	return saved, r.End()
}

// uptime reads the machine's monotonic clock, which outlives a process and
// which nobody can set. Zero, on failure, makes records look new, which is safe.
func uptime() time.Duration {
	var t unix.Timespec
	if unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) != nil {
		return 0
	}
	return time.Duration(t.Nano())
}

// elapsedSince returns a lower bound on the time since uptime read then. It
// holds with or without a reboot between, since a reboot takes the whole of the
// present uptime.
func elapsedSince(then time.Duration) time.Duration {
	return max(uptime()-then, 0)
}
