package hubs

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"crest/internal/model/config"
	"crest/internal/ops/client"
)

func (r *rig) giveNewMachine(hubs ...int) {
	r.kill(hubs...)
	for _, hub := range hubs {
		r.deleteWitness(hub)
		r.replaceDisk(hub, r.TempDir())
	}
}

func TestARestoreOnNewMachinesKeepsTheLastAddedHub(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.await(0, complete)
	added := r.addHub()
	backup := r.backup()
	r.giveNewMachine(0, 1, 2, added)
	r.mustCrest("restore", backup)
	r.revive(0, 1, 2, added)
	r.awaitRestore(0)
	r.awaitStanding(0, added, config.Voting)
	r.await(added, complete)
}

func TestAHubOnANewMachineNeedsNeitherABackupNorAHubThatNeverRan(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.await(0, complete)
	backup := r.backup()
	r.mustCrest("hubs", "add")
	r.giveNewMachine(2)
	r.await(0, complete)
	out, err := exec.CommandContext(t.Context(), r.program, "restore", backup, "--config", r.layout.Hubs[2].Config).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "needs no backup") {
		t.Fatalf("restoring one hub of a running cluster: %v: %s", err, out)
	}
	r.revive(2)
	r.await(2, complete)
}

func TestARecoveryRefusesAWrongClockAndOutlastsADamagedSnapshot(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	bridge := r.report(0, "Pelican Bridge is down")
	r.kill(0, 1, 2)
	r.must(r.wallClock().Set(24 * time.Hour))
	command := r.wallClock().Wrap([]string{r.program, "hubs", "recover", "h0", "--dir", r.layout.Dir})
	if out, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err == nil || !strings.Contains(string(out), "off the fleet's") {
		t.Fatalf("recovering with a clock that is a day ahead: %v: %s", err, out)
	}
	r.must(r.wallClock().Set(0))
	r.mustCrest("hubs", "recover", "h0")
	r.revive(0)
	r.awaitRestore(0)
	r.rename(0, bridge, "Old Bridge")

	r.kill(0)
	snapshots, err := filepath.Glob(filepath.Join(r.layout.Hubs[0].Dir, "raft", "snapshots", "*", "state.bin"))
	r.must(err)
	r.must(os.Truncate(snapshots[0], 100))
	r.mustCrest("hubs", "recover", "h0")
	r.revive(0)
	r.await(0, complete)
	r.awaitTitle(0, "Old Bridge")
}

func TestAHubThatWasRemovedWhileDownIsNotRecoveredBesideTheOthers(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.await(2, complete)
	r.kill(2)
	r.await(0, complete)
	settings, err := os.ReadFile(r.layout.Hubs[2].Config)
	r.must(err)
	r.mustCrest("hubs", "remove", "h2")
	r.must(os.WriteFile(r.layout.Hubs[2].Config, settings, 0o600))
	out, err := exec.CommandContext(t.Context(), r.program, "hubs", "recover", "--config", r.layout.Hubs[2].Config).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "these hubs still") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestALaterLeaderDoesNotRemoveTheOnlyHubThatACloudletDials(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1)
	r.letCloudletsFollow()
	r.await(0, complete)
	added := r.addHub()
	roster, err := r.clients[0].Hubs(t.Context())
	r.must(err)
	pinned := r.nodes.Cloudlets[1]
	pinned.Kill()
	pinned.Command = append(pinned.Command, "--hubs", roster.Hubs[0].Link)
	pinned.Revive()
	r.awaitMember(0, 1, "its pin is on record", func(m client.Member) bool { return len(m.Pinned()) > 0 })
	r.await(0, complete)
	pinned.Kill()
	r.kill(0, added)
	r.revive(0, added)
	r.roles()
	r.until("the refusal names the cloudlet", func(context.Context) bool {
		out, err := r.crest("hubs", "remove", "h0")
		said := fmt.Sprint(out, err)
		isEarly := strings.Contains(said, "caught up") // A new leader has yet to hear how far the other hub is.
		if err == nil || !isEarly && !strings.Contains(said, "p1") {
			t.Fatalf("want a refusal that names p1, got %s", said)
		}
		return !isEarly
	})
}

func TestRestoredHubsLearnTheBudgetThatACloudletWasGivenSince(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1)
	r.await(0, complete)
	backup := r.backup()
	r.mustCrest("fleet", "set", "p0", "--budget-bytes", "90000")
	hasIt := func(m client.Member) bool { return m.BudgetBytes == 90_000 && m.Amended != nil && !m.Amended.Pending }
	r.awaitMember(0, 0, "it has its budget", hasIt)
	r.giveNewMachine(0)
	r.restore(backup)
	r.awaitRestore(0)
	r.awaitMember(0, 0, "the hub knows its budget again", hasIt)
}
