package calls

import (
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/base/ports"
	"crest/internal/hub/peers"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
)

// overLine connects two hubs, each behind the line.
func overLine(t *testing.T, line peers.Line) func(old, fresh *Register) {
	return func(old, fresh *Register) {
		dir := t.TempDir()
		var hubs []config.Peer
		for _, id := range []string{"1", "2"} {
			hubs = append(hubs, config.Peer{ID: "h" + id, Address: check(ports.Free(1))[0], PublicKey: check(link.NewKey(dir + "/h" + id))})
		}
		for i, r := range []*Register{old, fresh} {
			network := check(peers.Listen(&config.Hub{ID: hubs[i].ID, Peer: hubs[i].Address, Key: dir + "/" + hubs[i].ID, Hubs: hubs}))
			t.Cleanup(func() { network.Close() })
			network.Spare.Share(line)
			r.Share(network)
		}
	}
}

func always() bool { return true }

func TestACheckpointWaitsWhileARankingIsDue(t *testing.T) {
	var looks atomic.Int64
	isDue := func() bool { return looks.Add(1) <= 3 }
	_, fresh, _ := withHistory(t, ranking.ErrFetching, overLine(t, peers.Line{IsFar: always, RankingDue: isDue, Sent: func(int) {}}))
	if fresh.awaitHistory(t); looks.Load() <= 3 {
		t.Error("it has arrived while a ranking is due")
	}
}

func TestAHubBehindAThinLineSortsTheCallsItself(t *testing.T) {
	var looks atomic.Int64
	isFar := func() bool { return looks.Add(1) > 0 }
	_, fresh, journal := withHistory(t, ranking.ErrFetching, overLine(t, peers.Line{Kbps: 2000, IsFar: isFar, RankingDue: func() bool { return false }, Sent: func(int) {
		t.Error("a checkpoint takes the line")
	}}))
	for looks.Load() < 2 && !t.Failed() {
		time.Sleep(5 * time.Millisecond)
	}
	journal.lack.Store(nil)
	fresh.awaitHistory(t)
}
