package consensus

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/base/durable/durabletest"
	"crest/internal/hub/ledger"
	"crest/internal/hub/witness"
	"crest/internal/model/config"
)

// forgetful has hubs 0 and 1 confirm a revocation, and then puts hub 1 back from an image of its disk's blocks.
func forgetful(t *testing.T) []*config.Hub { return putBackBy(t, durabletest.Image) }

func putBackBy(t *testing.T, keep func(t testing.TB, witnessFile string) (putBack func())) []*config.Hub {
	return putBackWhile(t, keep, func([]*config.Hub, []running) {})
}

func putBackWhile(t *testing.T, keep func(t testing.TB, witnessFile string) (putBack func()), meanwhile func([]*config.Hub, []running)) []*config.Hub {
	hubs := stopped(t)
	putBack, disk := keep(t, filepath.Join(hubs[1].Witness, "witness.db")), t.TempDir()
	must(0, os.CopyFS(disk, os.DirFS(hubs[1].Dir)))

	nodes := startAll(t, hubs[:2])
	until(t, "a decision is confirmed", func() bool {
		_, err := nodes[0].Ledger.Revoke(ledger.Revocation{Cloudlet: "p0", By: "ops"})
		return err == nil
	})
	meanwhile(hubs, nodes)
	for _, n := range nodes {
		n.stop()
	}
	must(0, errors.Join(os.RemoveAll(hubs[1].Dir), os.CopyFS(hubs[1].Dir, os.DirFS(disk))))
	putBack()
	return hubs
}

func TestAHubFromAnImageElectsNobodyWhoIsBehindAHubThatItHears(t *testing.T) {
	t.Parallel()
	nodes := startAll(t, forgetful(t))
	if leader := publish(t, nodes, 11); len(nodes[leader].Ledger.Revocations()) == 0 {
		t.Errorf("hub %d leads without a confirmed decision", leader)
	}
}

func TestAHubThatTheOthersWentOnWithoutHandsOverItsReachAndGivesWay(t *testing.T) {
	t.Parallel()
	hubs := forgetful(t)
	others := startAll(t, hubs[1:])
	publish(t, others, 11)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := run(ctx, open(t, hubs[0])); !errors.Is(err, ErrParted) {
		t.Fatalf("it ends with %v", err)
	}
	if !slices.ContainsFunc(others, func(n running) bool { return len(n.Witness.Record().Reach.Revocations) > 0 }) {
		t.Error("no other hub has heard of the revocation")
	}
}

func TestAStepThatDoesNotFollowEndsOnlyAHubThatHasNotParted(t *testing.T) {
	t.Parallel()
	for want, hubs := range map[error][]*config.Hub{ErrParted: forgetful(t), ledger.ErrUnreadableStep: stopped(t)} {
		publish(t, startAll(t, hubs[1:]), 11)
		n := open(t, hubs[0])
		n.machine.halt(ledger.ErrUnreadableStep)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := run(ctx, n); !errors.Is(err, want) {
			t.Errorf("it ends with %q, and not with %q", err, want)
		}
	}
}

func TestAHubWhoseFilesAreCopiedBackInPlaceWaitsForTheHubThatKnowsMore(t *testing.T) {
	t.Parallel()
	hubs := putBackBy(t, func(t testing.TB, file string) func() { return durabletest.Backup(t, filepath.Dir(file)) })
	nodes := startAll(t, hubs[1:])
	until(t, "the sound hub stands for election", func() bool {
		r := nodes[1].raft.Load()
		return r != nil && (r.State() != raft.Follower || nodes[1].leader() != "")
	})
	if nodes[0].raft.Load() != nil {
		t.Fatal("the copy takes part")
	}
	nodes = append(nodes, start(t, hubs[0]))
	until(t, "the copy knows what it had confirmed", func() bool { return len(nodes[0].Witness.Record().Reach.Revocations) > 0 })
}

// Hub 2 hears of the revocation from hub 1's polls alone, since it takes no part in Raft meanwhile.
func overheard(t *testing.T) []*config.Hub {
	return putBackWhile(t, durabletest.Image, func(hubs []*config.Hub, nodes []running) {
		listener := open(t, hubs[2])
		until(t, "the third hub has heard of the commit", func() bool {
			return listener.poll(t.Context(), hubs[1].ID) == nil && listener.Witness.Record().Heard.Facts >= nodes[0].Ledger.Facts()
		})
		must(0, errors.Join(listener.Network.Close(), listener.Ledger.Close(), listener.Witness.Close()))
	})
}

func TestAHubThatOnlyHeardOfACommitElectsNobodyWhoLacksIt(t *testing.T) {
	t.Parallel()
	hubs := overheard(t)
	nodes := startAll(t, hubs[1:])
	for _, n := range nodes {
		until(t, "each has stood in vain", func() bool {
			r := n.raft.Load()
			return r != nil && (r.State() != raft.Follower || n.leader() != "") && n.Witness.Record().Heard.Index > 0
		})
		if last := n.Witness.Record().Last; n.leader() != "" || !n.lacksACommit(last) {
			t.Fatalf("%s follows %q, or would support a log that ends at %v", n.Network.Self, n.leader(), last)
		}
	}
	nodes = append(nodes, start(t, hubs[0]))
	if leader := publish(t, nodes, 11); len(nodes[leader].Ledger.Revocations()) == 0 {
		t.Errorf("hub %d leads without a confirmed decision", leader)
	}
}

func TestACommitThatEveryHubHasLostHoldsUpNoElection(t *testing.T) {
	t.Parallel()
	hubs := stopped(t)
	w := must(witness.Open(hubs[2].Witness))
	lost := witness.Commit{Position: witness.Position{Term: w.Record().Term + 5, Index: 900}, Facts: 800}
	must(0, errors.Join(w.Hear(lost), w.Close()))
	nodes := startAll(t, hubs)
	leader := nodes[publish(t, nodes, 11)]
	until(t, "the leader knows of the loss", func() bool { return leader.Witness.Record().Heard == lost })
}
