package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"crest/internal/base/sleep"
	"crest/internal/hub/ranker"
)

// Where each ranking's time went, by the hub's own log and by the kernel's. These explain a delay, and are never a source of figures.

// hubLine is what a hub logs about a ranking. Earlier versions log no stages.
type hubLine struct {
	Time     time.Time
	Msg      string
	Epoch    int64
	Revision int
	Effort   struct {
		Pulled int
		Waits  string
	}
	// Stages are in milliseconds after the epoch's end.
	Stages *struct {
		Learnt, Heard, Computed, Committed int64
		HalfHeard                          int64 `json:"half_heard"`
	} `json:"stages_ms"`
	// These are of a traced step, in Unix milliseconds.
	Computed, Committed int64           `json:",omitempty"`
	Messages            []ranker.Traced `json:",omitempty"`
}

// pressure is how long, in all, some task of the machine had waited for a core or for a disk.
type pressure struct {
	at        time.Time
	cpu, disk time.Duration
}

// samplePressure follows the machine until stop is called. It gives nothing unless the kernel keeps those figures.
func samplePressure() (stop func() []pressure) {
	const period = 25 * time.Millisecond
	ctx, cancel := context.WithCancel(context.Background())
	var samples []pressure
	var sampling sync.WaitGroup
	sampling.Go(func() {
		for proc, err := procfs.NewDefaultFS(); err == nil && sleep.For(ctx, period); {
			cpu, _ := proc.PSIStatsForResource("cpu")
			if disk, _ := proc.PSIStatsForResource("io"); cpu.Some != nil && disk.Some != nil {
				samples = append(samples, pressure{time.Now(), time.Duration(cpu.Some.Total) * time.Microsecond, time.Duration(disk.Some.Total) * time.Microsecond})
			}
		}
	})
	return func() []pressure {
		cancel()
		sampling.Wait()
		return samples
	}
}

// queueing describes the machine's queues between two times.
func (r *record) queueing(from, to time.Time) string {
	find := func(t time.Time) int {
		at, _ := slices.BinarySearchFunc(r.pressure, t, func(p pressure, t time.Time) int { return p.at.Compare(t) })
		return at
	}
	first, last := find(from), find(to)
	if first >= last || last == len(r.pressure) {
		return ""
	}
	a, b := r.pressure[first], r.pressure[last]
	return fmt.Sprintf("; queued for cores %d%%, disk %d%%", 100*(b.cpu-a.cpu)/b.at.Sub(a.at), 100*(b.disk-a.disk)/b.at.Sub(a.at))
}

// slowest describes the timed epochs with the longest delays, a line for each.
func (r *record) slowest() (lines []string) {
	const shown = 8
	delays, epochs := r.rankingDelays(), slices.Clone(r.timed())
	delay := func(e *epochRecord) time.Duration { return delays[e.Number-r.timed()[0].Number] }
	slices.SortStableFunc(epochs, func(a, b *epochRecord) int { return cmp.Compare(delay(b), delay(a)) })
	for _, e := range epochs[:min(len(epochs), shown)] {
		end := r.end(e.Number)
		line := fmt.Sprintf("Time: epoch %d took %d ms", e.Number-r.epochs[0].Number+1, delay(e).Milliseconds())
		if seen, covered := r.covering(e); covered {
			line += r.hubsAccount(seen, seen.At.Sub(end).Milliseconds())
		}
		lines = append(lines, line+r.queueing(end, end.Add(delay(e))))
	}
	return lines
}

// hubsAccount describes the stages of a ranking that was read so many milliseconds after its epoch's end.
func (r *record) hubsAccount(seen sighting, read int64) (account string) {
	for _, hub := range r.hubs {
		for _, line := range hub.Published[seen.Epoch] {
			if line.Revision != seen.Revision {
				continue
			}
			if s := line.Stages; s != nil {
				account = fmt.Sprintf(": answers %d (half by %d), rank %d, commit %d, read %d; learnt at %d",
					s.Heard, s.HalfHeard, s.Computed-s.Heard, s.Committed-s.Computed, read-s.Committed, s.Learnt)
			}
			account += fmt.Sprintf("; revision %d, %d pulled, %s", line.Revision, line.Effort.Pulled, line.Effort.Waits)
		}
	}
	return account
}
