// Package votestore keeps the votes of partial rankings on every hub's disk, for their revisions.
package votestore

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/durable"
	"crest/internal/base/sleep"
	"crest/internal/hub/peers"
)

const (
	// Dir has a file for each epoch of a Store, in a hub's folder. The oldest go first.
	Dir                            = "votes"
	mostVoteBytes, mostVotesEpochs = 256 << 20, 20_000
	// A record crosses to another hub in pieces, on a fifth of the slowest link between hubs.
	votesPieceSize = 8 << 10
	votesPieceGap  = 500 * time.Millisecond
	// queuedVotes is how many records may wait for the disk, or for one hub. Any more are dropped.
	queuedVotes = 256
)

var sendVotes = peers.Method[votesPiece, struct{}]("/votes")

// votesPiece is the part of an epoch's record that begins at Offset.
type votesPiece struct {
	Epoch  int64
	Offset int
	Data   []byte
	Last   bool
	// Changes means that the pieces are of the changes from the epoch's last record.
	Changes bool

	// replaces is the record that the other hub is likely to have.
	replaces []byte
}

// Store is a rounds.VoteStore on every hub's disk. It is apart from the ledger, so no ranking waits for it.
type Store struct {
	dir string
	// unsaved and unsent, by hub, hold whole records.
	unsaved *votesQueue
	unsent  sync.Map
	network *peers.Network
	// room is the most that the records may take, and bytes what they do.
	room, bytes atomic.Int64

	mu       sync.Mutex
	arriving votesPiece
}

// New takes a nil network at a lone hub.
func New(hubDir string, network *peers.Network) *Store {
	s := &Store{dir: filepath.Join(hubDir, Dir), unsaved: newVotesQueue(), network: network}
	if s.room.Store(mostVoteBytes); network != nil {
		for _, other := range network.Others() {
			s.queueFor(other)
		}
		sendVotes.Serve(network, s.receive)
	}
	return s
}

func (s *Store) path(epoch int64) string {
	return filepath.Join(s.dir, strconv.FormatInt(epoch, 10))
}

// KeptVotes implements rounds.VoteStore.
func (s *Store) KeptVotes(epoch int64) []byte {
	record, _ := os.ReadFile(s.path(epoch)) // the rounds check what they get
	return record
}

// KeepVotes implements rounds.VoteStore.
func (s *Store) KeepVotes(epoch int64, record []byte) {
	whole := votesPiece{Epoch: epoch, Data: record}
	if s.network != nil && record != nil {
		whole.replaces = s.KeptVotes(epoch)
	}
	s.unsaved.offer(whole)
	for _, queue := range s.unsent.Range {
		queue.(*votesQueue).offer(whole)
	}
}

// votesQueue holds whole records. One takes the place of its epoch's last, if that still waits: a large fleet's takes minutes to send.
type votesQueue struct {
	epochs chan int64

	mu     sync.Mutex
	newest map[int64]votesPiece
}

func newVotesQueue() *votesQueue {
	return &votesQueue{epochs: make(chan int64, queuedVotes), newest: map[int64]votesPiece{}}
}

func (q *votesQueue) offer(record votesPiece) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch earlier, waits := q.newest[record.Epoch]; {
	case waits:
		record.replaces = earlier.replaces
	case len(q.newest) == queuedVotes:
		return
	default:
		q.epochs <- record.Epoch
	}
	q.newest[record.Epoch] = record
}

func (q *votesQueue) each(ctx context.Context, take func(votesPiece)) {
	for {
		select {
		case <-ctx.Done():
			return
		case epoch := <-q.epochs:
			q.mu.Lock()
			record := q.newest[epoch]
			delete(q.newest, epoch)
			q.mu.Unlock()
			take(record)
		}
	}
}

func (s *Store) receive(piece votesPiece) (struct{}, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if piece.Offset == 0 {
		s.arriving = votesPiece{Epoch: piece.Epoch}
	}
	if piece.Epoch != s.arriving.Epoch || piece.Offset != len(s.arriving.Data) {
		return struct{}{}, errors.New("the piece is out of turn")
	}
	s.arriving.Data = append(s.arriving.Data, piece.Data...)
	if !piece.Last {
		return struct{}{}, nil
	}
	record, err := s.arriving, error(nil)
	if s.arriving = (votesPiece{}); piece.Changes {
		record.Data, err = withChanges(s.KeptVotes(record.Epoch), record.Data)
	}
	if err == nil {
		s.unsaved.offer(record)
	}
	return struct{}{}, err
}

