package rival

import (
	"slices"
	"time"

	"crest/internal/lab/sim"
	"crest/internal/model/fleet"
)

// measureCrest runs the product's own rounds in package sim, over the same lanes and lines. They adapt to what each link
// has carried, so no script can stand for them. It also returns how many rankings equalled the centralized computation.
func (t *trial) measureCrest(c Condition) (row Row, checked int, _ error) {
	s := sim.Scenario{Rules: t.Rules, Fleet: c.applyTo(t.Fleet), Reports: t.Reports, Fade: c.Burst, Standby: true}
	runs, err := each(t.Runs, func(i int) (*sim.Result, error) {
		seeded := s
		seeded.Seed = t.Seed<<16 + uint64(i)
		return sim.Run(seeded)
	})
	if err != nil {
		return row, 0, err
	}
	idle, err := t.keepAlives(c)
	if err != nil {
		return row, 0, err
	}
	var delays []time.Duration
	var payload, learning, rounds, pulled int
	ipBytes := make([]int, len(t.logs))
	for _, run := range runs {
		checked += len(run.Published)
		for _, p := range run.Covering(&s) {
			if p.Epoch < t.epochs[t.Warmup].Ranking.Epoch {
				continue
			}
			traffic := run.Traffic[p.Epoch]
			delays, rounds, pulled = append(delays, p.Delay()), rounds+p.Effort.Rounds, pulled+p.Effort.Pulled
			payload, learning = payload+traffic.Sums+traffic.Votes+traffic.Requests, learning+traffic.Evidence+traffic.Catalog+traffic.Results
			for i, l := range t.logs {
				ipBytes[i] += traffic.PacketsOf[l.ID] + idle[i]/t.Replays
			}
		}
	}
	epochs, links := float64(len(delays)), float64(len(t.logs))
	return Row{
		Method: "crest", Redundant: true, Delay: spreadOf(delays), IP: bytesOf(ipBytes, len(delays)),
		Payload: float64(payload+learning) / epochs / links, Scores: float64(payload) / epochs / links,
		Rounds: float64(rounds) / epochs, Pulled: float64(pulled) / epochs,
	}, checked, nil
}

// keepAlives returns what those take on each link in all replays, since package sim has none. Every
// cloudlet speaks at the learning cut and at the epoch's end, which spares it some, as a rival's messages do.
func (t *trial) keepAlives(c Condition) ([]int, error) {
	speaks := exchange{replies: []parcel{{bytes: 1, ahead: t.settings.Lead()}, {bytes: 1}}}
	scripts, bare := []script{{rounds: []round{slices.Repeat(round{speaks}, len(t.logs))}}}, *t
	bare.noKeepAlives = true
	_, with, err := t.replay(scripts, c, false)
	if err != nil {
		return nil, err
	}
	_, without, err := bare.replay(scripts, c, false)
	for i := range without {
		with[i] -= without[i]
	}
	return with, err
}

// applyTo returns a fleet with the condition's loss, which befalls a mesh at its terminal.
func (c Condition) applyTo(f *fleet.Fleet) *fleet.Fleet {
	if c.Loss == nil {
		return f
	}
	changed := *f
	changed.Producers, changed.Uplinks = slices.Clone(f.Producers), slices.Clone(f.Uplinks)
	for i, p := range f.Producers {
		if p.UplinkID == "" {
			changed.Producers[i].Loss = *c.Loss
		}
	}
	for i := range f.Uplinks {
		changed.Uplinks[i].Loss = *c.Loss
	}
	return &changed
}
