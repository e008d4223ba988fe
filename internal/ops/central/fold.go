package central

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// Reports holds the raw reports of a fleet.
type Reports interface {
	// Windows returns the votes of each producer, as the reader's rules see them.
	Windows(reader *tally.Reader, producers []ranking.StepProducer) ([]*tally.Window, error)
}

// Fold runs steps one after another, from an empty catalog.
type Fold struct {
	// provisional means that the steps are those of a node that worked by itself.
	provisional bool
	reports     Reports
	rules       map[string]*rules.Rules
	state       *step.State
	// readers are those of the last step, by the versions of its rules and of their vocabulary.
	readers  map[[2]string]*tally.Reader
	names    map[*rules.Rules]rulesNames
	closings *closings
	// answers and labels are by producer.
	answers    map[string]*answers
	labels     map[string]*labels
	unlabelled unlabelled

	// ranked holds the epochs that have a ranking, rising, and snapshots those of
	// them that a later step may need. No later step revises a settled one.
	ranked    []int64
	settled   map[int64]bool
	snapshots map[int64]*step.Snapshot
	// lastRevision is empty unless the steps are known in advance.
	lastRevision map[int64]int
}

// NewFold starts a fold over the reports, given each version of the rules that its steps name.
func NewFold(reports Reports, versions map[string]*rules.Rules) *Fold {
	return &Fold{
		reports: reports, rules: versions, state: step.Start(), names: map[*rules.Rules]rulesNames{}, closings: newClosings(),
		answers: map[string]*answers{}, labels: map[string]*labels{}, settled: map[int64]bool{}, snapshots: map[int64]*step.Snapshot{},
	}
}

// NewFoldOf starts a fold that will be given a cluster's own steps. They may revise even
// a complete ranking, if a clone had answered for one of its cloudlets.
func NewFoldOf(reports Reports, steps *ranking.Steps) *Fold {
	f := NewFold(reports, steps.Rules)
	f.lastRevision = map[int64]int{}
	for _, record := range steps.Steps {
		f.lastRevision[record.Epoch] = max(f.lastRevision[record.Epoch], record.Revision)
	}
	return f
}

// Resume makes the next step start from a checkpoint.
func (f *Fold) Resume(state *step.State) { f.state = state }

// State returns what the next step would start from.
func (f *Fold) State() *step.State { return f.state }

// Pass notes a Rank step, whether or not the fold has run it. Its snapshot may be nil.
func (f *Fold) Pass(record *ranking.Step, snapshot *step.Snapshot) {
	epoch := record.Epoch
	if f.closings.note(record); snapshot != nil {
		for _, scopes := range snapshot.Scopes {
			f.closings.scopes[scopes.Epoch] = scopes
		}
	}
	if at, found := slices.BinarySearch(f.ranked, epoch); !found {
		f.ranked = slices.Insert(f.ranked, at, epoch)
	}
	f.snapshots[epoch], f.settled[epoch] = snapshot, len(record.Missing) == 0 && record.Revision >= f.lastRevision[epoch]
	for _, e := range []int64{epoch - 1, epoch, epoch + 1} {
		if f.settled[e-1] && f.settled[e] && f.settled[e+1] {
			delete(f.snapshots, e)
		}
	}
}

// Outcome is a recomputed ranking.
type Outcome struct {
	// Ranking has the epoch's end as its time of publication.
	Ranking   ranking.Ranking
	Districts []ranking.District
	// Scheme and Windows, one for each producer, tell which reports it counts.
	Scheme  *tally.Scheme
	Windows []*tally.Window

	// top places the ranking's events in the scheme, and then the districts'. The rest is for Ask.
	top      []step.Scored
	source   *source
	snapshot *step.Snapshot
}

