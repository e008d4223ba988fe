//go:build linux

package test

import (
	"net/http"
	"os"
	"testing"

	"crest/internal/model/config"
)

func TestAMachinePutBackFromItsFilesKeepsTheSeqsAndTheOrderOfReceipts(t *testing.T) {
	m := startMirrored(t)
	m.post("a")
	m.awaitCaughtUp()
	settings, err := config.LoadCloudlet(m.cloudlet.Config)
	m.must(err)
	witnessed, err := os.ReadFile(settings.Witness)
	m.must(err)
	older := m.image(m.cloudlet)
	m.post("b")
	m.awaitCaughtUp()
	m.halt(m.mirror)
	m.swapMachine(older)
	m.must(os.WriteFile(settings.Witness, witnessed, 0o600))
	m.cloudlet.Revive()
	if got := m.post("c"); got.Status != http.StatusAccepted {
		t.Fatalf("without its mirror it answers %+v", got)
	}
	m.mirror.Revive()
	m.awaitCaughtUp()
	if b, c := m.post("b"), m.post("c"); b.Seq != 2 || c.Seq <= b.Seq {
		t.Errorf("the retries get %+v and %+v", b, c)
	}
}
