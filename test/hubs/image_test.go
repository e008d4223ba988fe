package hubs

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"crest/internal/base/durable/durabletest"
	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	"crest/internal/model/health"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// image takes one of a stopped hub's blocks.
func (r *rig) image(hub int) (putBack func()) {
	disk, witness := r.copyDisk(hub), durabletest.Image(r, filepath.Join(witnessOf(r.layout.Hubs[hub]), "witness.db"))
	return func() {
		r.replaceDisk(hub, disk)
		witness()
		r.forgetRevisions()
	}
}

func (r *rig) awaitTrouble(hub int, kind health.Kind, listed bool) {
	r.Helper()
	r.until("the status is right about "+string(kind), func(ctx context.Context) bool {
		var status struct{ Troubles []health.Trouble }
		data, err := r.clients[hub].Get(ctx, "/v1/status")
		return err == nil && json.Unmarshal(data, &status) == nil && listed == slices.ContainsFunc(status.Troubles, func(t health.Trouble) bool { return t.Kind == kind })
	})
}

func (r *rig) awaitRestore(hub int) {
	r.Helper()
	r.await(hub, func(*ranking.Ranking) bool {
		return slices.ContainsFunc(r.changes(hub), func(c ranking.Change) bool { return c.Type == ranking.Restore })
	})
}

func TestDecisionsThatOnlyOneHubStillHasComeBack(t *testing.T) {
	r := start(t, buildSettable(t), 3)
	bridge, fire := r.report(0, "Pelican Bridge is down"), r.report(0, "Fire at Harbor Market")
	leader, followers := r.roles()
	imaged, behind := followers[0], followers[1]
	r.kill(behind, imaged)
	putBack := r.image(imaged)
	r.revive(imaged)

	r.rename(leader, bridge, "Old Bridge")
	_, err := r.clients[leader].Rule(t.Context(), rules.Ruling{By: "ops", Action: rules.Resolve, Events: []string{fire.ID}})
	r.must(err)
	token, err := r.clients[leader].CreateToken(t.Context(), access.Holder{Name: "Sector 4", Role: access.Commander}, "ops", "")
	r.must(err)

	r.kill(leader, imaged)
	putBack()
	r.revive(imaged, behind)
	r.awaitTitle(imaged, bridge.Title)
	r.awaitRestore(imaged) // The cloudlets remember that there was more.

	r.forgetRevisions()
	r.revive(leader)
	for _, hub := range []int{imaged, behind, leader} {
		r.awaitTitle(hub, "Old Bridge")
		r.await(hub, func(got *ranking.Ranking) bool {
			return got.Complete && !slices.ContainsFunc(got.Events, func(e ranking.Event) bool { return e.Kind == fire.Kind })
		})
		r.until("the token works", func(context.Context) bool { return r.opens(hub, token) })
		r.awaitTrouble(hub, health.DecisionLost, false)
	}
	r.verify()
}

func TestALoneHubFromAnImageOfItsBlocksAnnouncesTheRankingsThatItLost(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1)
	event := r.report(0, "Pelican Bridge is down")
	r.kill(0)
	putBack := r.image(0)
	r.revive(0)
	r.awaitMemoOf(r.await(0, complete).Epoch)
	r.kill(0)
	putBack()
	r.revive(0)
	r.awaitRestore(0)
	if got := r.await(0, complete); got.Events[0].ID != event.ID {
		t.Errorf("it goes on with %+v", got)
	}
	r.verify()
}

func TestHubsThatAreAllCopiedBackGoOnFromTheLongestLog(t *testing.T) {
	r := start(t, buildSettable(t), 3)
	event := r.report(0, "Pelican Bridge is down")
	leader, followers := r.roles()
	r.kill(followers[0])
	r.rename(leader, event, "Old Bridge")
	r.kill(followers[1])
	r.until("the leader has stood down", func(ctx context.Context) bool {
		status, err := r.clients[leader].Status(ctx)
		return err == nil && !status.Fresh
	})
	r.kill(leader)
	var roots []string
	var disks []string
	for hub, node := range r.layout.Hubs {
		roots, disks = append(roots, witnessOf(node)), append(disks, r.copyDisk(hub))
	}
	copyBack := durabletest.Backup(t, roots...)
	r.revive(r.all()...)
	r.rename(leader, event, "Lost title")
	r.awaitMemoOf(r.await(leader, complete).Epoch)
	r.kill(r.all()...)
	copyBack()
	for hub, disk := range disks {
		r.replaceDisk(hub, disk)
	}
	r.forgetRevisions()
	r.revive(r.all()...)
	r.awaitTitle(leader, "Old Bridge")
	r.awaitRestore(leader)
}

// These are where a memo has the last ranked epoch, and the number of the ledger's facts.
const memoEpochAt, memoFactsAt = 25, 37

// inMemo returns a number from the first cloudlet's memo, or 0 if it has none.
func (r *rig) inMemo(at int) uint64 {
	memo, _ := os.ReadFile(r.memoOf(0))
	if len(memo) <= at+8 {
		return 0
	}
	return binary.BigEndian.Uint64(memo[at:])
}

// awaitMemoOf waits until a cloudlet has been told that an epoch was ranked.
func (r *rig) awaitMemoOf(epoch int64) {
	r.until("a cloudlet remembers the ranking", func(context.Context) bool { return int64(r.inMemo(memoEpochAt)) >= epoch })
}

// factsOf counts those of a stopped hub.
func (r *rig) factsOf(hub int) uint64 {
	hubLedger, err := ledger.OpenReadOnly(r.copyDisk(hub))
	r.must(err)
	defer func() { r.must(hubLedger.Close()) }()
	return hubLedger.Facts()
}

// The epoch is so long that only the call lies between the image and the kill.
func TestALoneHubFromAnImageNoticesThatItLostACall(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1, "--epoch", "8760h")
	ready := func() { r.until("the hub is ready", func(context.Context) bool { return r.isReady(0) }) }
	r.until("a cloudlet has a memo", func(context.Context) bool { return r.inMemo(memoFactsAt) > 0 })
	r.kill(0)
	putBack, imaged := r.image(0), r.factsOf(0)
	r.revive(0)
	ready()
	r.send("We are trapped on the roof, please send help")
	r.shows("/v1/calls", "trapped")
	r.until("a cloudlet remembers the call", func(context.Context) bool { return r.inMemo(memoFactsAt) > imaged })
	r.kill(0)
	putBack()
	r.revive(0)
	r.until("a new incarnation begins", func(context.Context) bool {
		log, _ := os.ReadFile(r.nodes.Hubs[0].Log)
		return bytes.Contains(log, []byte("remembers more of the cluster's history"))
	})
	r.shows("/v1/calls", "trapped")
}
