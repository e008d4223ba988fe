package consensus

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"

	"crest/internal/base/boltfile"
	"crest/internal/base/durable"
	"crest/internal/base/stopwatch"
	"crest/internal/hub/witness"
)

const (
	// RaftDir holds the log and the snapshot, in the state folder.
	RaftDir = "raft"
	// format covers the log's entries, and what a snapshot holds before the ledger's
	// copy. Format 1, which may go unnamed, is read as it is.
	format    = "2"
	formatKey = "CrestFormat"
	// termKey is where Raft keeps its current term, and voteKey that of its last vote.
	termKey = "CurrentTerm"
	voteKey = "LastVoteTerm"
)

// ErrContradicted ends the Run of a hub whose Raft remembers a log that is gone. A new Node goes on.
var ErrContradicted = errors.New("this hub has dropped a log that the leader's snapshot contradicts, and lost nothing that was committed; start it again")

// store is Raft's disk, with each promise copied to the witness before Raft
// can act on it. A failed write or a damaged entry stops the hub.
type store struct {
	*raftboltdb.BoltStore
	dir       string
	snapshots snapshotFiles
	witness   *witness.Witness
	fail      func(error) error
	writing   stopwatch.Watch
	// mayVote, if set, is the gate's. A hub whose old log names no other voter would elect itself without passing that.
	mayVote func() bool
	// onSlowWrite, if set, is the gate's too.
	onSlowWrite func()
	// base is the end of the last snapshot that was loaded, which the log may lack.
	base atomic.Pointer[witness.Position]
	// newest is the last entry that was stored, or nil. An idle Raft reads that many times a second, and a ranking's is large.
	newest atomic.Pointer[raft.Log]
	news   news
}

// open opens the log and the snapshots under s.dir, the hub's state folder.
func (s *store) open(logger hclog.Logger) error {
	dir := filepath.Join(s.dir, RaftDir)
	path := filepath.Join(dir, "log.db")
	// Raft's store neither checks the file's length nor syncs its name.
	checked, err := boltfile.CreateChecked(path)
	if err == nil {
		err = checked.Close()
	}
	if err == nil {
		err = boltfile.Guard(func() (err error) {
			s.BoltStore, err = raftboltdb.NewBoltStore(path)
			return err
		})
	}
	if err != nil {
		return s.unreadable(err)
	}
	if err := boltfile.Guard(func() error {
		if err := s.prepare(dir, logger); err != nil {
			return err
		}
		return s.forget(path)
	}); err != nil {
		return errors.Join(fmt.Errorf("opening the hubs' log in %s: %w", dir, err), s.Close())
	}
	return nil
}

func (s *store) prepare(dir string, logger hclog.Logger) (err error) {
	if found, _ := s.Get([]byte(formatKey)); found != nil && string(found) != "1" && string(found) != format {
		return fmt.Errorf("it has format %q, and this crest reads %q; upgrade crest", found, format)
	}
	s.snapshots.wanted = make(chan struct{}, 1)
	if s.snapshots.SnapshotStore, err = raft.NewFileSnapshotStoreWithLogger(dir, 1, logger); err != nil {
		return err
	}
	// Raft never removes the part of a snapshot that a crash has left.
	parts, err := fs.Glob(os.DirFS(dir), "snapshots/*.tmp")
	for _, part := range parts {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, part)))
	}
	if err := errors.Join(err, durable.Sync(dir), s.Set([]byte(formatKey), []byte(format))); err != nil {
		return err
	}
	if err := s.dropReplaced(); !errors.Is(err, ErrContradicted) {
		return err
	}
	return nil
}

var errUnreadable = errors.New("reading the hubs' log")

func (s *store) unreadable(err error) error {
	return fmt.Errorf("%w in %s: %w; if it is damaged, and another hub leads, move %s away and start this hub again. If this is the only hub, run `crest hubs recover`",
		errUnreadable, filepath.Join(s.dir, RaftDir), err, s.dir)
}

