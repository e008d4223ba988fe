package proof

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"crest/internal/lab/rival"
	"crest/internal/lab/sim"
	"crest/internal/model/rules"
	"crest/internal/workload/hostile"
)

// With more seeds, a larger fleet and -v, these tests are the search for the worst input.
var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of each hostile shape")
	seeds     = flag.Uint64("seeds", 1, "how many seeds of each to try")
	cloudlets = flag.Int("cloudlets", 12, "the size of the fleet, which gets 5,000 reports an hour at each")
	epochs    = flag.Int("epochs", 3, "how many epochs each workload lasts")
)

const (
	epoch = 5 * time.Minute
	// mostExchanges is the bound in docs/exactness.md.
	mostExchanges = 7
)

func world(t *testing.T, shape string, seed uint64, k int) (*hostile.World, *rules.Rules) {
	w, err := hostile.New(hostile.Options{
		Shape: shape, Seed: seed, Cloudlets: *cloudlets, ReportsPerHour: 5000 * *cloudlets, Start: time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC),
		Duration: time.Duration(*epochs) * epoch, Epoch: epoch, RoundTrip: 600 * time.Millisecond, Loss: 0.02,
	})
	if err != nil {
		t.Fatal(err)
	}
	r, err := rules.Sources{Fleet: w.Fleet, Epoch: epoch, Window: "6", K: k}.Assemble()
	if err != nil {
		t.Fatal(err)
	}
	return w, r
}

// search runs a test on each seed of each shape. Any four seeds in a row try each k.
func search(t *testing.T, test func(t *testing.T, shape string, w *hostile.World, r *rules.Rules)) {
	for n, shape := range hostile.Shapes() {
		for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
			k := []int{25, 1, 100, 1000}[(uint64(n)+seed)%4]
			t.Run(fmt.Sprintf("%s/seed=%d/k=%d", shape, seed, k), func(t *testing.T) {
				t.Parallel()
				w, r := world(t, shape, seed, k)
				test(t, shape, w, r)
			})
		}
	}
}

func TestAnyShapeIsRankedInTimeWithEveryCloudlet(t *testing.T) {
	search(t, func(t *testing.T, _ string, w *hostile.World, r *rules.Rules) {
		s := sim.Scenario{Seed: *firstSeed, Rules: r, Fleet: w.Fleet}
		for line := range w.Lines() {
			s.Reports = append(s.Reports, line.Line)
		}
		result, err := sim.Run(s)
		if err != nil {
			t.Fatal(err)
		}
		var up, down int
		for i, p := range result.Published {
			delay, traffic := p.PublishedAt.Sub(p.EndsAt), result.Traffic[p.Epoch]
			up, down = up+traffic.Evidence+traffic.Sums, down+traffic.Catalog+traffic.Requests
			t.Logf("delay %.2f s, hub %v, %d unresolved, %s", delay.Seconds(), result.Computing[i].All.Round(time.Millisecond), len(p.Unresolved), p.Effort.Timeline())
			if !p.Complete || delay > 3*time.Second || p.Effort.Rounds > mostExchanges {
				t.Errorf("epoch %d lacks %d cloudlets after %v: %s", p.Epoch, len(p.Missing), delay, p.Effort.Timeline())
			}
		}
		checkBytes(t, &s, up, down)
	})
}

// sampledWhole is a load so small that learning may take every vote of it. The catalog
// then comes on top of nearly as many bytes as the text.
const sampledWhole = 200_000

func checkBytes(t *testing.T, s *sim.Scenario, up, down int) {
	text, err := rival.TextBytes(s.Rules, s.Fleet, s.Reports)
	if err != nil {
		t.Fatal(err)
	}
	each := *cloudlets * *epochs
	t.Logf("bytes for a cloudlet and epoch: %d up, %d down, %d as text", up/each, down/each, text/each)
	if up > text || up+down > text && len(s.Reports) > sampledWhole {
		t.Error("that is more than shipping the text")
	}
}
