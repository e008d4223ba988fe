package budget

import (
	"slices"
	"time"
)

// slots is how finely a window is divided.
const slots = 64

// charge is spending that stops counting at one moment.
// Its photo bytes include those of class Dispatch.
type charge struct {
	expires      time.Time
	total, photo int64
}

// meter counts what was sent in a sliding window.
type meter struct {
	limit        int64
	window       time.Duration
	charges      []charge // by rising expiry
	total, photo int64    // the sums of charges
}

// count charges bytes for a whole window from now.
func (m *meter) count(total, photo int64) {
	m.expire()
	m.add(charge{time.Now().Add(m.window), total, photo}, m.window/slots)
}

// add joins c to the last charge if that lasts as long, and else opens a slot of the given length.
func (m *meter) add(c charge, slot time.Duration) {
	m.total += c.total
	m.photo += c.photo
	if n := len(m.charges); n > 0 && !m.charges[n-1].expires.Before(c.expires) {
		m.charges[n-1].total += c.total
		m.charges[n-1].photo += c.photo
		return
	}
	c.expires = c.expires.Add(slot)
	m.charges = append(m.charges, c)
}

// cover raises the meter so that, at each moment to come, it holds the more of what it and other would.
func (m *meter) cover(other meter) {
	both := slices.Concat(m.charges, other.charges)
	slices.SortFunc(both, func(a, b charge) int { return b.expires.Compare(a.expires) })
	var covering []charge
	var total, photo int64
	for _, c := range both {
		mine, theirs := m.lasting(c.expires), other.lasting(c.expires)
		more := charge{c.expires, max(mine.total, theirs.total) - total, max(mine.photo, theirs.photo) - photo}
		if more.total > 0 || more.photo > 0 {
			covering, total, photo = append(covering, more), total+more.total, photo+more.photo
		}
	}
	slices.Reverse(covering)
	m.charges, m.total, m.photo = covering, total, photo
}

// lasting sums the charges that last until a moment, or longer.
func (m *meter) lasting(until time.Time) (sum charge) {
	for _, c := range m.charges {
		if !c.expires.Before(until) {
			sum.total, sum.photo = sum.total+c.total, sum.photo+c.photo
		}
	}
	return sum
}

// left returns how much of the limit is unspent.
func (m *meter) left() int64 { return m.limit - m.used() }

func (m *meter) used() int64 {
	m.expire()
	return m.total
}

func (m *meter) expire() {
	for ; len(m.charges) > 0 && time.Until(m.charges[0].expires) <= 0; m.charges = m.charges[1:] {
		m.total -= m.charges[0].total
		m.photo -= m.charges[0].photo
	}
}

// untilMore returns how long it is until left next rises.
func (m *meter) untilMore() time.Duration {
	if len(m.charges) == 0 {
		return m.window
	}
	return max(time.Until(m.charges[0].expires), time.Millisecond)
}

// takeBack removes the newest bytes, of which there must be so many.
func (m *meter) takeBack(bytes int64) {
	m.total -= bytes
	for i := len(m.charges) - 1; bytes > 0; i-- {
		taken := min(m.charges[i].total, bytes)
		m.charges[i].total, bytes = m.charges[i].total-taken, bytes-taken
	}
}
