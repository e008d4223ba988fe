package hubs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/link"
	"crest/internal/model/health"
	"crest/internal/model/ranking"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster/clustertest"
)

func (r *rig) awaitVersion(cloudlet int, version string) {
	r.Helper()
	r.awaitMember(0, cloudlet, "the cloudlet runs "+version, func(m client.Member) bool { return m.Health != nil && m.Health.Version == version })
}

func TestAHubAndACloudletThatWereAwayUpgradeThemselves(t *testing.T) {
	t.Parallel()
	r, next := start(t, clustertest.BuildRelease(t, "v1", 101), 3), clustertest.BuildRelease(t, "v2", 102)
	event := r.report(0, "Pelican Bridge is down")
	away := r.nodes.Cloudlets[1]
	away.Kill()
	r.kill(2)
	r.mustCrest("upgrade", next)
	r.awaitVersion(0, "v2")

	// Its disk has no room for the release at first, so its call has only the base protocol.
	r.must(os.WriteFile(filepath.Join(away.Dir, "releases"), nil, 0o600))
	away.Revive()
	r.until("the call is saved", func(ctx context.Context) bool {
		code, _ := r.atCloudlet(ctx, 1, http.MethodPost, "/v1/reports", `{"id": "1", "reporter": "ana", "text": "We are trapped in the attic at 12 Oak Street", "danger": true}`)
		return code == http.StatusCreated || code == http.StatusOK
	})
	r.shows("/v1/calls", "12 Oak Street")
	r.awaitTrouble(0, health.OtherRelease, true)
	r.awaitVersion(1, "v1")

	r.must(os.Remove(filepath.Join(away.Dir, "releases")))
	r.revive(2)
	r.awaitVersion(1, "v2")
	r.kill(0) // The hub that was away is needed for a majority.
	r.await(2, func(got *ranking.Ranking) bool {
		return got.Complete && slices.ContainsFunc(got.Events, func(e ranking.Event) bool { return e.ID == event.ID && e.Reporters == 12 })
	})
	r.revive(0)
	r.await(0, complete)
	if calls, err := r.clients[0].Get(t.Context(), "/v1/calls"); err != nil || strings.Count(string(calls), `"id":"C-`) != 1 {
		t.Errorf("the calls are %s, %v", calls, err)
	}
	r.finish()
}

func TestARestoredHubSaysThatItHasLostTheFleetsRelease(t *testing.T) {
	t.Parallel()
	r, next := start(t, clustertest.BuildRelease(t, "v1", 101), 1), clustertest.BuildRelease(t, "v2", 101)
	r.await(0, complete)
	r.mustCrest("upgrade", next)
	r.awaitVersion(0, "v2")
	backup := r.backup()
	r.kill(0)
	r.replaceDisk(0, t.TempDir())
	r.restore(backup)
	r.awaitTrouble(0, health.OtherRelease, true)
	r.mustCrest("upgrade", next)
	r.awaitTrouble(0, health.OtherRelease, false)
}

// standIn builds a program that passes for crest until it is to run a node.
func standIn(t *testing.T, afterRehearsal string) string {
	dir := t.TempDir()
	source := fmt.Sprintf(`package main
import "os"
func main() {
	if os.Args[1] == "version" { os.Stdout.WriteString("crest v9"); return }
	if os.Getenv("CREST_STAGE") == "rehearsing" { %s }
	os.Exit(3)
}`, afterRehearsal)
	if err := os.WriteFile(filepath.Join(dir, "main.go"), []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command("go", "build", "-o", filepath.Join(dir, "v9"), filepath.Join(dir, "main.go")).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return filepath.Join(dir, "v9")
}

func TestAReleaseThatIsForgedOrDoesNotStartLeavesTheFleetAsItWas(t *testing.T) {
	t.Parallel()
	r := start(t, clustertest.BuildRelease(t, "v1", 101), 1)
	r.await(0, complete)
	broken, strangersKey := standIn(t, `os.Stderr.WriteString("no such ledger")`), filepath.Join(t.TempDir(), "key")
	_, err := link.NewKey(strangersKey)
	r.must(err)
	r.wantRefusal("not signed", "upgrade", broken, "--key", strangersKey)
	r.wantRefusal("no program for linux", "upgrade", r.layout.Hubs[0].Config)
	r.wantRefusal("no such ledger", "upgrade", broken)
	r.awaitTrouble(0, health.UpgradeFailed, true)
	r.report(0, "Pelican Bridge is down")
	r.awaitVersion(0, "v1")

	r.mustCrest("upgrade", clustertest.BuildRelease(t, "v2", 101))
	r.awaitVersion(1, "v2")
	r.awaitTrouble(0, health.UpgradeFailed, false)
	r.finish()
}

func TestAPatchGoesOnWhereAKilledCloudletLeftIt(t *testing.T) {
	t.Parallel()
	const noise, kept = 1 << 20, 600 << 10
	r, next := start(t, clustertest.BuildRelease(t, "v1", 101), 1), clustertest.BuildRelease(t, "v2", 101)
	program, err := os.ReadFile(next)
	padding := make([]byte, noise)
	_, _ = rand.NewChaCha8([32]byte{}).Read(padding) // It cannot fail.
	r.must(errors.Join(err, os.WriteFile(next+".padded", append(program, padding...), 0o600)))
	r.await(0, complete)
	ended := make(chan error, 1)
	go func() { _, err := r.crest("upgrade", next+".padded"); ended <- err }()

	cloudlet := r.nodes.Cloudlets[0]
	r.until("part of the patch has come", func(context.Context) bool {
		parts, _ := filepath.Glob(filepath.Join(cloudlet.Dir, "releases", "*.part"))
		return len(parts) == 1 && megabytes(parts[0])*1e6 > kept
	})
	cloudlet.Kill()
	cloudlet.Revive()
	var sent int64 // The hub's count ends with the switch.
	for ; len(ended) == 0; time.Sleep(50 * time.Millisecond) {
		var status struct{ Cloudlets []struct{ Link link.Usage } }
		if text, err := r.clients[0].Get(t.Context(), "/v1/status"); err == nil && json.Unmarshal(text, &status) == nil {
			sent = max(sent, status.Cloudlets[0].Link.SentDay)
		}
	}
	if r.must(<-ended); sent < kept || sent > noise+kept*3/4 {
		t.Errorf("the cloudlet was sent %d bytes", sent)
	}
	t.Log("bytes sent:", sent)
	r.awaitVersion(0, "v2")
	r.finish()
}
