package hubs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/rules"
	"crest/internal/ops/cluster/clustertest"
)

const quickEpoch = 100 * time.Millisecond

// BenchmarkQuickenedMonth has three hubs and two cloudlets really rank a month's 8,640 epochs, in a quarter of an hour.
// After a day, a week and so on, it notes the leader's memory, and restarts a follower and a cloudlet.
func BenchmarkQuickenedMonth(b *testing.B) {
	r := start(b, buildQuickened(b), 3, "--epoch", quickEpoch.String(), "--window", "6")
	first := r.await(0, complete).Epoch
	ctx, stop := context.WithCancel(b.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() { r.reportEveryEpoch(ctx) })
	load.Go(func() { r.resolveEverySixthEpoch(ctx) })
	table := "\nepochs  calls rulings ranked | leader's CPU s; MB of heap, resident, disk | follower's restart: s, CPU s, resident MB | cloudlet's restart: s, CPU s, resident MB"
	for _, epochs := range []int64{288, 2016, 4320, 6480, 8640} {
		r.timeUntil(func() bool {
			time.Sleep(time.Second)
			latest, err := r.clients[0].Latest(ctx)
			return err == nil && latest.Epoch >= first+epochs
		})
		leader, followers := r.roles()
		calls, err := r.clients[leader].Get(ctx, "/v1/calls?limit=1")
		r.must(err)
		rulings, err := r.clients[leader].Rulings(ctx)
		ranked, failure := r.clients[leader].Get(ctx, "/v1/epochs")
		r.must(errors.Join(err, failure))
		table += fmt.Sprintf("\n%6d %6.0f %7d %6d | %5.0f %5.1f %5.0f %5.0f", epochs, number(calls, `"closed":\d+,"calls":(\d+)`), len(rulings), bytes.Count(ranked, []byte(","))+1,
			r.metric(leader, "process_cpu_seconds_total"),
			r.metric(leader, "go_memstats_next_gc_bytes")/2e6, r.metric(leader, "process_resident_memory_bytes")/1e6, megabytes(r.layout.Hubs[leader].Dir))

		hub := followers[0]
		r.kill(hub)
		r.revive(hub)
		table += fmt.Sprintf(" | %5.2f %5.2f %5.0f", r.timeUntil(func() bool { return r.isReady(hub) }),
			r.metric(hub, "process_cpu_seconds_total"), r.metric(hub, "process_resident_memory_bytes")/1e6)

		answers := func() bool {
			code, _ := r.atCloudlet(ctx, 0, http.MethodGet, "/readyz", "")
			return code == http.StatusOK
		}
		r.nodes.Cloudlets[0].Kill()
		r.timeUntil(func() bool { return !answers() })
		r.nodes.Cloudlets[0].Revive()
		took := r.timeUntil(answers)
		_, metrics := r.atCloudlet(ctx, 0, http.MethodGet, "/metrics", "")
		table += fmt.Sprintf(" | %5.2f %5.2f %5.0f", took, number(metrics, `\nprocess_cpu_seconds_total (.*)`), number(metrics, `\nprocess_resident_memory_bytes (.*)`)/1e6)
		fmt.Println(table)
	}
	stop()
	r.verify()
}

// buildQuickened builds a crest that takes epochs of under a second.
func buildQuickened(b *testing.B) string {
	source, err := filepath.Abs("../../internal/model/rules/settings.go")
	text, failure := os.ReadFile(source)
	quickened, overlay := filepath.Join(b.TempDir(), "settings.go"), filepath.Join(b.TempDir(), "overlay.json")
	if err := errors.Join(err, failure,
		os.WriteFile(quickened, bytes.Replace(text, []byte("MinEpoch = time.Second"), []byte("MinEpoch = time.Millisecond"), 1), 0o600),
		os.WriteFile(overlay, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, source, quickened), 0o600)); err != nil {
		b.Fatal(err)
	}
	b.Setenv("GOFLAGS", os.Getenv("GOFLAGS")+" -overlay="+overlay)
	return clustertest.Build(b)
}

// reportEveryEpoch sends four reports and a call in each epoch, all from new people. Every sixth epoch, the trouble moves elsewhere.
func (r *rig) reportEveryEpoch(ctx context.Context) {
	dice, texts := rand.New(rand.NewPCG(1, 0)), []string{"The bridge is down", "Fire at the market", "Gas leak on the corner", "The road is flooded"}
	var lat, lon float64
	for epoch, next := 0, time.Now(); sleep.Until(ctx, next); epoch, next = epoch+1, next.Add(quickEpoch) {
		if epoch%6 == 0 {
			lat, lon = 29+dice.Float64(), -91+dice.Float64()
		}
		post := func(n int, text string, lat, lon float64, danger bool) {
			r.atCloudlet(ctx, (epoch+n)%2, http.MethodPost, "/v1/reports", fmt.Sprintf(
				`{"id": "%d-%d", "reporter": "%[1]d-%[2]d", "text": %q, "location": {"lat": %f, "lon": %f}, "danger": %t}`, epoch, n, text, lat, lon, danger))
		}
		for n := range 4 {
			post(n, texts[epoch/6%len(texts)], lat, lon, false)
		}
		post(4, fmt.Sprintf("We are trapped in the attic at %d Oak Street", epoch), 29+dice.Float64(), -91+dice.Float64(), true)
	}
}

func (r *rig) resolveEverySixthEpoch(ctx context.Context) {
	for sleep.For(ctx, 6*quickEpoch) {
		if latest, err := r.clients[0].Latest(ctx); err == nil && len(latest.Events) > 0 {
			_, _ = r.clients[0].Rule(ctx, rules.Ruling{Action: rules.Resolve, Events: []string{latest.Events[0].ID}, By: "desk"}) // The table counts them.
		}
	}
}

// number returns what a pattern's group matches, or 0.
func number(text []byte, pattern string) float64 {
	found := regexp.MustCompile(pattern).FindSubmatch(text)
	if found == nil {
		return 0
	}
	value, _ := strconv.ParseFloat(string(found[1]), 64)
	return value
}