// Run saves and sends records until ctx ends.
func (s *Store) Run(ctx context.Context) error {
	var sending sync.WaitGroup
	defer sending.Wait()
	if s.network != nil {
		sending.Go(func() { s.network.ForEach(ctx, s.keepSending) })
	}
	sizes, failing := s.sizes(), false
	s.unsaved.each(ctx, func(record votesPiece) {
		err := s.save(record, sizes)
		if err != nil && !failing {
			slog.Warn("cannot keep the votes of a partial ranking, so its revision may lack a cloudlet that has gone", "error", err)
		}
		failing = err != nil
	})
	return nil
}

func (s *Store) keepSending(ctx context.Context, hub string) {
	queue := s.queueFor(hub)
	defer s.unsent.Delete(hub)
	var last votesPiece
	queue.each(ctx, func(record votesPiece) {
		isSent := false
		if record.Epoch == last.Epoch { // The disk may have lagged behind.
			record.replaces = last.Data
		}
		if min(len(record.replaces), len(record.Data)) > 0 {
			changes, err := changesFrom(record.replaces, record.Data)
			isSent = err == nil && s.send(ctx, hub, votesPiece{Epoch: record.Epoch, Data: changes, Changes: true}) == nil
		}
		// It tries again until the hub has the record, unless so many wait that newer ones would be dropped.
		for !isSent && s.send(ctx, hub, record) != nil && len(queue.epochs) <= queuedVotes/2 && sleep.For(ctx, votesPieceGap) {
		}
		last = record
	})
}

func (s *Store) queueFor(hub string) *votesQueue {
	queue, _ := s.unsent.LoadOrStore(hub, newVotesQueue())
	return queue.(*votesQueue)
}

func (s *Store) send(ctx context.Context, hub string, record votesPiece) error {
	for offset := 0; ; offset += votesPieceSize {
		end := min(offset+votesPieceSize, len(record.Data))
		piece := votesPiece{Epoch: record.Epoch, Offset: offset, Data: record.Data[offset:end], Last: end == len(record.Data), Changes: record.Changes}
		s.network.Spare.Wait(ctx, len(piece.Data))
		if _, err := sendVotes.Call(ctx, s.network, hub, piece); err != nil {
			return err
		}
		if sleep.For(ctx, votesPieceGap*time.Duration(len(piece.Data))/votesPieceSize); piece.Last {
			return nil
		}
	}
}

// sizes returns those of the records on disk, by epoch.
func (s *Store) sizes() map[int64]int64 {
	sizes := map[int64]int64{}
	files, _ := os.ReadDir(s.dir) // a folder that is absent has none
	for _, file := range files {
		epoch, errName := strconv.ParseInt(file.Name(), 10, 64)
		if info, err := file.Info(); err == nil && errName == nil {
			sizes[epoch] = info.Size()
		}
	}
	return sizes
}

// save writes a record or removes an empty one, and keeps sizes current and within bounds.
func (s *Store) save(record votesPiece, sizes map[int64]int64) (err error) {
	if sizes[record.Epoch] = int64(len(record.Data)); len(record.Data) == 0 {
		err = s.remove(record.Epoch, sizes)
	} else {
		err = errors.Join(os.MkdirAll(s.dir, 0o700), durable.WriteFile(s.path(record.Epoch), record.Data))
	}
	var total int64
	for _, size := range sizes {
		total += size
	}
	for _, epoch := range slices.Sorted(maps.Keys(sizes)) {
		if total <= s.room.Load() && len(sizes) <= mostVotesEpochs {
			break
		}
		total -= sizes[epoch]
		err = errors.Join(err, s.remove(epoch, sizes))
	}
	s.bytes.Store(total)
	return err
}

// Fit has the records brought within so many bytes.
func (s *Store) Fit(room int64) {
	if room = min(room, mostVoteBytes); s.room.Swap(room) != room {
		s.unsaved.offer(votesPiece{})
	}
}

func (s *Store) remove(epoch int64, sizes map[int64]int64) error {
	delete(sizes, epoch)
	if err := os.Remove(s.path(epoch)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Bytes returns how much the records take.
func (s *Store) Bytes() int64 { return s.bytes.Load() }
