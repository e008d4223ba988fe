package votestore

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"crest/internal/base/ports"
	"crest/internal/hub/peers"
	"crest/internal/link"
	"crest/internal/model/config"
)

func TestStoredVotesReachTheOtherHubs(t *testing.T) {
	t.Parallel()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	hubs, all := []*config.Hub{{ID: "h0"}, {ID: "h1"}}, []config.Peer{}
	for _, h := range hubs {
		h.Dir, h.Peer = t.TempDir(), must(ports.Free(1))[0]
		h.Key = filepath.Join(h.Dir, "key")
		all = append(all, config.Peer{ID: h.ID, Address: h.Peer, PublicKey: must(link.NewKey(h.Key))})
	}
	start := func(h *config.Hub) *Store {
		h.Hubs = all
		network := must(peers.Listen(h))
		t.Cleanup(func() { network.Close() })
		s := New(h.Dir, network)
		running.Go(func() { _ = s.Run(ctx) })
		return s
	}
	leader, long := start(hubs[0]), bytes.Repeat([]byte("votes"), 2*votesPieceSize/5+9)
	leader.KeepVotes(6, []byte("complete since"))
	leader.KeepVotes(6, nil)
	leader.KeepVotes(7, long)
	follower := start(hubs[1])
	for _, s := range []*Store{leader, follower} {
		for !bytes.Equal(s.KeptVotes(7), long) {
			if time.Sleep(20 * time.Millisecond); ctx.Err() != nil {
				t.Fatal("the record does not arrive")
			}
		}
		if s.KeptVotes(6) != nil {
			t.Error("a record that was removed is still there")
		}
	}
	for _, hasLostItsRecord := range []bool{false, true} {
		if long = append(long, "and a straggler's"...); hasLostItsRecord {
			must(0, os.Remove(follower.path(7)))
		}
		for leader.KeepVotes(7, long); !bytes.Equal(follower.KeptVotes(7), long); {
			if time.Sleep(20 * time.Millisecond); ctx.Err() != nil {
				t.Fatal("the revision's record does not arrive")
			}
		}
	}
}

func TestTheOldestStoredVotesMakeRoom(t *testing.T) {
	s, sizes := New(t.TempDir(), nil), map[int64]int64{}
	for epoch := range int64(3) {
		if err := s.save(votesPiece{Epoch: epoch, Data: []byte("votes")}, sizes); err != nil {
			t.Fatal(err)
		}
		sizes[epoch] = mostVoteBytes / 2
	}
	if left := s.sizes(); len(left) != 2 || left[0] != 0 {
		t.Errorf("the records are %v", left)
	}
}

func TestOnlyAnEpochsNewestVotesWait(t *testing.T) {
	q := newVotesQueue()
	for _, record := range []votesPiece{{Epoch: 6, Data: []byte("a")}, {Epoch: 7, Data: []byte("b")}, {Epoch: 6, Data: []byte("c")}} {
		q.offer(record)
	}
	var taken []byte
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	q.each(ctx, func(record votesPiece) {
		if taken = append(taken, record.Data...); len(taken) == 1 {
			q.offer(votesPiece{Epoch: 6, Data: []byte("d")})
		} else if len(q.epochs) == 0 {
			cancel()
		}
	})
	if string(taken) != "cbd" {
		t.Errorf("the records taken are %q", taken)
	}
}

func TestARevisionOfARegionsVotesSendsLittle(t *testing.T) {
	last := make([]byte, 1300<<10)
	must(rand.NewChaCha8([32]byte{}).Read(last))
	record := slices.Insert(slices.Clone(last), 500<<10, bytes.Repeat([]byte("a straggler's"), 50)...)
	changes := must(changesFrom(last, record))
	if got, err := withChanges(last, changes); err != nil || !bytes.Equal(got, record) || len(changes) > 4<<10 {
		t.Errorf("%d bytes of changes give %d bytes (%v)", len(changes), len(got), err)
	}
	last[9]++
	if _, err := withChanges(last, changes); err == nil {
		t.Error("the changes fit another record")
	}
}
