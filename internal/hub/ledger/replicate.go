package ledger

import (
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// Log puts the commands of several hubs' ledgers in one order.
type Log interface {
	// Append returns once the entry is committed, and Apply has taken it at this
	// hub. With forward, a hub that does not lead passes it to the one that does.
	Append(entry []byte, forward bool) error
}

type outcome struct {
	effect effect
	err    error
}

// Replicate sends every later command through log.
func (l *Ledger) Replicate(log Log) { l.log = log }

// submit carries out a command, at every hub.
func (l *Ledger) submit(c command) (effect, error) {
	if c.Decided, c.Warrant = c.isDecision(), l.warrant; l.log == nil {
		l.applying.Lock()
		defer l.applying.Unlock()
		return l.apply(c, 0)
	}
	c.Ticket = rand.Text()
	c.Nonce = xxhash.Sum64String(c.Ticket)
	entry, err := pack(c)
	if err != nil {
		return effect{}, err
	}
	var result atomic.Pointer[outcome]
	l.tickets.Store(c.Ticket, &result)
	defer l.tickets.Delete(c.Ticket)
	// Steps, marks and incarnations come from the leader alone, so a deposed one has none accepted.
	err = l.log.Append(entry, c.Publish == nil && c.Marks == nil && c.Reincarnate == nil)
	if o := result.Load(); o != nil {
		return o.effect, o.err
	}
	if err == nil {
		return effect{}, fmt.Errorf("%w: this hub was still catching up; try again", ErrUnavailable)
	}
	return effect{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
}

// Apply takes a committed entry of the log, and skips one that it has taken
// before. A refused command is no error, since every hub refuses it alike. After
// an error this ledger has fallen out of step, and must be opened again.
func (l *Ledger) Apply(index uint64, entry []byte) error {
	l.applying.Lock()
	defer l.applying.Unlock()
	if index <= l.mem.applied {
		return nil
	}
	var c command
	if err := unpack(entry, &c); err != nil {
		return fmt.Errorf("entry %d of the hubs' log is damaged: %w; empty this hub's folder and start it again", index, err)
	}
	e, err := l.apply(c, index)
	if result, ok := l.tickets.Load(c.Ticket); ok {
		result.(*atomic.Pointer[outcome]).Store(&outcome{e, err})
	}
	if errors.Is(err, errUnknownCommand) {
		return err
	}
	return l.Err()
}

// Applied returns the index up to which Apply skips entries.
func (l *Ledger) Applied() uint64 { return l.view().applied }
