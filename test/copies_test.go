//go:build linux

package test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"crest/internal/model/config"
	"crest/internal/model/ranking"
	"crest/internal/ops/cluster"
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

// useCopy points r at a copy of its folder, as `crest up` would run it.
func (r *running) useCopy(dir string) {
	r.t.Helper()
	if out, err := r.crest("upgrade", "--dir", dir); err != nil {
		r.t.Fatal(out, err)
	}
	var err error
	r.Cluster, err = cluster.Load(dir)
	r.must(err)
	r.up()
}

func copyFolder(t *testing.T, from string) string {
	t.Helper()
	to := filepath.Join(t.TempDir(), "copy")
	if out, err := exec.CommandContext(t.Context(), "cp", "-a", from, to).CombinedOutput(); err != nil {
		t.Fatal(string(out), err)
	}
	return to
}

func TestAClustersFolderThatIsCopiedWholeGoesOnCounting(t *testing.T) {
	for _, hubs := range []string{"1", "3"} {
		for _, way := range []string{"copied", "moved", "moved to the same path"} {
			t.Run(hubs+" hubs, "+way, func(t *testing.T) {
				t.Parallel()
				r := lay(t, 2, "--epoch", "1s", "--window", "all", "--hubs", hubs)
				r.up()
				r.send(0, bridge("a"))
				r.send(1, bridge("b"))
				r.Stop()
				original := r.Dir
				dir := copyFolder(t, original)
				if way != "copied" {
					r.must(os.RemoveAll(original))
				}
				if way == "moved to the same path" {
					r.must(os.Rename(dir, original))
					dir = original
				}
				r.useCopy(dir)
				r.send(0, bridge("c"))
				r.await("of all three reports", func(got *ranking.Ranking) bool {
					return got.Complete && len(got.Events) == 1 && got.Events[0].Reporters == 3
				})
			})
		}
	}
}

func TestACopyOfAClusterNamesTheCloudletWhoseOriginalHasConfirmedMore(t *testing.T) {
	r := start(t, 2)
	r.send(0, bridge("a"))
	r.send(1, bridge("b"))
	r.Stop()
	older := copyFolder(t, r.Dir)
	r.up()
	r.send(1, bridge("c"))
	r.Stop()
	r.useCopy(older)
	r.await("that names p1", missing("p1", ranking.DataLost))
}
