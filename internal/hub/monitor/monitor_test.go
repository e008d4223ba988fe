package monitor

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/hub/consensus"
	"crest/internal/hub/fleetclock"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
	"crest/internal/model/health"
)

func TestAHubIsNotReadyWhileAWriteHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &Monitor{Config: &config.Hub{ID: "h0"}, Ledger: lt.Open(t, t.TempDir())}
		m.Clock = fleetclock.New(0, time.Time{}, func() time.Duration { return 0 })
		disk := make(chan error, 1)
		disk <- nil
		must(0, m.Ledger.Witness(func(ledger.Reach) error { return <-disk }))
		go func() { must(0, m.Ledger.Claim("a cluster")) }()

		time.Sleep(health.DiskPatience / 2)
		if slow := m.Troubles(); len(slow) > 0 {
			t.Errorf("a slow write is a trouble: %v", slow)
		}
		time.Sleep(health.DiskPatience)
		hung, err := m.Troubles(), m.Unready(time.Now())()
		if len(hung) != 1 || hung[0].Kind != health.DiskHung || err == nil || err.Error() != hung[0].Text {
			t.Errorf("the troubles are %v, and it is not ready for %v", hung, err)
		}
		disk <- nil
		if synctest.Wait(); len(m.Troubles()) > 0 {
			t.Error("the trouble outlasts the write")
		}
	})
}

func TestAHubWhoseRankingIsOverdueIsNotReady(t *testing.T) {
	m := &Monitor{Ledger: lt.Open(t, t.TempDir())}
	lt.Commit(t, m.Ledger, lt.Next(m.Ledger, lt.Epoch, "a"))
	for after, want := range map[int64]error{1: nil, 2: errOverdue} {
		m.Clock = fleetclock.New(0, time.Time{}, func() time.Duration { return 0 })
		m.Clock.Hear("h1", consensus.Clocks{Fleet: lt.During(lt.Epoch + after), Settled: true})
		if err := m.Unready(time.Now().Add(-time.Hour))(); !errors.Is(err, want) {
			t.Errorf("%d epochs on: %v", after, err)
		}
	}
}
