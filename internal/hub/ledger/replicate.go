package ledger

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	fastjson "github.com/segmentio/encoding/json"

	"crest/internal/base/build"
	"crest/internal/base/wire"
	"crest/internal/hub/commit"
)

// Log puts the commands of several hubs' ledgers in one order.
type Log interface {
	// Append returns once the entry is committed, and Apply has taken it at this
	// hub. With forward, a hub that does not lead passes it to the one that does.
	Append(entry []byte, forward bool) error
}

// proposal is a command that this hub has proposed, and its outcome once it is applied.
type proposal struct {
	command command
	outcome atomic.Pointer[outcome]
}

type outcome struct {
	effect effect
	err    error
}

// Replicate sends every later command through log.
func (l *Ledger) Replicate(log Log) { l.log = log }

// submit carries out a command, at every hub.
func (l *Ledger) submit(c command) (e effect, err error) {
	c.Decided, c.Warrant, c.In, c.Dialect = c.isDecision(), l.warrant, l.view().operations.held, build.Dialect()
	if l.log != nil {
		return l.replicate(c)
	}
	// A lone hub's disk takes one command at a time, whatever its size.
	if full := l.queue.Do(c.class(), commit.Window, func() error {
		defer l.lockFor(c)()
		e, err = l.apply(c, 0)
		return nil
	}); full != nil {
		return e, fmt.Errorf("%w: %w", ErrUnavailable, full)
	}
	return e, err
}

func (l *Ledger) replicate(c command) (effect, error) {
	c.Ticket = rand.Text()
	c.Nonce = xxhash.Sum64String(c.Ticket)
	entry, err := c.entry()
	if err != nil {
		return effect{}, err
	}
	if c.Step != nil {
		l.packAhead(c.Step)
	}
	proposed := &proposal{command: c}
	l.tickets.Store(c.Ticket, proposed)
	defer l.tickets.Delete(c.Ticket)
	// Steps, drafts, marks and incarnations come from the leader alone, so a deposed one has none accepted.
	forward := c.deltas() == nil && c.Marks == nil && c.Reincarnate == nil
	err = l.queue.Do(c.class(), len(entry), func() error { return l.log.Append(entry, forward) })
	if o := proposed.outcome.Load(); o != nil {
		return o.effect, o.err
	}
	if err == nil {
		return effect{}, fmt.Errorf("%w: this hub was still catching up; try again", ErrUnavailable)
	}
	return effect{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
}

// deltas returns nil unless the command is a step or a draft.
func (c command) deltas() *[parts][]byte {
	switch {
	case c.Step != nil:
		return &c.Step.Deltas
	case c.Draft != nil:
		return &c.Draft.Deltas
	}
	return nil
}

// entry returns a zstd frame of the command's JSON. Any deltas follow that after a newline, each with its length.
func (c command) entry() ([]byte, error) {
	text, err := json.Marshal(c)
	w := wire.Writer(text)
	if deltas := c.deltas(); deltas != nil {
		w.Byte('\n')
		writeParts(&w, *deltas)
	}
	return compressor.EncodeAll(w, nil), err
}

func commandIn(entry []byte) (c command, _ error) {
	data, err := decompressor.DecodeAll(entry, nil)
	text, deltas, _ := bytes.Cut(data, []byte{'\n'})
	if err := cmp.Or(err, fastjson.Unmarshal(text, &c)); err != nil || c.deltas() == nil {
		return c, err
	}
	r := wire.NewReader(deltas)
	*c.deltas() = readParts(r)
	return c, r.End()
}

// Apply takes a committed entry of the log, and skips one that it has taken
// before. A refused command is no error, since every hub refuses it alike. After
// an error this ledger has fallen out of step, and must be opened again.
func (l *Ledger) Apply(index uint64, entry []byte) error {
	if index <= l.Applied() {
		return nil
	}
	c, err := commandIn(entry)
	if err != nil {
		return fmt.Errorf("entry %d of the hubs' log is damaged: %w; empty this hub's folder and start it again", index, err)
	}
	defer l.lockFor(c)()
	ticket, _ := l.tickets.Load(c.Ticket)
	own, isOwn := ticket.(*proposal)
	if isOwn && c.Step != nil {
		c.Step.content = own.command.Step.content
	}
	e, err := l.apply(c, index)
	if isOwn {
		own.outcome.Store(&outcome{e, err})
	}
	if errors.Is(err, errUnknownCommand) || errors.Is(err, ErrUnreadableStep) {
		return err
	}
	return l.Err()
}

// Applied returns the index up to which Apply skips entries.
func (l *Ledger) Applied() uint64 { return l.view().applied }
