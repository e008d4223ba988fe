package consensus

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/hub/ledger"
)

// The model: a file may go only if a sound one stays. Two damaged files may lack different parts.
func TestARemovalIsRefusedJustIfItMayLoseHistory(t *testing.T) {
	const absent, damaged, sound = 0, 1, 2
	rapid.Check(t, func(t *rapid.T) {
		hubs := make([]*holdings, rapid.IntRange(2, 4).Draw(t, "hubs"))
		for i := range hubs {
			hubs[i] = &holdings{Sorted: true}
		}
		force, silent, loses := rapid.Bool().Draw(t, "force"), rapid.Bool().Draw(t, "silent"), false
		for volume := range rapid.Uint64Range(0, 4).Draw(t, "volumes") {
			var leaving, staying int
			for i, hub := range hubs {
				worth := rapid.IntRange(absent, sound).Draw(t, "file")
				if worth != sound {
					hub.Gaps = append(hub.Gaps, ledger.Gap{End: ledger.Point{Facts: volume}, Damaged: worth == damaged})
				}
				if i == 0 {
					leaving = worth
				} else {
					staying = max(staying, worth)
				}
			}
			if silent {
				leaving = sound
			}
			givenUp := force && (silent || leaving == damaged)
			loses = loses || leaving != absent && staying != sound && !givenUp
		}
		if silent {
			hubs[0] = nil
		}
		if err := checkHistoryStays("h0", hubs[0], hubs[1:], force); loses != (err != nil) {
			t.Fatalf("it may lose history: %v, and the answer is %v", loses, err)
		}
	})
}

func TestAnOnlyVoterLeadsAgainAfterAHandover(t *testing.T) {
	t.Parallel()
	cfg := settings(t)[0]
	cfg.Enter(cfg.FirstRoster("").Only(cfg.ID, time.Now()))
	n, stopped := open(t, cfg), make(chan error)
	ctx, stop := context.WithCancel(t.Context())
	var leads atomic.Int32
	go func() {
		stopped <- n.Run(ctx, func(context.Context) error { leads.Add(1); return &Handover{Why: "another may do better"} })
	}()
	defer func() { stop(); must(0, <-stopped); must(0, n.Network.Close()); must(0, n.Witness.Close()) }()
	until(t, "it leads again", func() bool { return leads.Load() > 1 })
}
