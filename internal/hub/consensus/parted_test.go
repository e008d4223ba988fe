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
	"crest/internal/model/config"
)

// forgetful has hubs 0 and 1 confirm a revocation, and then puts hub 1 back from an image of its disk's blocks.
func forgetful(t *testing.T) []*config.Hub { return putBackBy(t, durabletest.Image) }

func putBackBy(t *testing.T, keep func(t testing.TB, witnessFile string) (putBack func())) []*config.Hub {
	hubs := stopped(t)
	putBack, disk := keep(t, filepath.Join(hubs[1].Witness, "witness.db")), t.TempDir()
	must(0, os.CopyFS(disk, os.DirFS(hubs[1].Dir)))

	nodes := startAll(t, hubs[:2])
	until(t, "a decision is confirmed", func() bool {
		_, err := nodes[0].Ledger.Revoke(ledger.Revocation{Cloudlet: "p0", By: "ops"})
		return err == nil
	})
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
