package budget

import (
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"crest/internal/base/wire"
)

// record is the content of a book's file:
//
//	length, body, CRC-32 of the body; then whatever a longer record left behind
//	body:  uptime in ms, count, entries
//	entry: id, lease, the epoch's charges, the day's charges
//	charges: count, and for each: ms left, bytes, photo bytes
//
// That is format 1, whose uptime is never 0. A later body begins with 0 and its format's number.
type record struct {
	uptime  time.Duration
	entries map[string]entry
}

// entry bounds an account from above: its charges when the record was made,
// and the lease that it may have spent at any time since.
type entry struct {
	lease      int64
	epoch, day []savedCharge
}

type savedCharge struct {
	left         time.Duration
	total, photo int64
}

// savedSlots is how finely a record divides a window.
const savedSlots = 8

// snapshot returns the account's entry, and what drawn may reach once that is durable.
func (a *Account) snapshot(withLease bool) (e entry, leased int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.day.limit > 0 {
		e.day = a.day.saved()
	}
	if withLease && a.epoch.limit > 0 {
		e.lease = a.lease()
	}
	// The record may take effect before its writer knows. So a lease that has shrunk holds at once.
	a.leased = min(a.leased, a.drawn()+e.lease)
	e.epoch = a.epoch.saved(a.claim.surcharges(e.lease)...)
	return e, a.drawn() + e.lease
}

func (a *Account) needsLease() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.epoch.limit > 0 && a.leaseIsLow()
}

func (a *Account) hasDailyCap() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.epoch.limit > 0 && a.day.limit > 0
}

// isSpent and maySpeak are both false for an account that only the record knew.
func (a *Account) isSpent() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.epoch.limit > 0 && a.windowRoom(Ranking) <= 0
}

func (a *Account) maySpeak() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.epoch.limit > 0 && a.windowRoom(Ranking) > 0
}

// saved returns the meter's charges for a record, with some more.
func (m *meter) saved(more ...charge) (charges []savedCharge) {
	all := m.charges
	if len(more) > 0 {
		all = slices.Concat(all, more)
		slices.SortFunc(all, func(a, b charge) int { return a.expires.Compare(b.expires) })
	}
	now, slot := time.Now(), m.window/savedSlots
	for _, c := range all {
		left := c.expires.Sub(now)
		if left <= 0 {
			continue
		}
		if n := len(charges); n == 0 || charges[n-1].left/slot != left/slot {
			charges = append(charges, savedCharge{})
		}
		last := &charges[len(charges)-1]
		*last = savedCharge{left, last.total + c.total, last.photo + c.photo}
	}
	return charges
}

func (a *Account) grant(leased int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.leased = leased
}

// restore charges a fresh account with an entry that is at least elapsed old.
func (a *Account) restore(e entry, elapsed time.Duration) {
	a.epoch.restore(e.epoch, elapsed)
	if a.day.limit > 0 {
		a.day.restore(e.day, elapsed)
	}
	if e.lease == 0 {
		return // even an empty charge would put off the end of a loss
	}
	a.epoch.count(e.lease, 0)
	if a.day.limit > 0 {
		a.day.count(e.lease, 0)
	}
}

// raiseTo charges an account with whatever more another entry holds against it.
func (a *Account) raiseTo(e entry, elapsed time.Duration) {
	other := Account{epoch: meter{window: a.epoch.window}, day: dayMeter{meter: meter{limit: a.day.limit, window: a.day.window}}}
	other.restore(e, elapsed)
	a.epoch.cover(other.epoch)
	a.day.cover(other.day.meter)
}

// forfeit charges a lease that an earlier leader gave up at least elapsed ago.
func (a *Account) forfeit(lease int64, elapsed time.Duration) {
	a.epoch.restore([]savedCharge{{left: a.epoch.window, total: lease}}, elapsed)
	if a.day.limit > 0 {
		a.day.restore([]savedCharge{{left: a.day.window, total: lease}}, elapsed)
	}
}

func (m *meter) restore(charges []savedCharge, elapsed time.Duration) {
	now := time.Now()
	for _, c := range charges {
		if left := min(c.left-elapsed, m.window); left > 0 {
			m.add(charge{now.Add(left), c.total, c.photo}, 0)
		}
	}
}

func (r record) encode() []byte {
	var body, w wire.Writer
	body.Uint(uint64(r.uptime.Milliseconds()) + 1)
	body.Len(len(r.entries))
	for id, e := range r.entries {
		body.Text(id)
		body.Uint(uint64(e.lease))
		writeCharges(&body, e.epoch)
		writeCharges(&body, e.day)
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
	saved := record{uptime: time.Duration(readNumber(r)) * time.Millisecond, entries: map[string]entry{}}
	if saved.uptime == 0 {
		return record{}, fmt.Errorf("the record has format %d, and this crest reads 1; upgrade crest", r.Uint())
	}
	for range r.Len() {
		id := r.Text()
		saved.entries[id] = entry{lease: readNumber(r), epoch: readCharges(r), day: readCharges(r)}
	}
	return saved, r.End()
}

func writeCharges(w *wire.Writer, charges []savedCharge) {
	w.Len(len(charges))
	for _, c := range charges {
		w.Uint(uint64(c.left.Milliseconds()) + 1)
		w.Uint(uint64(c.total))
		w.Uint(uint64(c.photo))
	}
}

func readCharges(r *wire.Reader) (charges []savedCharge) {
	for range r.Len() {
		charges = append(charges, savedCharge{time.Duration(readNumber(r)) * time.Millisecond, readNumber(r), readNumber(r)})
	}
	return charges
}

func readNumber(r *wire.Reader) int64 { return int64(r.UintUpTo(math.MaxInt64 >> 20)) }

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
