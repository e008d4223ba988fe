package consensus

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/base/ports"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/hub/peers"
	"crest/internal/hub/witness"
	"crest/internal/link"
	"crest/internal/model/config"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func settings(t testing.TB) (hubs []*config.Hub) {
	dir, free := t.TempDir(), must(ports.Free(3))
	var all []config.Peer
	for i := range 3 {
		id := fmt.Sprint("h", i)
		cfg := &config.Hub{ID: id, Peer: free[i], Dir: filepath.Join(dir, id), Witness: filepath.Join(dir, id+".witness"), Key: filepath.Join(dir, id+".key")}
		hubs, all = append(hubs, cfg), append(all, config.Peer{ID: id, Address: cfg.Peer, PublicKey: must(link.NewKey(cfg.Key))})
	}
	for _, cfg := range hubs {
		cfg.Hubs = all
	}
	return hubs
}

type running struct {
	*Node
	stop func()
}

func open(t testing.TB, cfg *config.Hub) *Node {
	return New(Options{
		Dir: cfg.Dir, Network: must(peers.Listen(cfg)), Ledger: lt.Open(t, cfg.Dir), Witness: must(witness.Open(cfg.Witness)),
		OnClocks: func(string, Clocks) {}, Clocks: func() Clocks { return Clocks{} },
	})
}

// run runs a node as a hub would, and then closes it.
func run(ctx context.Context, n *Node) error {
	err := errors.Join(n.Ledger.Witness(n.Witness.NoteReach), n.Run(ctx, func(ctx context.Context) error { <-ctx.Done(); return nil }))
	return errors.Join(err, n.Network.Close(), n.Ledger.Close(), n.Witness.Close())
}

func start(t testing.TB, cfg *config.Hub) running {
	n := open(t, cfg)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := run(ctx, n); err != nil {
			t.Error(err)
		}
	}()
	stop := func() { cancel(); <-done }
	t.Cleanup(stop)
	return running{n, stop}
}

