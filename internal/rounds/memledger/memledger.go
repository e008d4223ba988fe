// Package memledger is a rounds.Ledger in memory, for simulations and tests.
package memledger

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
)

// Ledger is not safe for concurrent use.
type Ledger struct {
	// Rules holds every version, by its name.
	Rules    map[string]*rules.Rules
	editions []edition

	steps      uint64
	state      *step.State
	learntBy   *rules.Rules
	marks      map[string]ranking.Mark
	firstEpoch int64
	// losses has, by cloudlet, the last step before its latest accepted loss.
	losses map[string]uint64

	epochs    []int64
	rankings  map[int64]*ranking.Ranking
	snapshots map[int64]*step.Snapshot
	records   map[int64]*ranking.Step
	votes     map[int64][]byte
	// ranked holds every Rank step by its index.
	ranked map[uint64]ranked
}

type ranked struct {
	record   *ranking.Step
	snapshot *step.Snapshot
}

type edition struct {
	rules   *rules.Rules
	version string
	from    int64
}

// New returns an empty ledger.
func New(first *rules.Rules) *Ledger {
	l := &Ledger{
		Rules: map[string]*rules.Rules{}, learntBy: first, marks: map[string]ranking.Mark{},
		rankings: map[int64]*ranking.Ranking{}, snapshots: map[int64]*step.Snapshot{}, records: map[int64]*ranking.Step{},
		votes: map[int64][]byte{}, ranked: map[uint64]ranked{}, losses: map[string]uint64{},
	}
	l.SetRules(first, 0)
	return l
}

// OpenEpoch returns the first epoch, from the given one on, that new rules can affect.
func (l *Ledger) OpenEpoch(epoch int64) int64 {
	if l.state != nil {
		epoch = max(epoch, l.state.Epoch+1, l.state.Learned+1)
	}
	return max(epoch, l.editions[len(l.editions)-1].from)
}

// SetRules adds a version of the rules that holds from an open epoch.
func (l *Ledger) SetRules(r *rules.Rules, from int64) {
	l.editions = append(l.editions, edition{r, r.Version(), from})
	l.Rules[l.Version(r)] = r
}

// Newest returns the newest rules.
func (l *Ledger) Newest() *rules.Rules { return l.editions[len(l.editions)-1].rules }

// Commit takes a step. A Learn has only a record and a state.
func (l *Ledger) Commit(record *ranking.Step, state *step.State, r *ranking.Ranking, snapshot *step.Snapshot, marks map[string]ranking.Mark) {
	if l.steps == 0 {
		l.firstEpoch = record.Epoch
	}
	maps.Copy(l.marks, marks)
	if l.steps, l.state = record.Index, state; record.Type == ranking.Learn {
		l.learntBy = l.RulesFor(record.Epoch)
		return
	}
	if at, found := slices.BinarySearch(l.epochs, r.Epoch); !found {
		l.epochs = slices.Insert(l.epochs, at, r.Epoch)
	}
	l.rankings[r.Epoch], l.snapshots[r.Epoch], l.records[r.Epoch] = new(*r), snapshot, new(*record)
	l.ranked[record.Index] = ranked{l.records[r.Epoch], snapshot}
}

// SaveMarks takes marks between two steps.
func (l *Ledger) SaveMarks(marks map[string]ranking.Mark) {
	for id, mark := range marks {
		mark.Forfeit = mark.Forfeit || l.marks[id].Forfeit
		l.marks[id] = mark
	}
}

// AcceptLoss removes a cloudlet's mark.
func (l *Ledger) AcceptLoss(cloudlet string) {
	l.losses[cloudlet] = l.steps
	delete(l.marks, cloudlet)
}

// Reopen passes the state and the snapshots through JSON, as a restart does. The register of IDs is no part of that text, and is put back.
func (l *Ledger) Reopen() error {
	var stored struct {
		State     *step.State
		Snapshots map[int64]*step.Snapshot
	}
	data, err := json.Marshal(map[string]any{"State": l.state, "Snapshots": l.snapshots})
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if stored.State != nil && stored.State.Catalog != nil {
		stored.State.Catalog.Register = l.state.Catalog.Register
	}
	l.state, l.snapshots = stored.State, stored.Snapshots
	return err
}

// Head implements rounds.Ledger.
func (l *Ledger) Head() (uint64, *step.State, *rules.Rules) { return l.steps, l.state, l.learntBy }

// RulesFor implements rounds.Ledger.
func (l *Ledger) RulesFor(epoch int64) (r *rules.Rules) {
	for _, e := range l.editions {
		if e.from <= epoch {
			r = e.rules
		}
	}
	return r
}

// RulesVersions implements rounds.Ledger.
func (l *Ledger) RulesVersions() (versions []*rules.Rules) {
	for _, e := range l.editions {
		versions = append(versions, e.rules)
	}
	return versions
}

// Version implements rounds.Ledger.
func (l *Ledger) Version(r *rules.Rules) string {
	return l.editions[slices.IndexFunc(l.editions, func(e edition) bool { return e.rules == r })].version
}

// Marks implements rounds.Ledger.
func (l *Ledger) Marks() map[string]ranking.Mark { return maps.Clone(l.marks) }

// LostSince implements rounds.Ledger.
func (l *Ledger) LostSince(cloudlet string, step uint64) bool { return l.losses[cloudlet] >= step }

// Latest implements rounds.Ledger.
func (l *Ledger) Latest() *ranking.Ranking {
	if len(l.epochs) == 0 {
		return nil
	}
	return l.rankings[l.epochs[len(l.epochs)-1]]
}

// Revisable implements rounds.Ledger.
func (l *Ledger) Revisable(epoch int64) (*ranking.Ranking, error) { return l.rankings[epoch], nil }

// IsPartial implements rounds.Ledger.
func (l *Ledger) IsPartial(epoch int64) bool {
	return l.rankings[epoch] != nil && !l.rankings[epoch].Complete
}

// LastStep implements rounds.Ledger.
func (l *Ledger) LastStep(epoch int64) (*ranking.Step, error) { return l.records[epoch], nil }

// Step implements rounds.Ledger, for Rank steps.
func (l *Ledger) Step(index uint64) (*ranking.Step, error) {
	if l.ranked[index].record == nil {
		return nil, fmt.Errorf("step %d gave no ranking", index)
	}
	return l.ranked[index].record, nil
}

// Snapshot implements rounds.Ledger.
func (l *Ledger) Snapshot(index uint64) (*step.Snapshot, error) { return l.ranked[index].snapshot, nil }

// Around implements rounds.Ledger.
func (l *Ledger) Around(epoch int64) (step.Around, error) {
	return step.Neighbours(l.epochs, epoch, func(ranked int64) (*step.Snapshot, error) { return l.snapshots[ranked], nil })
}

// Missed implements rounds.Ledger.
func (l *Ledger) Missed() []int64 {
	return step.Missed(l.state, l.learntBy.Settings, l.firstEpoch, l.epochs)
}

// LeastRevision implements rounds.Ledger.
func (l *Ledger) LeastRevision(int64) int { return 1 }

// KeepVotes implements rounds.VoteStore.
func (l *Ledger) KeepVotes(epoch int64, record []byte) { l.votes[epoch] = record }

// KeptVotes implements rounds.VoteStore.
func (l *Ledger) KeptVotes(epoch int64) []byte { return l.votes[epoch] }
