package consensus

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/config"
)

// forgetful has hubs 0 and 1 confirm a revocation, and then puts hub 1 back from an image of its disk's blocks.
func forgetful(t *testing.T) []*config.Hub {
	hubs := stopped(t)
	witnessFile, disk := filepath.Join(hubs[1].Witness, "witness.db"), t.TempDir()
	witnessed := must(os.ReadFile(witnessFile))
	must(0, os.CopyFS(disk, os.DirFS(hubs[1].Dir)))

	nodes := startAll(t, hubs[:2])
	until(t, "a decision is confirmed", func() bool {
		_, err := nodes[0].Ledger.Revoke(ledger.Revocation{Cloudlet: "p0", By: "ops"})
		return err == nil
	})
	for _, n := range nodes {
		n.stop()
	}
	must(0, errors.Join(os.RemoveAll(hubs[1].Dir), os.CopyFS(hubs[1].Dir, os.DirFS(disk)), os.WriteFile(witnessFile, witnessed, 0o600)))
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
