package bench

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/ranker"
	"crest/internal/model/fleet"
	"crest/internal/model/ranking"
)

func TestPhasesAndSharesOfAnEpoch(t *testing.T) {
	f := &fleet.Fleet{Producers: []fleet.Producer{{ID: "near", RTTMs: 200}, {ID: "far", RTTMs: 1000}}}
	in := &input{fleet: f, known: map[string]fleet.Producer{"near": f.Producers[0], "far": f.Producers[1]}}
	rec := &record{schedule: schedule{fleet: f, epoch: 10e9}}
	const end = 10_000
	g := &gathering{run: &run{input: in}, rec: rec, cloudlets: map[string]*hostRecord{
		"near": {folder: "its clock is 70 ms ahead", Cloudlet: &cloudletRecord{Passages: []passage{{Bytes: ackBytes, Sent: end + 71}, {Bytes: 200, Sent: end + 170, Arrived: end + 270}}}},
		"far":  {Cloudlet: &cloudletRecord{Passages: []passage{{Bytes: 200, Sent: end + 100}, {Bytes: 200, Sent: end + 500, Arrived: end + 1000}}}},
	}}
	g.hubs = []*hostRecord{{Node: "h0", Hub: &hubRecord{
		Activity: []activity{{From: end + 900, To: end + 1100, CPU: 200_000, Running: true}},
		Usage: hubUsage{CPU: map[int64]float64{4: 50, 5: 1, 14: 2, 15: 50}, Traced: []hubLine{{Revision: 2, Computed: end + 2000, Committed: end + 2600, Messages: []ranker.Traced{
			{Cloudlet: "near", Way: "in", At: end - 500}, {Cloudlet: "near", Way: "in", At: end + 200}, {Cloudlet: "far", Way: "in", At: end + 1000},
			{Cloudlet: "near", Way: "out", At: end + 1100}, {Cloudlet: "near", Way: "in", At: end + 1300}, {Cloudlet: "far", Way: "in", At: end + 2100},
		}}}},
	}}}
	e := &epochRecord{Revisions: []sighting{
		{&ranking.Ranking{Revision: 1, Producers: []ranking.Producer{{ID: "near"}}}, time.UnixMilli(end + 900)},
		{&ranking.Ranking{Revision: 2, Producers: []ranking.Producer{{ID: "near"}, {ID: "far"}}}, time.UnixMilli(end + 2700)},
	}}
	trace := g.trace(e)
	if !maps.Equal(trace.cut, phase{"near": 100, "far": 100}) || !maps.Equal(trace.push, phase{"near": 200, "far": 1000}) || !maps.Equal(trace.pulled, phase{"near": 1300}) {
		t.Errorf("got the cuts %v, the pushes %v and the pulls %v", trace.cut, trace.push, trace.pulled)
	}
	said := strings.Join(slices.Concat(trace.outcome(e), trace.shares(), trace.last()), "\n")
	for _, want := range []string{
		"before sending 10.0%, distance 30.0%, sending or held up on the way 20.0%, waiting for the others 40.0%",
		"leader until 90% of the pushes, 1000 ms: 100 CPU-ms, runnable 10.0%",
		"the first of 2 revisions was read at 900, and lacked 1 healthy cloudlets", "h0 used 3 CPU-s",
		"last: far at 1000", "in 2 packets, of which 1 were lost",
	} {
		if !strings.Contains(said, want) {
			t.Errorf("want %q in:\n%s", want, said)
		}
	}
}
