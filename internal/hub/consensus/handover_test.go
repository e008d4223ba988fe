package consensus

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/hashicorp/raft"

	"crest/internal/base/durable"
	lt "crest/internal/hub/ledger/ledgertest"
)

func TestALeaderHandsOverEvenIfItsChoiceIsGone(t *testing.T) {
	t.Parallel()
	hubs, leaders, orders := settings(t), make(chan string, 100), make(chan *Handover)
	var stopping sync.WaitGroup
	t.Cleanup(stopping.Wait)
	for _, hub := range hubs {
		n := open(t, hub)
		stopping.Go(func() {
			defer n.Witness.Close()
			defer n.Network.Close()
			_ = n.Run(t.Context(), func(ctx context.Context) error {
				leaders <- hub.ID
				select {
				case h := <-orders:
					return h
				case <-ctx.Done():
					return nil
				}
			})
		})
	}
	for _, to := range []string{"h0", "h1", "h2", "h9", ""} {
		was := <-leaders
		orders <- &Handover{To: to, Why: "a test"}
		until(t, "a hub other than "+was+" leads", func() bool {
			if len(leaders) == 0 {
				return false
			}
			next := <-leaders
			if next == was {
				orders <- &Handover{To: to, Why: "a test"}
				return false
			}
			leaders <- next
			return true
		})
	}
}

func TestABackupIsLoadedWhicheverHubIsElected(t *testing.T) {
	t.Parallel()
	source := lt.Open(t, t.TempDir())
	lt.Commit(t, source, lt.Next(source, 10, "a"))
	for holder := range 3 {
		hubs := settings(t)
		must(0, os.MkdirAll(hubs[holder].Dir, 0o700))
		must(0, durable.Replace(filepath.Join(hubs[holder].Dir, BackupFile), must(source.Copy()).Write))
		nodes := startAll(t, hubs)
		until(t, "a hub leads", func() bool { return slices.ContainsFunc(nodes, func(n running) bool { return n.leading.Load() }) })
		if !slices.ContainsFunc(nodes, func(n running) bool { return n.Ledger.Latest() != nil }) {
			t.Fatalf("h%d had the backup, and the cluster began without it", holder)
		}
		for _, n := range nodes {
			n.stop()
		}
	}
}

func TestARequestToStandIsRefusedUnlessThePresentLeaderHasMadeWay(t *testing.T) {
	t.Parallel()
	nodes := startAll(t, settings(t))
	leader := publish(t, nodes, 10)
	from, to := nodes[leader], nodes[(leader+1)%3]
	until(t, "the follower is level", func() bool { return !to.Status().FreshAt.IsZero() })
	ask := func(termsAgo uint64) error {
		id := to.Network.Self
		must(invitation.Call(t.Context(), from.Network, id, to.raft.Load().CurrentTerm()-termsAgo))
		request := &raft.TimeoutNowRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}}
		return from.gate.Load().NetworkTransport.TimeoutNow(raft.ServerID(id), raft.ServerAddress(id), request, new(raft.TimeoutNowResponse))
	}
	if ask(1) == nil {
		t.Error("a request from an earlier term makes a candidate")
	}
	until(t, "one of this term is taken", func() bool { return ask(0) == nil })
}
