package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

// behind is a fleet with meshes and slow links, and a hub that is short of CPU, of room on its line, or of both.
// No packet is lost, so no healthy cloudlet is silent.
func behind(t *testing.T, seed uint64, epochs time.Duration) (s Scenario, about string) {
	t.Helper()
	const epoch = 20 * time.Second
	d := dice{rand.New(rand.NewPCG(seed, 7))}
	line := fleet.HubLine{InKbps: 2000, OutKbps: pick(d, 40.0, 100, 2000)}
	w, err := generate.New(generate.Options{
		Seed: seed, Shape: pick(d, generate.Ordinary, generate.Surge), Cloudlets: 40, ReportsPerHour: pick(d, 60_000, 300_000), Duration: epochs * epoch, Epoch: epoch,
		RoundTrip: 600 * time.Millisecond, Hardships: generate.Hardships{Meshed: 0.4, Slow: 0.1, HubLine: line},
	})
	if err != nil {
		t.Fatal(err)
	}
	s = Scenario{Seed: seed, Fleet: w.Fleet, Learning: pick(d, 0, 3*time.Second, 9*time.Second, 13*time.Second)}
	s.Ranking, s.Background = s.Learning/6, s.Learning/6
	for i := range s.Fleet.Producers {
		s.Fleet.Producers[i].Loss = 0
	}
	for i := range s.Fleet.Uplinks {
		s.Fleet.Uplinks[i].Loss = 0
	}
	if s.Rules, err = (rules.Sources{Fleet: w.Fleet, Epoch: epoch, Window: "6", K: 25}).Assemble(); err != nil {
		t.Fatal(err)
	}
	for r := range w.Reports() {
		s.Reports = append(s.Reports, r.Line)
	}
	return s, fmt.Sprintf("with %d reports, a line of %v kbps and a Learn of %v", len(s.Reports), line.OutKbps, s.Learning)
}

func TestAHubThatIsOnlyBehindLeavesNobodyOut(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 9, 10, 11, 15} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const epochs = 6
			s, about := behind(t, seed, epochs)
			result := mustRun(t, s)
			for n := range int64(epochs) {
				if first := inEpoch(s, result, n)[0]; !first.Complete {
					t.Errorf("%s, epoch %d lacks %v after %v: %s", about, n, first.Missing, delay(first), first.Effort.Timeline())
				}
			}
		})
	}
}

// The catalog can leave only once Learn is committed, and a slow link then needs seconds for it and for its answer.
func TestAHubWhoseLearnIsCommittedLateLeavesNoSlowLinkOut(t *testing.T) {
	t.Parallel()
	for _, commits := range []time.Duration{time.Second, -4 * time.Second} {
		t.Run(commits.String(), func(t *testing.T) {
			t.Parallel()
			o := generate.Region(generate.Peak)
			o.Seed, o.Cloudlets, o.Districts, o.ReportsPerHour, o.Duration, o.Dark, o.Faulty, o.Fitful = 5, 30, 25, 18_000, 3*epoch, 0, 0, 0
			s := withDistricts(t, o)
			s.AllBusy, s.LearnCommits = true, commits
			for i := range s.Fleet.Producers {
				if p := &s.Fleet.Producers[i]; i%10 == 0 {
					p.Kbps, p.RTTMs, p.UplinkID = 22, 1800, ""
				}
				s.Fleet.Producers[i].Loss = 0
			}
			dead := s.Fleet.Producers[1].ID
			s.Faults = []workload.Fault{{AtS: 3*epoch.Seconds() - 5, ForS: 60, Producer: dead, Fault: workload.Cut}}
			result := mustRun(t, s)
			for n := range int64(3) {
				first := inEpoch(s, result, n)[0]
				isOnlyDead := len(first.Missing) == 1 && first.Missing[0].ID == dead && first.Missing[0].Reason == ranking.Unreachable
				if n < 2 && !first.Complete || n == 2 && !isOnlyDead || delay(first) > 7*time.Second-commits {
					t.Errorf("epoch %d lacks %v after %v: %s", n, first.Missing, delay(first), first.Effort.Timeline())
				}
				t.Log(delay(first))
			}
		})
	}
}

func TestAStarvedHubRanksOnTimeAndRevisesThePastAfterAMassReturn(t *testing.T) {
	t.Parallel()
	const epochs, returnsIn = 12, 6
	s, _ := behind(t, 10, epochs)
	s.Learning, s.Ranking, s.Background = 3*time.Second, 600*time.Millisecond, time.Second
	for _, p := range s.Fleet.Producers[:16] {
		s.Faults = append(s.Faults, workload.Fault{AtS: 30, ForS: 100, Producer: p.ID, Fault: workload.Cut})
	}
	result := mustRun(t, s)
	for n := range int64(epochs) {
		if first := inEpoch(s, result, n)[0]; delay(first) > 2*time.Second || n >= returnsIn && !first.Complete {
			t.Errorf("epoch %d lacks %d after %v: %s", n, len(first.Missing), delay(first), first.Effort.Timeline())
		}
	}
	// No later ranking counts the reports of this one at half their value.
	revisions := inEpoch(s, result, 2)
	if last := revisions[len(revisions)-1]; !last.Complete || delay(last) > (epochs-2)*s.Rules.Settings.Epoch() {
		t.Errorf("the last revision of a dark epoch lacks %d after %v", len(last.Missing), delay(last))
	}
}
