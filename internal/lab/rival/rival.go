// Package rival measures crest beside the alternatives: textbook TPUT, sending
// all counts, and shipping the text. It belongs to the benchmark, and the product
// does not import it.
//
// Each rival ranks every epoch of a workload from its own encoded messages, and
// is checked against the centralized computation. The sizes and order of those
// messages, a script, are then replayed over the real ranking lane and lossy
// links in virtual time. crest itself runs live over such links, in package sim.
// docs/comparison.md says what that does and does not measure.
package rival

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/model/fleet"
	"crest/internal/model/rules"
	"crest/internal/workload"
)

// Options describe a comparison.
type Options struct {
	Rules *rules.Rules
	Fleet *fleet.Fleet
	// Reports are in order of arrival. The comparison covers their epochs.
	Reports []workload.Line
	// Warmup is how many epochs are not measured.
	Warmup int
	// Replays is how many epochs are timed for a rival, by going round the measured ones. Runs is how often crest goes through the workload.
	Replays, Runs int
	// Conditions are what the epochs are replayed under, each in turn.
	Conditions []Condition
	// Seed decides which packets are lost.
	Seed uint64
}

// Condition is the state of every link during a replay.
type Condition struct {
	// Loss, unless it is nil, takes the place of the fleet's own.
	Loss *float64
	// Burst is the mean length of a run of losses, or zero for independent ones.
	Burst time.Duration
}

func (c Condition) String() string {
	loss := "the fleet's loss"
	if c.Loss != nil {
		loss = fmt.Sprintf("%.4g%% loss", 100**c.Loss)
	}
	if c.Burst > 0 {
		return fmt.Sprintf("%s in fades of %v", loss, c.Burst)
	}
	return loss
}

// A method returns a script for each epoch that it ranks, up to the trial's last, or an error if one
// of its rankings is wrong.
type method struct {
	name string
	play func(*trial) ([]script, error)
}

var methods = []method{
	{"tput", byEpoch(playTPUT)},
	{"counts", byEpoch(playCounts)},
	{"counts_ahead", byEpoch(playCountsAhead)},
	{"text", playText},
}

// Compare measures crest and every rival under each condition. The rivals run with the lane's
// redundancy and without.
func Compare(o Options) ([]Comparison, error) {
	t, err := newTrial(o)
	if err != nil {
		return nil, err
	}
	c := Comparison{Cloudlets: len(t.logs), Epochs: len(t.epochs), Measured: len(t.epochs) - o.Warmup, Replays: o.Replays}
	scripts := make([][]script, len(methods))
	for i, m := range methods {
		if scripts[i], err = m.play(t); err != nil {
			return nil, fmt.Errorf("%s: %w", m.name, err)
		}
		c.Checked += len(scripts[i])
	}
	var all []Comparison
	for _, c.Condition = range o.Conditions {
		c.Rows, err = each(2*len(methods), func(i int) (Row, error) {
			return t.measure(methods[i/2].name, scripts[i/2][len(scripts[i/2])-c.Measured:], c.Condition, i%2 == 0)
		})
		if err != nil {
			return nil, fmt.Errorf("at %v: %w", c.Condition, err)
		}
		crest, checked, err := t.measureCrest(c.Condition)
		if err != nil {
			return nil, fmt.Errorf("crest, at %v: %w", c.Condition, err)
		}
		all = append(all, c)
		own := &all[len(all)-1]
		own.Rows, own.Checked = slices.Insert(c.Rows, 0, crest), c.Checked+checked
	}
	return all, nil
}

// byEpoch makes a method of one that needs nothing from the epoch before, and so no warm-up.
func byEpoch(play func(*epoch) (script, error)) func(*trial) ([]script, error) {
	return func(t *trial) ([]script, error) {
		measured := t.epochs[t.Warmup:]
		return each(len(measured), func(i int) (script, error) {
			s, err := play(measured[i])
			if err != nil {
				return s, fmt.Errorf("epoch %d: %w", measured[i].Ranking.Epoch, err)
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
