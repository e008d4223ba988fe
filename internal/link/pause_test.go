package link

import (
	"path/filepath"
	"testing"
	"time"

	"crest/internal/model/config"
)

// If the link is cut meanwhile, no later packet corrects such a round trip, and a ranking would wait for twice as long.
func TestAHubsOwnPauseIsNoRoundTrip(t *testing.T) {
	t.Parallel()
	const pause = 2 * pausedFrom // Virtual time has no pauses.
	hubKey, key := filepath.Join(t.TempDir(), "h.key"), filepath.Join(t.TempDir(), "p.key")
	trusted := must(NewKey(hubKey))
	p := config.Enrolled{ID: "p", PublicKey: must(NewKey(key)), Uplink: config.Uplink{Kbps: 512, BudgetBytes: 1 << 20}}
	hub := must(Listen(HubOptions{Addr: "127.0.0.1:0", KeyFile: hubKey, Dir: t.TempDir(), Epoch: time.Hour, Now: time.Now, Cloudlets: []config.Enrolled{p}}))
	defer hub.Close()
	dialer := must(NewDialer(CloudletOptions{Hubs: []string{hub.Addr().String()}, HubKeys: []string{trusted}, Epoch: time.Hour, Uplink: p.Uplink, Dir: t.TempDir(), KeyFile: key}))
	defer dialer.Close()
	up, down := must(dialer.Dial(t.Context())), must(hub.Accept(t.Context()))

	var resumedAt time.Time
	down.locked(func() { // That stops its timer and its reader.
		for range 4 {
			down.lanes[rankingLane].Probe(time.Now(), false)
			down.pump()
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(pause)
		up.mu.Lock()
		resumedAt = time.Now()
	})
	defer up.mu.Unlock()
	for time.Since(resumedAt) < time.Second {
		if trip := hub.Pace(p.ID).RoundTrip; trip >= pause {
			t.Fatalf("the round trip is %v", trip)
		}
		time.Sleep(50 * time.Millisecond)
	}
}