// checksum is stored as an entry's Extensions, since neither Raft nor bbolt keeps one.
func checksum(entry *raft.Log) []byte {
	head := fmt.Appendf(nil, "%d %d %d ", entry.Index, entry.Term, entry.Type)
	return binary.BigEndian.AppendUint32(nil, crc32.Update(crc32.ChecksumIEEE(head), crc32.IEEETable, entry.Data))
}

// GetLog takes on trust an entry without a checksum, as earlier releases wrote them.
func (s *store) GetLog(index uint64, entry *raft.Log) error {
	if newest := s.newest.Load(); newest != nil && newest.Index == index {
		*entry = *newest
		return nil
	}
	err := boltfile.Guard(func() error { return s.BoltStore.GetLog(index, entry) })
	if err == nil && len(entry.Extensions) > 0 && !bytes.Equal(entry.Extensions, checksum(entry)) {
		err = fmt.Errorf("entry %d fails its checksum", index)
	}
	if err == nil || errors.Is(err, raft.ErrLogNotFound) {
		return err
	}
	return s.fail(s.unreadable(err))
}

func (s *store) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

func (s *store) StoreLogs(entries []*raft.Log) error {
	s.writing.Start()
	defer s.writing.Stop()
	if s.onSlowWrite != nil {
		defer time.AfterFunc(slowWrite, s.onSlowWrite).Stop()
	}
	summed := make([]*raft.Log, len(entries))
	for i, entry := range entries {
		summed[i] = new(*entry)
		summed[i].Extensions = checksum(entry)
	}
	if err := s.BoltStore.StoreLogs(summed); err != nil {
		return s.fail(err)
	}
	last := summed[len(summed)-1]
	s.newest.Store(last)
	defer s.news.note(last.Index)
	return s.fail(s.witness.Raise(witness.Record{Last: witness.Position{Term: last.Term, Index: last.Index}}))
}

func (s *store) DeleteRange(from, through uint64) error {
	s.newest.Store(nil)
	return s.BoltStore.DeleteRange(from, through)
}

func (s *store) SetUint64(key []byte, value uint64) error {
	if string(key) == voteKey && s.mayVote != nil && !s.mayVote() {
		return errCatchingUp
	}
	if err := s.BoltStore.SetUint64(key, value); err != nil || string(key) != termKey {
		return s.fail(err)
	}
	return s.fail(s.witness.Raise(witness.Record{Term: value}))
}

// dropReplaced drops the entries that do not lead up to the snapshot. Raft keeps
// them when a leader sends it one, although some may never have been committed,
// and would pass them on as committed if it led.
//
// If the log has another entry in the snapshot's place, all of it goes. Raft still
// remembers its end, and so the result is ErrContradicted.
func (s *store) dropReplaced() error {
	snapshot, err := s.snapshotEnd()
	if err != nil || snapshot.Index == 0 {
		return err
	}
	s.base.Store(&snapshot)
	var entry raft.Log
	switch err := s.GetLog(snapshot.Index, &entry); {
	case errors.Is(err, raft.ErrLogNotFound):
		return s.DeleteRange(0, snapshot.Index)
	case err != nil || entry.Term == snapshot.Term:
		return err
	}
	return cmp.Or(s.DeleteRange(0, math.MaxUint64), ErrContradicted)
}

// snapshotEnd returns the last entry that the snapshot covers, or zero if there is none.
func (s *store) snapshotEnd() (witness.Position, error) {
	snapshots, err := s.snapshots.List()
	if len(snapshots) == 0 {
		return witness.Position{}, err
	}
	return witness.Position{Term: snapshots[0].Term, Index: snapshots[0].Index}, err
}

// last returns the furthest entry on the disk, in the log or in a snapshot.
func (s *store) last() (last witness.Position, _ error) {
	index, err := s.LastIndex()
	if err != nil {
		return last, err
	}
	var entry raft.Log
	if index > 0 {
		if err := s.GetLog(index, &entry); err != nil {
			return last, err
		}
	}
	if last, err = s.snapshotEnd(); last.Index > entry.Index {
		return last, err
	}
	return witness.Position{Term: entry.Term, Index: entry.Index}, err
}
