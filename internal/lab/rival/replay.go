package rival

import (
	"fmt"
	"slices"
	"time"
)

// settling is how many epochs are replayed untimed, while the lanes learn their
// round trips and windows.
const settling = 12

// measure replays a method's scripts, and sums up what they cost.
func (t *trial) measure(name string, scripts []script, c Condition, redundant bool) (Row, error) {
	delays, ipBytes, err := t.replay(scripts, c, redundant)
	if err != nil {
		return Row{}, fmt.Errorf("%s: %w", name, err)
	}
	row := Row{Method: name, Redundant: redundant, Delay: spreadOf(delays), IP: bytesOf(ipBytes, t.Replays)}

	var least []time.Duration
	payload, rounds := 0, 0
	for _, s := range scripts {
		for _, r := range s.rounds {
			if r.afterCut() {
				rounds++
			}
		}
		payload += s.bytes()
		row.Pulled += float64(s.pulled) / float64(len(scripts))
		least = append(least, s.leastDelay(t.logs, t.settings.Epoch()))
	}
	row.Payload, row.Least = float64(payload)/float64(len(scripts)*len(t.logs)), spreadOf(least)[median]
	row.Scores, row.Rounds = row.Payload, float64(rounds)/float64(len(scripts))
	return row, nil
}

// replay goes round the scripts, one an epoch, on links that stay open. It
// returns each timed epoch's delay, and each link's IP bytes over all of them.
func (t *trial) replay(scripts []script, c Condition, redundant bool) (delays []time.Duration, ipBytes []int, _ error) {
	network := t.newNetwork(c, redundant)
	for n := range settling + t.Replays {
		end := t.settings.End(int64(n + 1))
		if n == settling {
			for _, l := range network.links {
				l.hub.bytes, l.cloudlet.bytes = 0, 0
			}
		}
		for _, r := range scripts[n%len(scripts)].rounds {
			if err := network.play(r, end); err != nil {
				return nil, nil, err
			}
		}
		network.runUntil(end)
		delays = append(delays, network.now.Sub(end))
	}
	for _, l := range network.links {
		ipBytes = append(ipBytes, l.hub.bytes+l.cloudlet.bytes)
	}
	return delays[settling:], ipBytes, nil
}

// spreadOf takes percentiles by nearest rank.
func spreadOf(samples []time.Duration) (s Spread) {
	slices.Sort(samples)
	for percent := range s {
		s[percent] = samples[max((len(samples)*percent+99)/100-1, 0)]
	}
	return s
}

func bytesOf(byLink []int, epochs int) Bytes {
	total := 0
	for _, bytes := range byLink {
		total += bytes
	}
	return Bytes{Mean: float64(total) / float64(epochs*len(byLink)), Busiest: float64(slices.Max(byLink)) / float64(epochs)}
}
