// Package ledger is the hub's durable record: steps, rankings, announcements,
// the rules with their rulings, and how far each cloudlet's log has reached.
//
// It is a deterministic state machine. Every change is a command: plain data,
// with its own time in it, that survives a round trip through JSON. All
// commands pass through apply, which has three stages:
//
//  1. decide refuses the command, or turns it into a fact;
//  2. the fact and its bulky parts reach the disk in one transaction;
//  3. the fact is absorbed into memory, where readers find it.
//
// So nothing is visible before it is durable, and ledgers that apply the same
// commands in the same order hold the same record. Open absorbs the stored
// facts again. With several hubs, a command goes through a replicated Log, and
// each hub applies it from there. A command that panics at any stage is refused (takeback.go).
//
// Commands wait for their turn in a commit.Queue. A step travels, and is stored, as deltas from earlier steps (parts.go).
//
// Each hub seals its past into volumes, which never change. Only the rest, and the
// list of the volumes, is read at a start or sent to a hub that is catching up. A read of
// a volume that the hub lacks gives ranking.ErrUnreadable, and has it fetched first.
//
// A Ledger is safe for concurrent use. It shares what it is given and what it
// returns, so callers must modify neither.
package ledger

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/boltfile"
	"crest/internal/base/stopwatch"
	"crest/internal/hub/access"
	"crest/internal/hub/commit"
	"crest/internal/model/rules"
)

var (
	// ErrNotFound means that no such ranking has been published.
	ErrNotFound = errors.New("no such ranking")
	// ErrStale means that the ledger has moved on since a step was computed.
	ErrStale = errors.New("the step is stale")
	// ErrUnavailable means that a majority of the hubs did not confirm a command.
	// It may still take effect.
	ErrUnavailable = errors.New("a majority of the hubs cannot be reached")
)

// Refusal is the error for a command that is wrong in itself, as opposed to
// one that could not be stored.
type Refusal struct{ Reason string }

func (r *Refusal) Error() string { return r.Reason }

func refuse(format string, args ...any) error { return &Refusal{fmt.Sprintf(format, args...)} }

// Ledger is an open ledger.
type Ledger struct {
	*common
	// warrant is set in what As returns.
	warrant access.Warrant
}

// As returns the same ledger for the holder of a token. It refuses their commands with ErrTokenRevoked
// if the token's revocation comes before them in the log, whatever this hub knew when they were made.
func (l *Ledger) As(w access.Warrant) *Ledger { return &Ledger{l.common, w} }

// common is what all users of a ledger share.
type common struct {
	// toldOfRestore gives, by author, the time of the last restore for which checkRenumbered has refused them.
	toldOfRestore sync.Map

	disk *disk
	// witness and log are set before the first command. A lone hub has no log.
	witness func(Reach) error
	log     Log
	// tickets holds each proposal of this hub that is under way.
	tickets sync.Map
	queue   commit.Queue

	caches
	sortsAhead atomic.Pointer[Membership]

	// sealing is held, before applying, by whoever writes a volume or changes their list.
	sealing sync.Mutex
	// applying admits one command at a time. Its holder may read mem without
	// mu, so readers do not wait for the disk.
	applying sync.Mutex
	writing  stopwatch.Watch

	mu       sync.RWMutex
	mem      memory
	changed  chan struct{}
	writeErr error
	failed   chan struct{}
}

// Open opens the ledger in dir, or starts one there with the given rules. An
// existing ledger keeps its own rules.
func Open(dir string, first *rules.Rules) (*Ledger, error) {
	d, err := createDisk(dir, first)
	if err != nil {
		return nil, err
	}
	l, err := load(d)
	if err != nil {
		return nil, err
	}
	if was := l.FirstRules().Settings; !sameFrame(was, first.Settings) {
		return nil, errors.Join(fmt.Errorf(
			"the ledger in %s was started with epoch %v, window %d and k %d, and these cannot change; restore them in the hub's rules, or start a new cluster",
			dir, was.Epoch(), was.Window, was.K), l.Close())
	}
	return l, nil
}

// OpenReadOnly opens the ledger of a stopped hub.
func OpenReadOnly(dir string) (*Ledger, error) {
	d, err := openDisk(dir, func(path string) (boltfile.DB, error) { return boltfile.Open(path, true) })
	if err != nil {
		return nil, err
	}
	return load(d)
}

func load(d *disk) (*Ledger, error) {
	l := &Ledger{common: &common{disk: d, caches: newCaches(), changed: make(chan struct{}), failed: make(chan struct{}), witness: func(Reach) error { return nil }}}
	if err := d.restore(&l.mem); err != nil {
		return nil, errors.Join(err, d.db.Close())
	}
	return l, nil
}

// Close closes the ledger.
func (l *Ledger) Close() error { return l.disk.close() }

// Changed returns a channel that is closed at the next change of any kind. To
// miss none, take it before reading.
func (l *Ledger) Changed() <-chan struct{} {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.changed
}

// Failed returns a channel that is closed once Err is not nil.
func (l *Ledger) Failed() <-chan struct{} { return l.failed }

// Err returns why a write failed, or nil. After that the ledger takes no command
// until it is opened again.
func (l *Ledger) Err() error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.writeErr
}

// WriteExceeds reports whether a change has been waiting for the disk, or the witness's, for longer than limit.
func (l *Ledger) WriteExceeds(limit time.Duration) bool { return l.writing.Exceeds(limit) }
