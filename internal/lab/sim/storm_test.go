package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/workload"
)

const stormFor = time.Minute

// The limit is the torture's, for epochs near a failover.
func TestFaultsThatComeTogetherLeaveTheHubNoEpochBehind(t *testing.T) {
	t.Parallel()
	for _, epoch := range []time.Duration{2 * time.Second, 5 * time.Second} {
		for seed := range uint64(2) {
			s, err := storm(seed+3, epoch, 200)
			if err != nil {
				t.Fatal(err)
			}
			for _, p := range mustRun(t, s).Published {
				if p.Revision == 1 && delay(p) > 10*time.Second {
					t.Errorf("seed %d, %v epochs: a ranking came after %v: %s", s.Seed, epoch, delay(p), p.Effort.Timeline())
				}
			}
		}
	}
}

// Six of eight cloudlets restart, so that they owe long samples, and their links go dark at the learning cut.
func TestSilentLinksGetNoTimeForTheirBytesEvenIfTheyAreMostOfTheFleet(t *testing.T) {
	t.Parallel()
	if err := rankWithSixSilent(t, 3); err != nil {
		t.Error(err)
	}
}

func TestSilentLinksDelayNoRankingWhicheverPacketsAreLost(t *testing.T) {
	t.Parallel()
	if err := rankWithSixSilent(t, 13); err != nil {
		t.Error(err)
	}
}

// rankWithSixSilent is given the seed of the losses.
func rankWithSixSilent(t *testing.T, seed uint64) error {
	s, err := storm(3, 5*time.Second, 200)
	if err != nil {
		t.Fatal(err)
	}
	s.Seed, s.Reports, s.Faults, s.Failovers = seed, s.Reports[:len(s.Reports)/2], nil, nil
	for _, p := range s.Fleet.Producers[1:7] {
		s.Faults = append(s.Faults, workload.Fault{AtS: 18.8, ForS: 2, Producer: p.ID, Fault: workload.Kill},
			workload.Fault{AtS: 22.8, ForS: 20, Producer: p.ID, Fault: workload.Cut})
	}
	if first := inEpoch(s, mustRun(t, s), 4)[0]; len(first.Missing) != 6 || delay(first) > 2500*time.Millisecond {
		return fmt.Errorf("it came after %v, with %+v missing: %s", delay(first), first.Missing, first.Effort.Timeline())
	}
	return nil
}

// storm is like a run of the torture. Two or three of eight cloudlets are faulty at a
// time, two have the smallest budget, and the leader dies twice.
func storm(seed uint64, epoch time.Duration, reportsPerSecond int) (s Scenario, err error) {
	d := dice{rand.New(rand.NewPCG(seed, 4))}
	s = Scenario{Seed: seed, Fleet: &fleet.Fleet{}}
	for i, kbps := range []float64{256, 64, 128, 128, 64, 128, 64, 512} {
		site := d.spot()
		p := fleet.Producer{ID: fmt.Sprintf("p%03d", i), Lat: site.Lat, Lon: site.Lon, Kbps: kbps, RTTMs: 600, Loss: 0.02}
		if i%4 == 3 {
			p.BudgetBytes = 12_000
		}
		s.Fleet.Producers = append(s.Fleet.Producers, p)
	}
	if s.Rules, err = (rules.Sources{Fleet: s.Fleet, Epoch: epoch, Window: "4", K: 15}).Assemble(); err != nil {
		return s, err
	}
	s.Rules.Lexicon = d.lexicon()
	start := s.Rules.Settings.End(1_000_000)
	s.Reports = d.crowd(s.Fleet, start, epoch, reportsPerSecond)
	for at := 10.0; at < stormFor.Seconds(); at += 2 + 6*d.Float64() {
		s.Faults = append(s.Faults, workload.Fault{
			AtS: at, ForS: 2 + 13*d.Float64(), Producer: pick(d, s.Fleet.Producers...).ID, Fault: pick(d, workload.Cut, workload.Kill, workload.Slow),
		})
	}
	for _, at := range []time.Duration{15 * time.Second, 40 * time.Second} {
		s.Failovers = append(s.Failovers, start.Add(at+time.Duration(d.Int64N(int64(10*time.Second)))))
	}
	return s, nil
}

// crowd reports 250 scenes, mostly the 40 that lead. Every fifth epoch another erupts, just before the cut.
func (d dice) crowd(f *fleet.Fleet, start time.Time, epoch time.Duration, perSecond int) (lines []workload.Line) {
	const leaders = 40
	var scenes []report.Report
	for range 250 {
		scenes = append(scenes, report.Report{Text: fmt.Sprintf(pick(d, "fire at %s", "leak at %s", "flooding in %s"), d.name()), Location: new(d.spot())})
	}
	for at := time.Duration(0); at < stormFor; at += time.Second / time.Duration(perSecond) {
		scene, moods := int(leaders*d.Float64()*d.Float64()), int((at+epoch*9/4)/epoch)
		switch roll := d.Float64(); {
		case roll < 0.2 && moods%5 == 0:
			scene = leaders + moods
		case roll > 0.85:
			scene = leaders + d.IntN(len(scenes)-leaders)
		}
		r, home := scenes[scene], pick(d, scene, d.IntN(len(f.Producers)))
		r.ID, r.Reporter = fmt.Sprint(len(lines)), fmt.Sprint("phone ", d.IntN(2000))
		r.Location = &report.Location{Lat: r.Location.Lat + d.NormFloat64()/20_000, Lon: r.Location.Lon + d.NormFloat64()/20_000}
		lines = append(lines, workload.Line{Report: r, Producer: f.Producers[home%len(f.Producers)].ID, Received: start.Add(at)})
	}
	return lines
}
