package hubs

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"crest/internal/hub/access"
	"crest/internal/model/config"
	"crest/internal/model/health"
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
func (r *rig) recoverFirst() { r.recoverAt(0) }

func (r *rig) recoverAt(hub int) {
	r.Helper()
	if out, err := exec.CommandContext(r.Context(), r.program, "hubs", "recover", "--config", r.layout.Hubs[hub].Config).CombinedOutput(); err != nil {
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
	theirs, err := r.clients[1].CreateToken(t.Context(), access.Holder{Name: "Bo", Role: access.Admin}, "operator", "")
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
	r.awaitInLog(r.nodes.Hubs[1].Log, "turn this hub off")
	r.awaitTrouble(0, health.DecisionLost, true)
	if r.opens(0, theirs) {
		t.Error("a token that the shut-out hubs made opens the recovered one")
	}
}

func TestTheShutOutAreDismissedAfterTheRecoveredHubIsRemoved(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.letCloudletsFollow()
	r.await(0, complete)
	r.parted.Store(true)
	first, second := r.keepSettings(1), r.keepSettings(2)
	r.kill(0, 1, 2)
	r.mustCrest("hubs", "recover", "h0")
	r.revive(0)
	r.await(0, complete)
	r.await(r.addHub(), complete)
	r.await(3, complete)
	r.removeHub(0, 3)
	first()
	second()
	r.revive(1, 2)
	for hub := 1; hub <= 2; hub++ {
		r.awaitRemoved(hub)
		r.awaitInLog(r.nodes.Hubs[hub].Log, "turn this hub off")
	}
	r.await(3, complete)
}

func TestAShutOutHubThatIsRecoveredTooStopsNoOther(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.await(0, complete)
	r.await(1, complete)
	r.parted.Store(true)
	r.kill(0, 1, 2)
	for _, p := range r.nodes.Cloudlets {
		p.Kill()
	}
	r.recoverFirst()
	r.recoverAt(1)
	r.revive(0, 1)
	r.awaitTrouble(0, health.SecondCluster, true)
	r.awaitTrouble(1, health.SecondCluster, true)
	r.kill(1)
	r.awaitTrouble(0, health.SecondCluster, false)
	r.await(0, func(*ranking.Ranking) bool { return true })
}

func TestTheDecisionsOfARemovedAndRecoveredHubReachTheOthers(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.letCloudletsFollow()
	bridge := r.report(0, "Pelican Bridge is down")
	r.send("We are trapped on the roof, send help")
	var listed struct{ Calls []struct{ ID string } }
	r.until("a call is listed", func(ctx context.Context) bool {
		text, _ := r.clients[0].Get(ctx, "/v1/calls")
		return json.Unmarshal(text, &listed) == nil && len(listed.Calls) > 0
	})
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
	r.renameAt(0, bridge, "By the Removed Hub")
	path := "/v1/calls/" + listed.Calls[0].ID
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, r.layout.Hubs[0].URL+path, strings.NewReader(`{"state": "closed", "by": "Ana", "note": "Boat 7 has them"}`))
	r.must(err)
	request.Header.Set("Authorization", "Bearer "+r.layout.Token)
	reply, err := http.DefaultClient.Do(request)
	r.must(err)
	if r.must(reply.Body.Close()); reply.StatusCode != http.StatusOK {
		t.Fatalf("closing a call gives %s", reply.Status)
	}

	r.isolate(0, false)
	r.until("the others have the decision on the call, and list the ruling", func(ctx context.Context) bool {
		row, _ := r.clients[1].Get(ctx, path)
		status, _ := r.clients[1].Get(ctx, "/v1/status")
		return strings.Contains(string(row), "Boat 7 has them") && strings.Contains(string(status), "rename "+bridge.ID)
	})
	r.awaitInLog(r.nodes.Hubs[0].Log, "turn this hub off")
	var row struct{ State string }
	text, err := r.clients[1].Get(t.Context(), path)
	r.must(err)
	r.must(json.Unmarshal(text, &row))
	r.forgetSeen()
	if renamed := titled("By the Removed Hub")(r.await(1, complete)); renamed || row.State != "open" {
		t.Errorf("a removed hub's key has renamed an event (%v), or left a call %q", renamed, row.State)
	}
}
