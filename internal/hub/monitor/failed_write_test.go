package monitor

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
)

func TestAHubStopsAsSoonAsItsDiskIsWellAfterAFailedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, failure := t.TempDir(), errors.New("no space")
		m := &Monitor{Config: &config.Hub{Dir: dir, Witness: filepath.Join(dir, "absent")}, Ledger: lt.Open(t, dir)}
		stopped := make(chan error, 1)
		go func() { stopped <- m.StopAfterFailedWrite(t.Context()) }()
		_ = m.Ledger.Witness(func(ledger.Reach) error { return failure })
		_, _ = m.Ledger.Revoke(ledger.Revocation{Cloudlet: "p0", By: "ops"})
		if time.Sleep(3 * time.Second); len(stopped) > 0 {
			t.Fatal("it stops while it cannot save its budgets")
		}
		must(0, os.Mkdir(m.Config.Witness, 0o700))
		if err := <-stopped; !errors.Is(err, failure) {
			t.Errorf("got %v", err)
		}
	})
}
