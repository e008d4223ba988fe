package torture

import (
	"flag"
	"testing"
	"time"

	"crest/internal/ops/cluster/clustertest"
)

var timed = flag.Bool("timed", false, "run the tortures that have no slack, which need an otherwise idle machine")

// withoutSlack returns the documented epochs and links.
func withoutSlack(t *testing.T, faults ...string) Cluster {
	if !*timed {
		t.Skip("it needs -timed")
	}
	t.Parallel()
	return Cluster{Dir: t.TempDir(), Hubs: 3, Cloudlets: 8, Epoch: 5 * time.Second, RoundTrip: 600 * time.Millisecond, Window: "4", K: 15, Faults: faults, Once: true}
}

func TestTimedFailoverAndOutages(t *testing.T) {
	spec := withoutSlack(t, "leader-kill", "kill", "pause", "cut")
	spec.Crest = clustertest.Build(t)
	_, v := mustKeep(t, spec, Load{Seed: 1, For: 35 * time.Second, Rate: 40})
	if v.Timed < 8 || v.Present < 8 || v.Stragglers == 0 {
		t.Error("want the deadlines of eight epochs judged")
	}
}

func TestTimedCloneAndCarrier(t *testing.T) {
	spec := withoutSlack(t, "clone", "carry")
	spec.Crest, spec.Mirrors = clustertest.Build(t), 2
	_, v := mustKeep(t, spec, Load{Seed: 1, For: 25 * time.Second, Rate: 40})
	if v.Clones == 0 || v.Carried == 0 || 2*v.Movers < v.Cuts {
		t.Error("want a clone that had to be noticed, rankings with carried reports, and most producers held to their moves")
	}
}

func TestTimedUpgrade(t *testing.T) {
	spec := withoutSlack(t)
	spec.Crest, spec.Next = clustertest.BuildRelease(t, "v1", 101), clustertest.BuildRelease(t, "v2", 102)
	if _, v := mustKeep(t, spec, Load{Seed: 1, For: 25 * time.Second, Rate: 40}); v.Late > 1 {
		t.Errorf("%d epochs were missed", v.Late)
	}
}
