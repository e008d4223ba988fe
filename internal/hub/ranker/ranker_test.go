package ranker

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	machineclock "crest/internal/cloudlet/clock"
	"crest/internal/hub/edge"
	"crest/internal/hub/fleetclock"
	"crest/internal/hub/gallery"
	"crest/internal/hub/ledger"
	"crest/internal/hub/votestore"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/rules"
)

// Each commit outlasts an epoch, so another step has always finished by its end.
func TestARankerOnASlowDiskStillStopsWhenItIsTold(t *testing.T) {
	t.Parallel()
	dir, first := t.TempDir(), rules.Default()
	first.Settings.EpochMs = 1000
	l := must(ledger.Open(dir, first))
	defer l.Close()
	fleet := []config.Enrolled{{ID: "p", PublicKey: must(link.NewKey(filepath.Join(dir, "p.key"))), Uplink: config.Uplink{Kbps: 512, BudgetBytes: 1 << 20}}}
	must(0, l.Adopt(fleet))
	must(link.NewKey(filepath.Join(dir, "hub.key")))
	listener := must(link.Listen(link.HubOptions{Addr: "127.0.0.1:0", KeyFile: filepath.Join(dir, "hub.key"), Dir: t.TempDir(), Epoch: time.Second, Now: time.Now, Cloudlets: fleet}))
	defer listener.Close()
	photos := must(gallery.Open(t.TempDir(), fleet, l))
	defer photos.Close()

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	writes := 0
	must(0, l.Witness(func(ledger.Reach) error {
		if writes++; writes == 4 {
			stop()
		} else if writes == 10 {
			return errors.New("it goes on publishing")
		}
		time.Sleep(1200 * time.Millisecond)
		return nil
	}))
	r := New(l, votestore.New(dir, nil), photos, edge.NewLinks(listener, nil), fleetclock.New(0, time.Time{}, machineclock.Process().Uptime), &Failures{})
	if err := errors.Join(r.Run(ctx, NewAsker(l)), l.Err()); err != nil {
		t.Fatal(err)
	}
}
