package hubs

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/hub/ledger"
	"crest/internal/model/health"
	"crest/internal/ops/client"
)

// awaitVolume returns the path of a hub's first sealed file.
func (r *rig) awaitVolume(hub int) (path string) {
	r.Helper()
	r.until("the hub has sealed a file", func(context.Context) bool {
		files, _ := filepath.Glob(filepath.Join(r.layout.Hubs[hub].Dir, ledger.SealedDir, strings.Repeat("?", 64)))
		if len(files) > 0 {
			path = files[0]
		}
		return path != ""
	})
	return path
}

func TestSealedRankingsOutlastDamageAndARestore(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 3)
	r.report(0, "Pelican Bridge is down")
	first := r.await(0, complete)
	stillHasIt := func(hub int) {
		r.until("the hub gives its first ranking", func(ctx context.Context) bool {
			got, err := r.clients[hub].Revision(ctx, first.Epoch, first.Revision)
			if _, refused := errors.AsType[*client.Error](err); refused && !unavailable(err) {
				r.Fatal(err)
			}
			return err == nil && r.note(got) == nil
		})
		r.awaitTrouble(hub, health.HistoryLacking, false)
	}
	backup := r.backup()
	r.awaitVolume(2)
	r.must(errors.Join(os.Remove(r.awaitVolume(0)), os.Truncate(r.awaitVolume(1), 100)))
	for _, hub := range r.all() {
		stillHasIt(hub)
	}
	r.mustCrest("backup", backup)
	r.kill(r.all()...)
	r.restore(backup)
	for _, hub := range r.all() {
		r.awaitRestore(hub)
		stillHasIt(hub)
	}
	r.verify()
}
