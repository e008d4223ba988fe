package consensus

import (
	"testing"

	"github.com/hashicorp/raft"

	"crest/internal/hub/ledger"
	"crest/internal/hub/witness"
)

func TestARestoredLoneHubsFirstSnapshotDoesNotPredateItsRestore(t *testing.T) {
	dir, w := t.TempDir(), must(witness.Open(t.TempDir()))
	defer w.Close()
	disk := &store{dir: dir, fail: func(err error) error { return err }}
	must(0, disk.open(raftConfig("h0").Logger))
	_, transport := raft.NewInmemTransport("h0")
	must(0, must(disk.snapshots.Create(raft.SnapshotVersionMax, pastTheFirst, pastTheFirst, votersOf([]string{"h0"}), 1, transport)).Close())
	must(0, disk.Close())
	if must(0, w.Restore(ledger.Reach{}, 1000)); !must(PredatesRestore(dir, w)) {
		t.Error("a log that was founded before the restore passes as current")
	}
	if must(0, Found(w)); must(PredatesRestore(dir, w)) {
		t.Error("a log that was founded after the restore is set aside")
	}
}