func until(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// publish commits an epoch at whichever node leads, and returns that node's index.
func publish(t testing.TB, nodes []running, epoch int64) (leader int) {
	t.Helper()
	until(t, "a ranking is committed", func() bool {
		for i, n := range nodes {
			if leader = i; n.leading.Load() && n.Ledger.Commit(lt.Next(n.Ledger, epoch, "a")) == nil {
				return true
			}
		}
		return false
	})
	return leader
}

// compact has a node take a snapshot, and drop all of its log but the last entry.
func compact(n running) {
	r := n.raft.Load()
	config := r.ReloadableConfig()
	config.TrailingLogs = 1
	must(0, errors.Join(r.ReloadConfig(config), r.Snapshot().Error()))
}

func TestAnEmptyDiskCatchesUpFromASnapshot(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	nodes := []running{start(t, hubs[0]), start(t, hubs[1]), start(t, hubs[2])}
	for epoch := range int64(5) {
		publish(t, nodes, 10+epoch)
	}
	until(t, "the budgets are saved", func() bool { return nodes[publish(t, nodes, 15)].SaveBudgets([]byte("spent"), true) == nil })
	for _, n := range nodes {
		until(t, "every hub has the budgets", func() bool { log, _ := n.LoadBudgets(); return len(log.Whole.Record) > 0 })
		compact(n)
		if first := must(n.gate.Load().store.FirstIndex()); first < 5 {
			t.Errorf("the log still begins at %d", first)
		}
	}
	victim := (publish(t, nodes, 16) + 1) % 3
	for _, wipe := range []bool{true, false} {
		nodes[victim].stop()
		if wipe {
			must(0, os.RemoveAll(hubs[victim].Dir))
		}
		nodes[victim] = start(t, hubs[victim])
		n := nodes[victim]
		until(t, "the hub has caught up", func() bool { return !n.Status().CatchingUp && (wipe || !n.Status().FreshAt.IsZero()) })
		if log, _ := n.LoadBudgets(); len(n.Ledger.Epochs(0)) != 7 || string(log.Whole.Record) != "spent" {
			t.Errorf("it answers with the epochs %v and the budgets %q", n.Ledger.Epochs(0), log.Whole.Record)
		}
	}
}

func TestAFollowerForwardsDecisionsButNoSteps(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	nodes := []running{start(t, hubs[0]), start(t, hubs[1]), start(t, hubs[2])}
	follower := nodes[(publish(t, nodes, 10)+1)%3]
	until(t, "a decision is taken", func() bool {
		_, err := follower.Ledger.Revoke(ledger.Revocation{Cloudlet: "p0", By: "ops"})
		return err == nil
	})
	if len(follower.Ledger.Revocations()) != 1 {
		t.Error("the hub that took a decision does not show it")
	}
	if _, err := follower.Ledger.Revoke(ledger.Revocation{Cloudlet: "p1"}); !errors.As(err, new(*ledger.Refusal)) && !errors.Is(err, ledger.ErrUnavailable) {
		t.Errorf("a decision without an author gave %v", err)
	}
	if err := follower.Ledger.Commit(lt.Next(follower.Ledger, 11)); !errors.Is(err, ledger.ErrUnavailable) && !follower.leading.Load() {
		t.Errorf("a follower's step gave %v", err)
	}
}

func TestAnOlderDiskGivesNoSecondVote(t *testing.T) {
	g := &gate{owed: witness.Record{Term: 7}}
	g.caughtUp.Store(true)
	for term, want := range map[uint64]bool{6: true, 7: true, 8: false} {
		if got := g.refuses(raft.RPC{Command: &raft.RequestVoteRequest{Term: term}}); got != want {
			t.Errorf("having seen term 7, it refuses term %d: %t", term, got)
		}
	}
}

func TestOnlyEnrolledHubsTalk(t *testing.T) {
	hubs := settings(t)
	hubs[2].Key += ".other"
	must(link.NewKey(hubs[2].Key))
	var networks []*peers.Network
	const echo peers.Method[string, string] = "/echo"
	for _, cfg := range hubs {
		network := must(peers.Listen(cfg))
		defer network.Close()
		echo.Serve(network, func(text string) (string, error) { return text, nil })
		networks = append(networks, network)
	}
	for _, call := range []struct {
		from     int
		to, want string
	}{{0, "h1", "hello"}, {2, "h0", ""}, {0, "h2", ""}} {
		if got, err := echo.Call(t.Context(), networks[call.from], call.to, "hello"); got != call.want {
			t.Errorf("h%d called %s and got %q, %v", call.from, call.to, got, err)
		}
	}
}

func TestANewClusterWaitsUntilEveryHubIsSeeded(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	// The third hub answers the others, and dies before it has heard them.
	network := must(peers.Listen(hubs[2]))
	peerStateOf.Serve(network, func(uint64) (peerState, error) { return peerState{}, nil })
	nodes := []running{start(t, hubs[0]), start(t, hubs[1])}
	until(t, "two are seeded", func() bool { return nodes[0].Witness.Record().Seeded && nodes[1].Witness.Record().Seeded })
	time.Sleep(4 * leaderTimeout)
	must(0, network.Close())

	nodes = append(nodes, start(t, hubs[2]))
	until(t, "the third takes part", func() bool { return nodes[2].gate.Load() != nil })
	if !nodes[2].intact.Load() {
		t.Errorf("a hub that lost nothing owes %+v", nodes[2].gate.Load().owed)
	}
	publish(t, nodes, 10)
}

func TestALeaseRunsFromWhenAMajorityWasAsked(t *testing.T) {
	var l lease
	now := time.Now()
	l.followed("a", 3, now.Add(-time.Minute)) // its reply lay unread during a pause
	l.followed("b", 3, now)
	l.followed("b", 3, now.Add(-time.Hour))
	l.followed("c", 2, now)
	for _, c := range []struct {
		term      uint64
		followers int
		want      time.Time
	}{{3, 1, now}, {3, 2, now.Add(-time.Minute)}, {3, 3, time.Time{}}, {4, 1, time.Time{}}} {
		if got := l.since(c.term, c.followers); !got.Equal(c.want) {
			t.Errorf("term %d with %d followers: got %v, want %v", c.term, c.followers, got, c.want)
		}
	}
}

func TestARestartedHubGivesNoVoteWhileItsLastLeadersLeaseRuns(t *testing.T) {
	g := &gate{mutedTo: time.Now().Add(time.Hour)}
	g.caughtUp.Store(true)
	if !g.refuses(raft.RPC{Command: &raft.RequestVoteRequest{Term: 8}}) {
		t.Error("it votes")
	}
}

// BenchmarkElection times a change of leader, from the old one's stop.
func BenchmarkElection(b *testing.B) {
	hubs := settings(b)
	nodes := []running{start(b, hubs[0]), start(b, hubs[1]), start(b, hubs[2])}
	var took []time.Duration
	for epoch := int64(10); b.Loop(); epoch += 2 {
		leader := publish(b, nodes, epoch)
		time.Sleep(4 * leaderTimeout)
		stopped := time.Now()
		nodes[leader].stop()
		publish(b, slices.Delete(slices.Clone(nodes), leader, leader+1), epoch+1)
		took = append(took, time.Since(stopped))
		nodes[leader] = start(b, hubs[leader])
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds(), "median-s")
	b.ReportMetric(took[len(took)-1].Seconds(), "worst-s")
}
