package consensus

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/base/stopwatch"
	"crest/internal/hub/ledger"
	"crest/internal/hub/witness"
	"crest/internal/model/config"
)

// An entry of the log is one of these bytes, and then a body.
const (
	// ledgerEntry holds a command of the ledger.
	ledgerEntry byte = iota + 1
	// budgetEntry holds the leader's record of the link budgets, and replaces all before.
	budgetEntry
	// noopEntry is empty. A new leader commits one, to know that it has applied all before.
	// It also stands for that leader's first lease on every link's budget.
	noopEntry
	// budgetChangeEntry holds a record of some of the link budgets.
	budgetChangeEntry
	// pieceEntry holds a part of a large command of the ledger.
	pieceEntry
	// rosterEntry holds a config.Roster, as JSON.
	rosterEntry
)

// progress is the state beside the ledger. A snapshot is a progress, as a gob,
// and then a copy of the ledger.
type progress struct {
	Applied uint64
	// Budget is the last whole record of the link budgets. BudgetChanges are
	// those since, with an empty one for each no-op.
	Budget        []byte
	BudgetChanges [][]byte
	Uploads       []upload
	// Roster is that of the last rosterEntry, or zero.
	Roster config.Roster
}

// machine is what Raft applies the log to.
type machine struct {
	ledger *ledger.Ledger
	// broken ends with the first failure of the disk. Nothing is applied after it.
	broken context.Context
	halt   context.CancelCauseFunc
	// restored is called once a snapshot has been loaded.
	restored func() error
	// roster is told of each one that is committed.
	roster func(config.Roster) error
	// copied is told the size of each snapshot that is taken.
	copied   func(bytes int64) error
	applying stopwatch.Watch
	// keepsLogTo has, for each follower that is catching up, the time.Time at which the next snapshot may be taken.
	keepsLogTo sync.Map
	// committed is the last entry that this process has applied.
	committed atomic.Pointer[witness.Commit]

	mu sync.Mutex
	progress
	// budgetsAt is when this process learned of Budget, and then of each of BudgetChanges.
	budgetsAt []time.Time
	moved     chan struct{} // closed when Applied next rises
}

func newMachine(hubLedger *ledger.Ledger) *machine {
	m := &machine{ledger: hubLedger, budgetsAt: []time.Time{time.Now()}, moved: make(chan struct{})}
	m.restored, m.copied, m.roster = func() error { return nil }, func(int64) error { return nil }, func(config.Roster) error { return nil }
	m.committed.Store(&witness.Commit{})
	m.broken, m.halt = context.WithCancelCause(context.Background())
	return m
}

// fail stops the hub if err is not nil, and returns it.
func (m *machine) fail(err error) error {
	if err != nil {
		m.halt(err)
	}
	return err
}

func (m *machine) watch(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-m.broken.Done():
		return context.Cause(m.broken)
	}
}

func (m *machine) Apply(entry *raft.Log) any {
	if m.broken.Err() != nil {
		return nil
	}
	m.applying.Start()
	defer m.applying.Stop()
	next, _ := m.now()
	next.Applied = entry.Index
	known := 1 + len(next.BudgetChanges)
	var err error
	switch data := entry.Data; {
	case len(data) == 0 || data[0] < ledgerEntry || data[0] > rosterEntry:
		err = fmt.Errorf("entry %d of the hubs' log is of a kind that this crest does not know; run the same version at every hub", entry.Index)
	case data[0] == ledgerEntry:
		err = m.ledger.Apply(entry.Index, data[1:])
	case data[0] == pieceEntry:
		var command []byte
		if next.Uploads, command, err = addPiece(next.Uploads, data[1:]); command != nil {
			err = m.ledger.Apply(entry.Index, command)
		}
	case data[0] == noopEntry: // The change of leader has made every upload fail.
		next.BudgetChanges, next.Uploads = append(next.BudgetChanges, data[1:]), nil
	case data[0] == rosterEntry:
		next.Roster = config.Roster{}
		if err = json.Unmarshal(data[1:], &next.Roster); err == nil {
			err = m.roster(next.Roster)
		}
	case data[0] == budgetEntry:
		next.Budget, next.BudgetChanges, known = data[1:], nil, 0
	default:
		next.BudgetChanges = append(next.BudgetChanges, data[1:])
	}
	if m.fail(err) == nil {
		m.committed.Store(&witness.Commit{Position: witness.Position{Term: entry.Term, Index: entry.Index}, Facts: m.ledger.Facts()})
		m.advance(next, known)
	}
	return nil
}

// advance takes how many of next's records of the budgets are not new.
func (m *machine) advance(next progress, known int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.progress, m.budgetsAt = next, m.budgetsAt[:known]; len(m.budgetsAt) <= len(m.BudgetChanges); {
		m.budgetsAt = append(m.budgetsAt, time.Now())
	}
	close(m.moved)
	m.moved = make(chan struct{})
}

func (m *machine) now() (p progress, moved <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.progress, m.moved
}

// await returns once the entry at index has been applied.
func (m *machine) await(ctx context.Context, index uint64) error {
	for {
		p, moved := m.now()
		if p.Applied >= index {
			return nil
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (m *machine) Snapshot() (raft.FSMSnapshot, error) {
	for _, until := range m.keepsLogTo.Range {
		if time.Now().Before(until.(time.Time)) {
			return nil, errors.New("another hub is still catching up from the last one")
		}
	}
	p, _ := m.now()
	hubLedger, err := m.ledger.Copy()
	return snapshot{p, hubLedger, m.copied}, errors.Join(err, context.Cause(m.broken))
}

func (m *machine) Restore(file io.ReadCloser) error {
	p, r, err := readProgress(file)
	if err != nil {
		return m.fail(err)
	}
	if err := errors.Join(m.ledger.Load(r), m.roster(p.Roster)); err != nil {
		return m.fail(err)
	}
	m.advance(p, 0)
	return m.fail(m.restored())
}

type snapshot struct {
	progress progress
	ledger   *ledger.Copy
	copied   func(bytes int64) error
}

func (s snapshot) Persist(sink raft.SnapshotSink) error {
	var size byteCount
	if err := errors.Join(gob.NewEncoder(sink).Encode(s.progress), s.ledger.Write(io.MultiWriter(sink, &size))); err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return errors.Join(sink.Close(), s.copied(int64(size)))
}

type byteCount int64

func (n *byteCount) Write(p []byte) (int, error) {
	*n += byteCount(len(p))
	return len(p), nil
}

func (snapshot) Release() {}
