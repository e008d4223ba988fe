package hub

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
		h := &hub{cfg: &config.Hub{Dir: dir, Witness: filepath.Join(dir, "absent")}, ledger: lt.Open(t, dir)}
		stopped := make(chan error, 1)
		go func() { stopped <- h.stopAfterFailedWrite(t.Context()) }()
		_ = h.ledger.Witness(func(ledger.Reach) error { return failure })
		_, _ = h.ledger.Revoke(ledger.Revocation{Cloudlet: "p0", By: "ops"})
		if time.Sleep(3 * time.Second); len(stopped) > 0 {
			t.Fatal("it stops while it cannot save its budgets")
		}
		must(0, os.Mkdir(h.cfg.Witness, 0o700))
		if err := <-stopped; !errors.Is(err, failure) {
			t.Errorf("got %v", err)
		}
	})
}
