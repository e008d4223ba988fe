// Package rival measures crest beside the alternatives: textbook TPUT, sending
// all counts, and shipping the text. It belongs to the benchmark, and the product
// does not import it.
//
// Each method ranks every epoch of a workload from its own encoded messages, and
// is checked against the centralized computation. The sizes and order of those
// messages, a script, are then replayed over the real ranking lane and lossy
// links in virtual time. docs/comparison.md says what that does and does not measure.
package rival

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/fleet"
	"crest/internal/rules"
	"crest/internal/workload"
)

// Options describe a comparison.
type Options struct {
	Rules *rules.Rules
	Fleet *fleet.Fleet
	// Reports are in order of arrival. The comparison covers their epochs.
	Reports []workload.Line
	// Warmup is how many epochs are checked but not measured.
	Warmup int
	// Replays is how many epochs are timed, by going round the measured ones.
	Replays int
	// Burst is the mean length of a run of losses, or zero for independent ones.
	Burst time.Duration
	// Seed decides which packets are lost.
	Seed uint64
}

// A method returns a script for each of the trial's epochs, or an error if one
// of its rankings is wrong.
type method struct {
	name string
	play func(*trial) ([]script, error)
}

var methods = []method{
	{"crest", playCrest},
	{"tput", byEpoch(playTPUT)},
	{"counts", byEpoch(playCounts)},
	{"counts_ahead", byEpoch(playCountsAhead)},
	{"text", playText},
}

// Compare measures every method, with the lane's redundancy and without.
func Compare(o Options) (*Comparison, error) {
	t, err := newTrial(o)
	if err != nil {
		return nil, err
	}
	c := &Comparison{Cloudlets: len(t.logs), Epochs: len(t.epochs), Measured: len(t.epochs) - o.Warmup, Replays: o.Replays}
	scripts := make([][]script, len(methods))
	for i, m := range methods {
		if scripts[i], err = m.play(t); err != nil {
			return nil, fmt.Errorf("%s: %w", m.name, err)
		}
		c.Checked += len(scripts[i])
	}
	c.Rows, err = each(2*len(methods), func(i int) (Row, error) {
		return t.measure(methods[i/2].name, scripts[i/2][o.Warmup:], i%2 == 0)
	})
	return c, err
}

// byEpoch makes a method of one that needs nothing from the epoch before.
func byEpoch(play func(*epoch) (script, error)) func(*trial) ([]script, error) {
	return func(t *trial) ([]script, error) {
		return each(len(t.epochs), func(i int) (script, error) {
			s, err := play(t.epochs[i])
			if err != nil {
				return s, fmt.Errorf("epoch %d: %w", t.epochs[i].Ranking.Epoch, err)
			}
			return s, nil
		})
	}
}

// each returns f(0) to f(n-1), computed on all cores. It starts with the last,
// which tend to take longest.
func each[T any](n int, f func(i int) (T, error)) ([]T, error) {
	results := make([]T, n)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range slices.Backward(results) {
		group.Go(func() (err error) {
			results[i], err = f(i)
			return err
		})
	}
	return results, group.Wait()
}
