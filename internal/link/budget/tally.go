package budget

import "crest/internal/base/wire"

const (
	// maxTally is well above the size of a day's charges, and too small for their sum to overflow.
	maxTally = 512
	// For so many bytes that arrived, one is taken to have been lost on the way.
	lostShare = 8
)

// Tally returns the day's charges, for the other end of the link.
func (a *Account) Tally() []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	var w wire.Writer
	writeCharges(&w, a.day.saved())
	return w
}

// Spent returns a count of all bytes that have been charged since the book was opened.
func (a *Account) Spent() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.spent
}

// Heed takes a Tally of what the other end had received when Spent gave spentThen.
// If that is more than the account knows of, its record was lost, and it is charged again.
func (a *Account) Heed(tally []byte, spentThen int64) error {
	if len(tally) > maxTally {
		return wire.ErrMalformed
	}
	r := wire.NewReader(tally)
	charges := readCharges(r)
	if err := r.End(); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	received := meter{window: a.day.window}
	received.restore(charges, 0)
	received.count(a.spent-spentThen, 0)
	forgotten := received.used() - a.day.used()
	if forgotten > 0 {
		a.day.cover(received)
		a.day.count(forgotten/lostShare, 0)
	}
	return nil
}
