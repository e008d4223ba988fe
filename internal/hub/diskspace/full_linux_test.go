package diskspace

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"crest/internal/base/durable"
	"crest/internal/cloudlet/store/storetest"
	"crest/internal/hub/calls"
	lt "crest/internal/hub/ledger/ledgertest"
)

func TestAHubOpensItsFolderEachTimeThatNoByteIsFree(t *testing.T) {
	dir, ok := storetest.SmallVolume(t)
	if !ok {
		return
	}
	takeBallast(dir, ballastBytes)
	for start := range int64(3) {
		ShedBallast(dir)
		hubLedger := lt.Open(t, dir)
		lt.Commit(t, hubLedger, lt.Next(hubLedger, lt.Epoch+start, "a"))
		if err := os.WriteFile(filepath.Join(dir, fmt.Sprint("filler", start)), make([]byte, 16<<20), 0o600); !durable.IsFull(err) {
			t.Fatal("the disk is not full: ", err)
		}
		must(0, must(calls.Open(dir, hubLedger)).Close())
		must(0, hubLedger.Close())
	}
}
