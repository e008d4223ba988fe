package hub

import (
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
	"crest/internal/model/health"
)

func TestAHubIsNotReadyWhileAWriteHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &hub{cfg: &config.Hub{ID: "h0"}, ledger: lt.Open(t, t.TempDir())}
		h.clock = newClock(0, time.Time{}, func() time.Duration { return 0 })
		disk := make(chan error, 1)
		disk <- nil
		must(0, h.ledger.Witness(func(ledger.Reach) error { return <-disk }))
		go func() { must(0, h.ledger.Claim("a cluster")) }()

		time.Sleep(health.DiskPatience / 2)
		if slow := h.troubles(); len(slow) > 0 {
			t.Errorf("a slow write is a trouble: %v", slow)
		}
		time.Sleep(health.DiskPatience)
		hung, err := h.troubles(), h.unready(time.Now())()
		if len(hung) != 1 || hung[0].Kind != health.DiskHung || err == nil || err.Error() != hung[0].Text {
			t.Errorf("the troubles are %v, and it is not ready for %v", hung, err)
		}
		disk <- nil
		if synctest.Wait(); len(h.troubles()) > 0 {
			t.Error("the trouble outlasts the write")
		}
	})
}
