package hubs

import (
	"path/filepath"
	"testing"

	"crest/internal/hub/ledger/ledgertest"
)

func TestALoneHubWithADamagedRankingGivesABackupOfTheRest(t *testing.T) {
	r := start(t, buildSettable(t), 1)
	for range 3 {
		r.await(0, complete)
	}
	backup := r.backup()
	r.kill(0)
	ledgertest.FlipBit(r, r.layout.Hubs[0].Dir, "rankings")
	r.revive(0)
	r.await(0, complete)
	event := r.report(0, "Pelican Bridge is down")
	r.rename(0, event, "After the damage")
	for range 2 {
		r.mustCrest("backup", backup)
	}
	if kept, _ := filepath.Glob(backup + ".before-*"); len(kept) != 1 {
		t.Errorf("of the backups before, %v are kept", kept)
	}
	if out, err := r.crest("status"); err == nil {
		t.Errorf("the status shows no damage: %s", out)
	}
	r.kill(0)
	r.restore(backup)
	r.awaitTitle(0, "After the damage")
	r.mustCrest("backup", filepath.Join(t.TempDir(), "backup"))
}
