package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
	"crest/internal/workload"
)

// The three links with the least budget take most reports, two of them return from a cut, and an epoch is three round trips long.
func TestFullLinksAndShortEpochsHoldNoRankingForFiveSeconds(t *testing.T) {
	t.Parallel()
	s, err := storm(25, 2*time.Second, 300)
	if err != nil {
		t.Fatal(err)
	}
	s.Failovers, s.Fleet.Producers[0].Kbps = nil, 64
	s.Faults = []workload.Fault{{AtS: 3, ForS: 22, Producer: "p000", Fault: workload.Cut}, {AtS: 3, ForS: 22, Producer: "p003", Fault: workload.Cut}}
	for i := 0; i < len(s.Reports); i += 3 {
		s.Reports[i].Producer = s.Fleet.Producers[[]int{0, 3, 7}[i/3%3]].ID
	}
	for _, p := range mustRun(t, s).Published {
		if p.Revision == 1 && delay(p) > 5*time.Second {
			t.Errorf("a ranking came after %v: %s", delay(p), p.Effort.Timeline())
		}
	}
}

func TestShortEpochsThatEachBringAnEventHoldNoRankingForFiveSeconds(t *testing.T) {
	t.Parallel()
	if err := lateAmongNewEvents(t, 25); err != nil {
		t.Error(err)
	}
}

// Here several exchanges in a row each take longer than an epoch.
func TestShortEpochsThatOutgrowTheirLinksHoldNoRankingForFiveSeconds(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, "short-epochs-fall-behind", lateAmongNewEvents(t, 28))
}

// Which seeds show this changes with any byte of any message.
func TestShortEpochsHoldNoRankingForFiveSecondsWhicheverPacketsAreLost(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, "short-epochs-fall-behind", lateAmongNewEvents(t, 22))
}

// Each epoch brings a top event of its own, so one that is late after the failover can take more round trips than it is long.
func lateAmongNewEvents(t *testing.T, seed uint64) (wrong error) {
	const epoch, worstKnown = 2 * time.Second, 40 * time.Second
	s, err := storm(seed, epoch, 600)
	if err != nil {
		t.Fatal(err)
	}
	s.Failovers, s.Faults = s.Failovers[:1], nil
	d, scenes := dice{rand.New(rand.NewPCG(seed, 5))}, map[time.Time]report.Report{}
	for i := 0; i < len(s.Reports); i += 4 {
		r := &s.Reports[i]
		at := r.Received.Truncate(epoch)
		if _, ok := scenes[at]; !ok {
			scenes[at] = report.Report{Text: "fire at " + d.name(), Location: new(d.spot())}
		}
		r.Text, r.Location = scenes[at].Text, scenes[at].Location
	}
	s.Fleet.Producers[0].Kbps = 64
	for i := 0; i < len(s.Reports); i += 3 {
		s.Reports[i].Producer = s.Fleet.Producers[[]int{0, 3, 7}[i/3%3]].ID
	}
	settled := s.Failovers[0].Add(epoch + 10*time.Second)
	for _, p := range mustRun(t, s).Published {
		if p.Revision == 1 && p.EndsAt.After(settled) && delay(p) > 5*time.Second {
			wrong = fmt.Errorf("a ranking came after %v: %s", delay(p), p.Effort.Timeline())
			if delay(p) > worstKnown {
				t.Error(wrong)
			}
		}
	}
	return wrong
}
