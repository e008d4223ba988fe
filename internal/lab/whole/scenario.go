package whole

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"crest/internal/lab/bench"
	"crest/internal/lab/history"
	"crest/internal/lab/torture"
)

// These stand for the Choices that are zero.
const (
	// TrueEpoch is the length of an epoch in the field.
	TrueEpoch    = 5 * time.Minute
	UsualEpochs  = 7
	UsualReports = 100
)

// Scenario is all that decides a run.
type Scenario struct {
	Cluster torture.Cluster
	Load    torture.Load
	// Keep is a real folder that gets the record, the settings and the logs, unless it is empty.
	Keep string
	// Bench, if set, is run in place of the torture.
	Bench *bench.Options
	// Season has the cluster go through several operations, in place of the torture.
	Season bool
}

// Choices are what a user may fix of a scenario. The seed decides those that are zero.
type Choices struct {
	Hubs, Cloudlets int
	Epoch           time.Duration
	// Epochs is how long the faults last, and Reports how many are sent in each epoch.
	Epochs, Reports int
	// Stretch is as in torture.Load.
	Stretch int
	// Faults are the kinds to draw from. They leave out the features that bring faults of their own, unless With names those.
	Faults []string
	// With lists some of Features.
	With []string
	// Only is as in torture.Cluster.
	Only []int
	// Season is as in Scenario.
	Season bool
}

// Features are those of a torture that a scenario may have or lack. With "far", the hubs are as far from one another as from the cloudlets.
var Features = []string{"apart", "shared", "detours", "districts", "splits", "far"}

// Check says what is wrong with the choices.
func (c Choices) Check() error {
	for _, feature := range c.With {
		if !slices.Contains(Features, feature) {
			return fmt.Errorf("there is no feature %q; choose from %s", feature, strings.Join(Features, ","))
		}
	}
	if min(c.Hubs, c.Cloudlets, c.Epochs, c.Reports, c.Stretch) < 0 || c.Epoch < 0 || c.Cloudlets == 1 {
		return errors.New("a scenario needs at least two cloudlets, and no number below 0")
	}
	return nil
}

// Draw returns a seed's scenario.
func (c Choices) Draw(seed uint64) Scenario {
	dice := rand.New(rand.NewPCG(seed, 0x5ce0a210))
	has := map[string]bool{}
	for _, feature := range Features {
		has[feature] = dice.IntN(3) == 0 && c.With == nil && c.Faults == nil
	}
	for _, feature := range c.With {
		has[feature] = true
	}
	epoch := cmp.Or(c.Epoch, TrueEpoch)
	length := time.Duration(cmp.Or(c.Epochs, UsualEpochs)) * epoch
	s := Scenario{
		Season: c.Season,
		Cluster: torture.Cluster{
			Hubs: cmp.Or(c.Hubs, []int{1, 3, 3}[dice.IntN(3)]), Cloudlets: cmp.Or(c.Cloudlets, 4+dice.IntN(2)), Mirrors: 2,
			Epoch: epoch, RoundTrip: 600 * time.Millisecond, Window: "4", K: 5 + 5*dice.IntN(3),
			Faults: c.Faults, LongestFault: length / 3, Only: c.Only, Apart: has["apart"], Shared: has["shared"], Detours: has["detours"],
		},
		Load: torture.Load{
			Seed: seed, For: length, Rate: float64(cmp.Or(c.Reports, UsualReports)) / epoch.Seconds(),
			Stretch: c.Stretch, Denials: 0.04, Splits: has["splits"], Districts: has["districts"],
		},
	}
	if c.Season {
		s.Cluster.Apart, s.Cluster.Shared, s.Cluster.Detours = false, false, false
	}
	if has["far"] && s.Cluster.Hubs > 1 {
		s.Cluster.HubRoundTrip = s.Cluster.RoundTrip
	}
	if c.Faults == nil {
		s.Cluster.Faults = torture.SimulatedFaultKinds()
	}
	return s
}

// Outcome is what became of a scenario.
type Outcome struct {
	// Digest is the same for two runs that have the same record, and sent the same bytes at the same times.
	Digest string
	// Failure says why the run has no verdict, if it has none.
	Failure    string
	Violations []history.Violation
	// Judged counts the cases that could have broken each promise.
	Judged map[history.Promise]int
	// Faults are those that were inflicted.
	Faults []history.Fault
	// Summary is the judge's account, or a benchmark's figures.
	Summary string
	// Lasted is in virtual time, and CPU in real time.
	Lasted, CPU time.Duration
}

// Failed reports whether the run has no verdict, or broke a promise.
func (o Outcome) Failed() bool { return o.Failure != "" || len(o.Violations) > 0 }

// FailsLike reports whether a run has failed in the same way as another: without a verdict, or by that one's first broken promise.
func (o Outcome) FailsLike(other Outcome) bool {
	if other.Failure != "" {
		return o.Failure != ""
	}
	return slices.ContainsFunc(o.Violations, func(v history.Violation) bool { return v.Promise == other.Violations[0].Promise })
}
