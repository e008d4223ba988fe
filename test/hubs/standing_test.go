package hubs

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/model/config"
)

// keepSettings returns a function that puts a hub's present settings back, as on a machine that no command reaches.
func (r *rig) keepSettings(hub int) (putBack func()) {
	path := r.layout.Hubs[hub].Config
	text, err := os.ReadFile(path)
	r.must(err)
	return func() { r.must(os.WriteFile(path, text, 0o600)) }
}

func (r *rig) deleteWitness(hub int) {
	cfg, err := config.LoadHub(r.layout.Hubs[hub].Config)
	r.must(err)
	r.must(os.RemoveAll(cfg.Witness))
}

// removeHub tries until the hubs agree.
func (r *rig) removeHub(hub, staying int) {
	r.Helper()
	r.until("the hub may be removed", func(context.Context) bool {
		_, err := r.crest("hubs", "remove", r.layout.Hubs[hub].ID)
		return err == nil
	})
	r.awaitStanding(staying, hub, "")
	r.kill(hub)
}

func (r *rig) awaitInLog(path, text string) {
	r.Helper()
	r.until("the log says "+text, func(context.Context) bool {
		log, _ := os.ReadFile(path)
		return strings.Contains(string(log), text)
	})
}

func TestAFounderWithItsFirstSettingsNeverRunsAloneAgain(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1)
	firstSettings := r.keepSettings(0)
	r.letCloudletsFollow()
	bridge := r.report(0, "Pelican Bridge is down")
	r.addHub()
	r.await(r.addHub(), complete)
	for _, title := range []string{"Both Copies", "Only the Log"} {
		r.kill(0)
		firstSettings()
		if r.deleteWitness(0); title == "Only the Log" { // as an earlier release left the folder
			r.must(os.Remove(filepath.Join(r.layout.Hubs[0].Dir, "hubs.json")))
		}
		r.revive(0)
		r.awaitStanding(0, 2, config.Voting)
		r.await(0, complete)
		r.rename(0, bridge, title)
		r.awaitTitle(2, title)
	}

	// On a new machine, only the cloudlets can tell it.
	r.kill(0, 1, 2)
	r.deleteWitness(0)
	r.replaceDisk(0, t.TempDir())
	r.revive(0)
	r.awaitInLog(r.nodes.Hubs[0].Log, "knows of later hubs")
	if got, err := r.clients[0].Latest(t.Context()); !unavailable(err) {
		t.Errorf("the founder answers with %+v, %v", got, err)
	}
	r.revive(1, 2)
	r.await(1, complete)
	r.awaitStanding(0, 2, config.Voting)
	r.awaitTitle(0, "Only the Log")
}

func TestAHubThatLosesItsWitnessFindsHubsThatItsSettingsLack(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	firstSettings := r.keepSettings(2)
	r.letCloudletsFollow()
	r.await(2, complete)
	r.kill(2)
	oldDisk := r.copyDisk(2)
	r.revive(2)
	r.removeHub(0, r.addHub())
	r.removeHub(1, r.addHub())
	r.kill(2)
	firstSettings()
	r.deleteWitness(2)
	r.revive(2)
	r.await(2, complete)

	// With an old folder too it knows none of them, but hears them call.
	r.kill(2)
	r.deleteWitness(2)
	r.replaceDisk(2, oldDisk)
	r.wantRefusal("has not heard of", "hubs", "recover", "h2")
}

func TestALoneHubLeavesOnlyOnceEveryCloudletKnowsItsSuccessor(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1)
	r.await(0, complete)
	r.await(r.addHub(), complete)
	r.wantRefusal("p0, p1", "hubs", "remove", "h0") // Their --hubs names only h0.

	r = start(t, buildSettable(t), 1, "--epoch", "1h")
	r.letCloudletsFollow()
	r.until("the hub has begun its history", func(ctx context.Context) bool { _, err := r.clients[0].Hubs(ctx); return err == nil })
	r.nodes.Cloudlets[1].Kill()
	r.addHub()
	r.until("the removal is refused for the cloudlet that no ranking has missed", func(context.Context) bool {
		out, err := r.crest("hubs", "remove", "h0")
		if err == nil {
			t.Fatal(out)
		}
		return strings.Contains(out, "p1")
	})
}

func TestAFleetFollowsALoneHubsPromptReplacement(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1, "--epoch", "4s")
	r.letCloudletsFollow()
	r.await(0, complete)
	r.removeHub(0, r.addHub())
	r.await(1, complete)
}
