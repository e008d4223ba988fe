// Package step is the centralized computation that defines the right ranking.
// It is what one server holding every report would run each epoch: pure,
// deterministic, and ignorant of links and rounds.
//
// A step learns events from a sample of the reports, scores them exactly, and
// then checks that no guard over the remaining reports is heavy enough to hide
// another. The sample shapes events. It never sets a score.
package step

import (
	"cmp"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
	"crest/internal/step/tally"
)

// Input is everything that a step depends on, but for the reports.
type Input struct {
	Rules *rules.Rules
	State *State
	Epoch int64
	// Producers are by rising ID.
	Producers []Producer
}

// Regular reports whether this is the first step of a new highest epoch. Any
// other is a revision or a late epoch, which may found and extend events, but
// never merges, splits, moves or fades them.
func (in Input) Regular() bool { return in.Epoch > in.State.Epoch }

// reviews reports whether the step may reshape the catalog. When most of the
// fleet has just vanished it waits an epoch or two, unless a ruling is due:
// fading every event only to send them all again would swamp the links just as
// they recover.
func (in Input) reviews() bool {
	return in.Regular() && (len(in.Producers) >= in.State.Quorum || len(in.Rules.Rulings) != in.State.Rulings)
}

// outdatesCatalog reports whether the epoch is so long past that the catalog
// has probably lost events that it ranks.
func (in Input) outdatesCatalog() bool {
	window := int64(in.Rules.Settings.Window)
	return window != rules.WindowAll && in.State.Epoch-in.Epoch >= max(window/2, 2)
}

// Result is the outcome of a step.
type Result struct {
	// State is Input.State itself if the step changed nothing.
	State      *State
	Events     []ranking.Event
	Changes    []ranking.Change
	Totals     map[string]ranking.Total
	Unresolved []ranking.Unresolved
	// Scheme is the one that Events were scored under, and Top places them in it.
	Scheme *tally.Scheme
	Top    []Scored
}

// run is a step in progress.
type run struct {
	Input
	source Source

	catalog *catalog.Catalog
	divided guard.Divided
	// crowdedIn becomes the next State.Divided.
	crowdedIn map[guard.Key]int64
	scheme    *tally.Scheme
	changes   []ranking.Change

	// vocabulary becomes the next State.Vocabulary. Only a review sets it.
	vocabulary string

	evidence evidence
	ahead

	top        Top
	unresolved []ranking.Unresolved
}

// Run computes one step. Its only errors are the source's, and a catalog that
// cannot be encoded.
func Run(in Input, source Source) (*Result, error) {
	r := &run{Input: in, source: source, catalog: in.State.Catalog, divided: guard.Divided{}, crowdedIn: map[guard.Key]int64{}}
	begin := r.keepCatalog
	if in.reviews() {
		begin = r.review
	} else if in.outdatesCatalog() {
		begin = r.recall
	}
	if err := begin(); err != nil {
		return nil, err
	}
	if err := r.settle(); err != nil {
		return nil, err
	}
	return r.result(), nil
}

// review brings the catalog and the divided guards up to date with a uniform
// sample of the window.
func (r *run) review() error {
	if err := r.takeUniformSample(); err != nil {
		return err
	}
	in := r.learnInput()
	r.vocabulary = vocabularyOf(r.Rules)
	in.Reread = r.State.Vocabulary != r.vocabulary || r.State.Version != Version
	r.catalog, r.changes = learn.Review(r.catalog, in)
	return r.keepDivided(r.Epoch - dividedFor)
}

// recall is review for a step that may only add to the catalog.
func (r *run) recall() error {
	if err := cmp.Or(r.keepCatalog(), r.takeUniformSample()); err != nil {
		return err
	}
	return r.grow()
}

func (r *run) keepCatalog() error { return r.keepDivided(0) }

// keepDivided carries over the divided guards that were crowded in the given
// epoch or later.
func (r *run) keepDivided(since int64) error {
	for key, epoch := range r.State.Divided {
		if epoch >= since && !r.divided[key] {
			r.divided[key], r.crowdedIn[key] = true, epoch
		}
	}
	return r.rebuildScheme()
}

func (r *run) learnInput() learn.Input {
	return learn.Input{Rules: r.Rules, Epoch: r.Epoch, Evidence: r.evidence.items, Ranked: r.State.Ranked, Revised: !r.Regular()}
}

// rebuildScheme follows a change of the catalog or of the divided guards.
func (r *run) rebuildScheme() (err error) {
	if r.scheme, err = tally.NewScheme(r.Rules, r.catalog, r.divided); err == nil && r.evidence.matchedTo != r.catalog {
		r.evidence.match(r.scheme)
		r.evidence.matchedTo = r.catalog
	}
	return err
}

// threshold returns the last ranked score, or 0 if the ranking is not full.
func (r *run) threshold() uint64 {
	if k := r.Rules.Settings.K; len(r.top.Events) == k {
		return r.top.Events[k-1].Score
	}
	return 0
}