// Next runs the next step. A Learn has no outcome.
func (f *Fold) Next(record *ranking.Step) (*Outcome, error) {
	f.label()
	if record.Start != nil {
		f.state, f.provisional = step.Start(), true
		if err := json.Unmarshal(record.Start, f.state); err != nil || f.state.Catalog == nil {
			return nil, fmt.Errorf("step %d starts from no state; save all of /v1/local/steps", record.Index)
		}
	}
	if record.After != nil {
		f.state = step.StartAfter(*record.After)
	}
	if record.Incarnation != nil {
		f.state = step.Reincarnate(f.state, *record.Incarnation)
	}
	if record.Remembered != nil {
		var events step.Remembered
		if err := json.Unmarshal(record.Remembered, &events); err != nil {
			return nil, fmt.Errorf("step %d: %w", record.Index, err)
		}
		f.state = step.Remember(f.state, events)
	}
	source, err := f.sourceFor(record)
	if err != nil {
		return nil, fmt.Errorf("step %d: %w", record.Index, err)
	}
	in := &source.in
	f.closings.note(record)
	if record.Second {
		f.state, err = step.LearnAgain(*in, source)
		return nil, err
	}
	if record.Type == ranking.Learn || record.Type == "" && in.Regular() {
		if f.state, err = step.Learn(*in, source); err != nil || record.Type == ranking.Learn {
			return nil, err
		}
		in.State, in.Prepares = f.state, true
	}
	in.Around, _ = step.Neighbours(f.ranked, record.Epoch, func(epoch int64) (*step.Snapshot, error) { return f.snapshots[epoch], nil })
	if record.Teaching != nil {
		if in.Taught, err = f.teach(record, in.Around); err != nil {
			return nil, fmt.Errorf("step %d: %w", record.Index, err)
		}
	}
	rank := step.Rank
	if record.CountsOnly {
		rank = step.Count
	}
	result, err := rank(*in, source)
	if err != nil {
		return nil, err
	}
	result.Join(in.Rules, record.Joined)
	f.state = result.State
	f.Pass(record, result.Snapshot)
	f.unlabelled = unlabelled{record, result.Snapshot, result.Scheme, source.members}
	outcome := &Outcome{Ranking: result.Publish(record, *in), Districts: result.Districts, Scheme: result.Scheme, Windows: source.windows, top: result.Shown, source: source, snapshot: result.Snapshot}
	if f.provisional {
		outcome.Ranking.Provisional, outcome.Ranking.Complete = true, false
	}
	outcome.Ranking.PublishedAt = outcome.Ranking.EndsAt
	return outcome, nil
}

// teach repeats the part of a step that had other producers.
func (f *Fold) teach(record *ranking.Step, around step.Around) (*step.Lesson, error) {
	earlier := *record
	earlier.Producers = record.Teaching.Producers
	source, err := f.sourceFor(&earlier)
	if err != nil {
		return nil, err
	}
	source.in.Absent, source.in.Around = record.Teaching.Absent, around
	return step.Teach(source.in, source, record.Teaching.Lesson)
}

func (f *Fold) sourceFor(record *ranking.Step) (_ *source, err error) {
	in := step.Input{State: f.state, Archive: f.closings.archive, Epoch: record.Epoch, Prepares: record.Prepares}
	if in.Rules, err = f.version(record.Rules); err != nil {
		return nil, err
	}
	for _, missing := range record.Missing {
		in.Absent = append(in.Absent, missing.ID)
	}
	// alike holds the positions of the producers that read by each version of the rules.
	alike := map[string][]int{}
	for i, p := range record.Producers {
		if err := tally.CheckCuts(p.Cuts, in.Rules.Settings.Window); err != nil {
			return nil, fmt.Errorf("producer %s: %w", p.ID, err)
		}
		in.Producers = append(in.Producers, step.Producer{ID: p.ID, Budget: p.BudgetBytes})
		alike[p.Vocabulary] = append(alike[p.Vocabulary], i)
	}

	s := &source{fold: f, record: record, in: in, windows: make([]*tally.Window, len(in.Producers)), readers: make([]*tally.Reader, len(in.Producers))}
	readers := map[[2]string]*tally.Reader{}
	for _, version := range slices.Sorted(maps.Keys(alike)) {
		readBy, err := f.version(cmp.Or(version, record.Rules))
		if err != nil {
			return nil, err
		}
		key, vocabulary := [2]string{record.Rules, version}, readBy.Vocabulary()
		if readers[key] = f.readers[key]; readers[key] == nil {
			readers[key] = tally.ReaderBy(in.Rules, vocabulary)
		}
		var producers []ranking.StepProducer
		for _, i := range alike[version] {
			if producers = append(producers, record.Producers[i]); version != "" {
				in.Producers[i].Vocabulary = vocabulary.Version
			}
		}
		some, err := f.reports.Windows(readers[key], producers)
		if err != nil {
			return nil, err
		}
		for n, i := range alike[version] {
			s.windows[i], s.readers[i] = some[n], readers[key]
		}
	}
	for i, p := range record.Producers {
		s.answers = append(s.answers, f.answersOf(record.Epoch, p, s.readers[i]))
	}
	f.readers = readers
	return s, nil
}

func (f *Fold) version(name string) (*rules.Rules, error) {
	if f.rules[name] == nil {
		return nil, fmt.Errorf("it names rules %q, which are not given; save all of /v1/steps", name)
	}
	return f.rules[name], nil
}

// Under returns the versions for a fold whose steps all follow r, and name none.
func Under(r *rules.Rules) map[string]*rules.Rules { return map[string]*rules.Rules{"": r} }

// Follow runs a cluster's own steps, and passes on each ranking.
func Follow(reports Reports, steps *ranking.Steps, each func(*Outcome) error) error {
	fold := NewFoldOf(reports, steps)
	for i := range steps.Steps {
		outcome, err := fold.Next(&steps.Steps[i])
		if err == nil && outcome != nil {
			err = each(outcome)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
