package hubs

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"crest/internal/hub/access"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
)

func (r *rig) awaitRemoved(hub int) {
	r.Helper()
	r.until(fmt.Sprint("hub ", hub, " knows that it is out"), func(ctx context.Context) bool {
		_, err := r.clients[hub].Latest(ctx)
		return unavailable(err) && strings.Contains(err.Error(), "removed")
	})
}

// recoverFirst recovers h0 as at its own machine, so that no other's settings change.
func (r *rig) recoverFirst() {
	r.Helper()
	if out, err := exec.CommandContext(r.Context(), r.program, "hubs", "recover", "--config", r.layout.Hubs[0].Config).CombinedOutput(); err != nil {
		r.Fatalf("crest hubs recover: %v: %s", err, out)
	}
}

func titled(title string) func(*ranking.Ranking) bool {
	return func(got *ranking.Ranking) bool {
		return slices.ContainsFunc(got.Events, func(e ranking.Event) bool { return e.Title == title })
	}
}

func (r *rig) renameAt(hub int, event ranking.Event, title string) {
	r.Helper()
	out, err := exec.CommandContext(r.Context(), r.program, "rule", "rename", event.ID, title, "--hub", r.layout.Hubs[hub].URL, "--token", r.layout.Token).CombinedOutput()
	if err != nil {
		r.Fatalf("crest rule: %v: %s", err, out)
	}
}

func TestShutOutHubsThatReturnAreDismissed(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.await(0, complete)
	r.kill(0, 1, 2)
	r.recoverFirst()
	r.revive(0)
	r.await(0, complete)
	r.parted.Store(true)
	r.revive(1, 2)
	r.awaitRemoved(1)
	r.awaitRemoved(2)
	r.await(0, complete)
}

func TestAHubThatWasRecoveredAcrossACutRejoinsTheHubsThatKeptTheFleet(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	bridge := r.report(0, "Pelican Bridge is down")
	r.parted.Store(true)
	r.kill(0, 1, 2)
	r.isolate(0, true)
	r.revive(1, 2)
	r.recoverFirst()
	fire := r.report(1, "Fire at Harbor Market")
	r.renameAt(1, fire, "By the Majority")
	for _, p := range r.nodes.Cloudlets {
		p.Kill()
	}
	r.revive(0)
	r.await(0, func(*ranking.Ranking) bool { return true })
	r.renameAt(0, bridge, "By the Recovered Hub")
	r.isolate(0, false)
	r.awaitStanding(0, 1, config.Voting)
	r.forgetSeen()
	for _, p := range r.nodes.Cloudlets {
		p.Revive()
	}
	r.await(0, titled("By the Majority"))
	r.await(2, titled("By the Recovered Hub"))
	r.kill(1)
	r.await(0, complete)
}

// forgetSeen is for after two clusters have published side by side.
func (r *rig) forgetSeen() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.seen)
}

func TestAHubThatWasRemovedAndThenRecoveredGivesWay(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.letCloudletsFollow()
	r.await(0, complete)
	r.parted.Store(true)
	installed := r.keepSettings(0)
	r.kill(0, 1, 2)
	r.isolate(0, true)
	r.revive(1, 2)
	r.await(1, complete)
	r.removeHub(0, 1)
	installed()
	r.recoverFirst()
	r.revive(0)
	r.await(0, func(*ranking.Ranking) bool { return true })
	r.isolate(0, false)
	r.awaitRemoved(0)
	r.forgetSeen()
	r.await(1, complete)
}

func TestAHubThatWasRemovedWhileDownIsTold(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.await(2, complete)
	installed := r.keepSettings(2)
	r.kill(2)
	r.removeHub(2, 0)
	installed()
	r.revive(2)
	r.awaitRemoved(2)
}

func TestAFounderThatIsPutBackFromWhenItWasAloneRejoins(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1)
	r.letCloudletsFollow()
	bridge := r.report(0, "Pelican Bridge is down")
	r.kill(0)
	loneSettings, loneDisk := r.keepSettings(0), r.copyDisk(0)
	r.revive(0)
	r.await(0, complete)
	r.addHub()
	r.await(r.addHub(), complete)
	r.parted.Store(true)
	r.kill(0)
	r.await(2, complete)
	r.rename(2, bridge, "Among Three")
	loneSettings()
	r.replaceDisk(0, loneDisk)
	r.deleteWitness(0)
	r.revive(0)
	r.awaitStanding(0, 2, config.Voting)
	r.awaitTitle(0, "Among Three")
}

func TestARecoveredHubYieldsToNoHubsThatCannotLead(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.await(0, complete)
	r.parted.Store(true)
	r.kill(0, 1, 2)
	r.recoverFirst()
	r.revive(1, 2)
	r.await(1, complete)
	r.kill(2)
	r.until("the hub that is left has no leader", func(ctx context.Context) bool {
		status, err := r.clients[1].Status(ctx)
		return err == nil && !status.Fresh
	})
	r.revive(0)
	r.await(0, complete)
	r.awaitRemoved(1)
}

func TestARecoveredHubDismissesTheShutOutAsAFollowerToo(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.letCloudletsFollow()
	r.await(0, complete)
	r.parted.Store(true)
	r.kill(0, 1, 2)
	r.mustCrest("hubs", "recover", "h0")
	r.revive(0)
	r.await(0, complete)
	r.addHub()
	r.await(r.addHub(), complete)
	r.kill(0)
	r.await(4, complete)
	r.revive(0, 1, 2)
	r.awaitRemoved(1)
	r.awaitRemoved(2)
	r.await(0, complete)
}

func TestARecoveryIsFinalOnceTheLostHubsAreRemoved(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.await(0, complete)
	r.parted.Store(true)
	r.kill(0, 1, 2)
	r.recoverFirst()
	r.revive(1, 2)
	r.await(1, complete)
	r.kill(1, 2)
	for _, p := range r.nodes.Cloudlets { // So the recovered hub serves the fleet less.
		p.Kill()
	}
	r.revive(0)
	r.await(0, func(*ranking.Ranking) bool { return true })
	r.mustCrest("hubs", "remove", "h1")
	r.mustCrest("hubs", "remove", "h2")
	r.revive(1, 2)
	r.awaitRemoved(1)
	r.awaitRemoved(2)
}

func TestTheDecisionsOfDismissedHubsComeBack(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	bridge := r.report(0, "Pelican Bridge is down")
	r.mustCrest("token", "create", "Ana")
	r.await(0, complete)
	r.parted.Store(true)
	r.kill(0, 1, 2)
	r.recoverFirst()
	r.revive(1, 2)
	r.await(1, complete)
	r.renameAt(1, bridge, "By the Shut Out")
	_, err := r.clients[1].RevokeToken(t.Context(), "Ana", "operator", "")
	r.must(err)
	r.await(1, titled("By the Shut Out"))
	r.awaitVolume(1)
	r.kill(1, 2)
	r.forgetSeen()
	r.revive(0, 1)
	r.await(0, titled("By the Shut Out"))
	r.until("the revocation is back", func(ctx context.Context) bool {
		tokens, _ := r.clients[0].Tokens(ctx)
		return slices.ContainsFunc(tokens, func(t access.Token) bool { return t.Name == "Ana" && t.Revoked != nil })
	})
}
