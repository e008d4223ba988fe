package hubs

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/lab/bench/wallclock"
	"crest/internal/lab/bench/wallclock/wallclocktest"
	"crest/internal/model/ranking"
)

// buildSettable builds a crest whose wall clock a test can set.
func buildSettable(t testing.TB) string { return wallclocktest.Build(t) }

// wallClock is that of all the hubs, as if one time server set them.
func (r *rig) wallClock() wallclock.Clock {
	return wallclock.Clock(filepath.Join(r.layout.Dir, "clock"))
}

func (r *rig) shows(path, text string) {
	r.Helper()
	r.until(path+" shows "+text, func(ctx context.Context) bool {
		reply, _ := r.clients[0].Get(ctx, path)
		return bytes.Contains(reply, []byte(text))
	})
}

func clockJumps(r *rig) {
	const day = 24 * time.Hour
	event := r.report(0, "Pelican Bridge is down")
	ranksAt := func(ahead time.Duration) {
		r.Helper()
		from := time.Now().Add(ahead)
		got := r.await(0, func(got *ranking.Ranking) bool { return got.Complete && got.EndsAt.After(from) })
		if off := time.Until(got.EndsAt) - ahead; off > 0 || off < -20*time.Second || got.Events[0].ID != event.ID {
			r.Fatalf("a ranking is %v off, with %+v", off, got.Events)
		}
	}
	for _, jump := range []time.Duration{day, -day} {
		r.must(r.wallClock().Set(jump))
		r.shows("/v1/status", "the jump is ignored")
		r.shows("/metrics", "crest_hub_clock_ignored 1")
		ranksAt(0)
		r.must(r.wallClock().Set(0))
		r.shows("/metrics", "crest_hub_clock_ignored 0")
	}
	r.shows("/metrics", "crest_hub_clock_jumps 2")
	if log, err := os.ReadFile(r.nodes.Hubs[0].Log); !bytes.Contains(log, []byte("24h0m0s ahead")) {
		r.Errorf("the log says nothing: %v", err)
	}

	r.must(r.wallClock().Set(time.Minute))
	r.kill(r.all()...)
	r.revive(r.all()...)
	ranksAt(0)
	r.mustCrest("accept-clock")
	ranksAt(time.Minute)
	r.verify()
}
