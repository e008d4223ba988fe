package hubs

import (
	"errors"
	"path/filepath"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/hub/ledger/ledgertest"
)

func TestALoneHubWithADamagedRankingGivesABackupOfTheRest(t *testing.T) {
	r := start(t, buildSettable(t), 1)
	for range 3 {
		r.await(0, complete)
	}
	r.kill(0)
	ledgertest.FlipBit(r, r.layout.Hubs[0].Dir, "rankings")
	r.revive(0)
	r.await(0, complete)
	var wrong error
	if out, err := r.crest("backup", filepath.Join(r.TempDir(), "backup")); err != nil {
		wrong = errors.New(out)
	}
	knownbug.Always(r, "damaged-lone-hub-no-backup", wrong)
}
