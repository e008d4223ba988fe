package hubs

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/config"
	"crest/internal/model/ranking"
)

func (r *rig) restoreOne(hub int, backup string) (string, error) {
	out, err := exec.CommandContext(r.Context(), r.program, "restore", backup, "--config", r.layout.Hubs[hub].Config).CombinedOutput()
	return string(out), err
}

func (r *rig) mustRestore(backup string, hubs ...int) {
	r.Helper()
	for _, hub := range hubs {
		if out, err := r.restoreOne(hub, backup); err != nil {
			r.Fatalf("crest restore: %v: %s", err, out)
		}
	}
}

func TestAHubThatAloneWasRestoredCatchesUpWithTheOthers(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	bridge := r.report(0, "Pelican Bridge is down")
	backup := r.backup()
	r.rename(0, bridge, "After the Backup")
	r.kill(0, 1)
	r.giveNewMachine(2)
	r.mustRestore(backup, 2)
	r.revive(2, 0, 1)
	r.awaitTitle(2, "After the Backup")
	r.await(2, complete)
	r.kill(0)
	r.await(2, complete)
	if slices.ContainsFunc(r.changes(2), func(c ranking.Change) bool { return c.Type == ranking.Restore }) {
		t.Error("a loss is announced")
	}
}

func TestRestoredHubsDoWithoutOneThatNeverRan(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.await(0, complete)
	backup := r.backup()
	late := r.addHub()
	r.mustCrest("hubs", "add")
	r.giveNewMachine(0, 1, 2, late)
	r.mustRestore(backup, 0, 1, 2, late)
	r.revive(0, 1, 2, late)
	r.awaitRestore(0)
	r.await(late, complete)
	r.mustCrest("hubs", "remove", "h4")
}

func TestAHubThatJoinedAfterTheBackupMayBeRestoredLast(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.await(0, complete)
	backup := r.backup()
	late := r.addHub()
	r.giveNewMachine(0, 1, 2, late)
	r.mustRestore(backup, 0, 1, 2, late)
	r.revive(0, 1, 2)
	r.awaitRestore(0)
	r.revive(late)
	r.awaitStanding(0, late, config.Voting)
	r.await(late, complete)
}

func TestABackupKnowsTheHubsBetterThanOldSettings(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1)
	loneSettings := r.keepSettings(0)
	r.letCloudletsFollow()
	r.await(0, complete)
	next := r.addHub()
	installed := r.keepSettings(next)
	r.removeHub(0, next)
	r.await(next, complete)
	backup := r.backup()
	loneSettings()
	installed()
	r.giveNewMachine(0, next)
	if out, err := r.restoreOne(0, backup); err == nil || !strings.Contains(out, "restore h1 instead") {
		t.Errorf("restoring the removed hub: %v: %s", err, out)
	}
	r.mustRestore(backup, next)
	r.revive(next)
	r.awaitRestore(next)
}
