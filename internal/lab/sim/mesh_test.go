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

// churningMesh has 20 of 40 cloudlets behind one terminal of 128 kbps that nobody has declared. In each
// epoch of 30 s, a third of 250 events give way to new ones, so long before its end.
func churningMesh(t *testing.T, seed uint64, before time.Duration) Scenario {
	const epochs, epoch, events, life = 6, 30 * time.Second, 250, 3
	f := &fleet.Fleet{Uplinks: []fleet.Terminal{{ID: "t", Kbps: 128, RTTMs: 600, Loss: 0.02, QueueBytes: 32_000}}}
	for i := range 40 {
		p := fleet.Producer{ID: fmt.Sprintf("p%03d", i), Lat: 29.33 + float64(i%8)*0.1, Lon: -89.93 - float64(i/8)*0.1, Kbps: 128, UplinkID: "t"}
		if i >= 20 {
			p.Kbps, p.UplinkID, p.RTTMs, p.Loss = []float64{64, 512, 128, 256}[i%4], "", 600, 0.02
		}
		f.Producers = append(f.Producers, p)
	}
	s := Scenario{Seed: seed, Fleet: f, Undeclared: true}
	var err error
	if s.Rules, err = (rules.Sources{Fleet: f, Epoch: epoch, Window: "6", K: 25}).Assemble(); err != nil {
		t.Fatal(err)
	}
	var odds []int
	for event := range events {
		for range 3000 / (event + 3) {
			odds = append(odds, event)
		}
	}
	d, start := dice{rand.New(rand.NewPCG(seed, 9))}, time.Unix(1_800_000_000, 0)
	for at := time.Duration(0); at < epochs*epoch; at += 6 * time.Millisecond {
		event := pick(d, odds...)
		event += events * ((int((at+before)/epoch) + event%life) / life)
		r := reportOf(event, d)
		r.ID = fmt.Sprint("r", at)
		s.Reports = append(s.Reports, workload.Line{Report: r, Producer: pick(d, f.Producers...).ID, Received: start.Add(at)})
	}
	return s
}

// reportOf tells of an event that has a name and a place of its own.
func reportOf(event int, d dice) report.Report {
	own, name := dice{rand.New(rand.NewPCG(uint64(event), 0))}, []byte{}
	for range 4 {
		name = append(name, pick(own, []byte("bdfgklmnprtvz")...), pick(own, []byte("aeiou")...))
	}
	name[0] -= 'a' - 'A'
	near := func(degrees float64) float64 { return degrees + (d.Float64()-0.5)*6e-4 }
	return report.Report{
		Text: fmt.Sprintf([]string{"%s Bridge has collapsed", "Fire at %s Market", "Gas leak at %s School"}[event%3], name),
		Tags: []string{[]string{"bridge", "fire", "gas"}[event%3]},
		Location: &report.Location{
			Lat: near(29.3 + float64(event%250/16)*0.06 + float64(event/250%3)*0.02), Lon: near(-89.9 - float64(event%250%16)*0.06 - float64(event/750)*0.02), AccuracyM: 15,
		},
	}
}

func TestNewEventsBehindAnUndeclaredTerminalDelayNoRanking(t *testing.T) {
	t.Parallel()
	for seed, before := range []time.Duration{time.Second, 9 * time.Second} {
		s := churningMesh(t, uint64(seed), before)
		if delays := everyDelay(t, &s, mustRun(t, s)); delays[len(delays)-1] > 4*time.Second {
			t.Errorf("with new events %v before each end, the rankings were complete after %v", before, delays)
		}
	}
}
