package ranking

import (
	"encoding/json"

	"crest/internal/model/fork"
	"crest/internal/model/rules"
)

// Steps is all that an outsider needs, beside the raw reports, to recompute
// every ranking.
type Steps struct {
	// Version is the version of the computation that made the steps from epoch
	// VersionFrom on. Another made those before, and all if it is zero.
	Version     int   `json:"version,omitempty"`
	VersionFrom int64 `json:"version_from,omitempty"`
	// Rules holds each version of the rules that a step names.
	Rules map[string]*rules.Rules `json:"rules"`
	// Steps are in ledger order.
	Steps []Step `json:"steps"`
}

// StepType says which of the two computations a step is.
type StepType string

// A Learn step decides what the events are, from the reports up to its producers'
// learning cuts. A Rank step counts, and gives a ranking. A step without a type
// is a Rank step, which learns first if its epoch is new.
const (
	Learn StepType = "learn"
	Rank  StepType = "rank"
)

// Step is the input of one change of the catalog, or of one published ranking.
type Step struct {
	// Index counts steps from 1, in ledger order.
	Index uint64   `json:"index"`
	Type  StepType `json:"type,omitempty"`
	Epoch int64    `json:"epoch"`
	// Revision is that of the ranking, and zero in a Learn step.
	Revision int `json:"revision"`
	// Rules is the version of the rules.
	Rules     string         `json:"rules"`
	Producers []StepProducer `json:"producers"`
	Missing   []Missing      `json:"missing"`
	// Second is true of an epoch's second Learn step, which only adds what has surged since the first. Its producers' Cut is the second learning cut.
	Second bool `json:"second,omitempty"`
	// Prepares is true of a Rank step that took Learn's samples before it counted.
	Prepares bool `json:"prepares,omitempty"`
	// CountsOnly is true of a Rank step that learnt nothing, since learning had failed.
	CountsOnly bool `json:"counts_only,omitempty"`
	// Teaching is set on a Rank step that lost a cloudlet while the fleet counted again, and kept what it had learnt.
	Teaching *Teaching `json:"teaching,omitempty"`
	// Start, on the first step of a node that is cut off, is the step.State that it began with.
	Start json.RawMessage `json:"start,omitempty"`
	// After, on the first step of an operation that follows another, is what the earlier ones have used.
	After *Incarnation `json:"after_operation,omitempty"`
	// Joined are the announcements of provisional IDs that its ranking has after its own, unless they must wait for a later one.
	Joined []Change `json:"joined,omitempty"`
	// Incarnation is set on the first step after the hubs lost part of their ledger.
	Incarnation *Incarnation `json:"incarnation,omitempty"`
	// Remembered, on that step, is a step.Remembered: the events that the lost steps had added.
	Remembered json.RawMessage `json:"remembered,omitempty"`
}

// Teaching is the fleet that a Rank step learnt from. The step's own producers are some of these.
type Teaching struct {
	Producers []StepProducer `json:"producers"`
	Absent    []string       `json:"absent,omitempty"`
	// Lesson is how often the step had learnt and counted again.
	Lesson int `json:"lesson"`
}

// Sources returns every cloudlet whose reports the step has read.
func (s *Step) Sources() []StepProducer {
	if s.Teaching != nil {
		return s.Teaching.Producers
	}
	return s.Producers
}

// Incarnation holds the highest epoch, event ID and announcement that lost
// steps may have used. Later steps use only higher ones.
type Incarnation struct {
	Epoch      int64  `json:"epoch"`
	LastID     uint64 `json:"last_id"`
	LastChange uint64 `json:"last_change"`
	// KeptEpoch and KeptChange are the newest epoch and announcement that were not lost, or zero.
	KeptEpoch  int64  `json:"kept_epoch,omitempty"`
	KeptChange uint64 `json:"kept_change,omitempty"`
}

// StepProducer is a cloudlet that a step counts, with its cuts.
type StepProducer struct {
	ID string `json:"id"`
	// BudgetBytes is its link's budget, which limits the evidence taken from it.
	BudgetBytes int64 `json:"budget_bytes,omitempty"`
	// Vocabulary is the version of the rules whose lexicon and gazetteer it read
	// its reports by, if those of the step's own had not reached it.
	Vocabulary string `json:"vocabulary,omitempty"`
	// Hash is that of its log at the cut, in a Rank step. It tells the log from a clone's.
	Hash uint64 `json:"hash,omitempty,string"`
	// Doubts are those at the cut, in a Rank step.
	Doubts Doubts `json:"doubts,omitzero"`
	// Censuses are those that it counted by, unless an earlier step has named them.
	Censuses []Census `json:"censuses,omitempty"`
	// LastStep, in a Rank step, is the index of the last ranking that the cloudlet has been told to label its reports by.
	LastStep uint64 `json:"last_step,omitempty"`
	// RemembersFrom, unless it is as before, is the index of the first step whose labels its moves are counted by.
	RemembersFrom uint64 `json:"remembers_from,omitempty"`
	// MovesUnknown is true if it could not say which of its reports the ranking moves.
	MovesUnknown bool `json:"moves_unknown,omitempty"`
	// Labels gives the event of each report, as a tally.Book, if the hub counted its votes while it was away or read
	// by other words. The cloudlet may be unable to work that out again.
	Labels []byte `json:"labels,omitempty"`
	// Excused is true, in a Learn step, if it fell silent before it had given the step's last sample.
	Excused bool `json:"excused,omitempty"`
	Cuts
}

// Census says which of its reports a cloudlet judged under the scope of a resolve or
// mark-false, and how it read them. That is all that it takes to judge them again.
type Census struct {
	Ruling uint64 `json:"ruling"`
	// The reports are those after After, through Through.
	After   uint64 `json:"after,omitempty"`
	Through uint64 `json:"through,omitempty"`
	// Frame is the digest of the frame that it read them by, and Vocabulary the version of the vocabulary.
	// If they are unset, it read as in the first step that needs the census.
	Frame      uint64 `json:"frame,omitempty,string"`
	Vocabulary string `json:"vocabulary,omitempty"`
	// SeenBy, if set, is the vocabulary by which it found where rankings had counted them.
	SeenBy string `json:"seen_by,omitempty"`
	// Late covers the reports that entered the log late.
	Late LateCensus `json:"late,omitzero"`
}

// Cuts returns those of a window that holds just the census's reports.
func (c Census) Cuts() Cuts {
	return Cuts{Cut: c.Through, LearnCut: c.Through, Earlier: []uint64{c.After}}
}

// Cuts are the positions in one cloudlet's log that give its reports their ages.
type Cuts struct {
	// Cut is the last report of the epoch.
	Cut uint64 `json:"cut"`
	// LearnCut is the last report before the epoch's learning cut.
	LearnCut uint64 `json:"learn_cut"`
	// Earlier holds the cuts of the epochs before, newest first, one for each
	// epoch of the window. It is empty when the window holds every report.
	Earlier []uint64 `json:"earlier_cuts,omitempty"`
	// Older is the epoch of the report at Weak, or zero if there is none.
	Older int64 `json:"older_epoch,omitempty"`
	// Closed gives, by the Seq of each resolve or mark-false ruling that was made
	// within the window, the last report saved before it was made.
	Closed map[uint64]uint64 `json:"closed_cuts,omitempty"`
}

// Weak returns the last report that the epoch counts at half its value or less, or
// not at all. Such a report is owed a ranking that gives it its weight.
func (c Cuts) Weak() uint64 {
	if len(c.Earlier) == 0 {
		return 0
	}
	return c.Earlier[(len(c.Earlier)-1)/2]
}

// Gap is a stretch of a log that no ranking has counted: the reports after After,
// through Through. The last of them is of Epoch, or earlier.
type Gap struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
	Epoch   int64  `json:"epoch"`
}

// Mark is how far a cloudlet's log is known to reach: the log's identity, a
// cut, and the log's hash at that cut.
type Mark struct {
	Log  uint64 `json:"log"`
	Cut  uint64 `json:"cut"`
	Hash uint64 `json:"hash"`
	// Heard is the last start of the log that called, and Starts are those of the log that last answered.
	Heard  fork.Start `json:"heard,omitzero"`
	Starts fork.Chain `json:"starts,omitempty"`
	// Shared is the seq up to which this log is the one whose loss was accepted.
	Shared uint64 `json:"shared,omitempty"`
	// Forfeit means that reports are gone whatever log the cloudlet now shows:
	// it gave some up before it had a mark, or a clone of it took some.
	Forfeit bool `json:"forfeit,omitempty"`
	// Refused is the log that last called and was found to lack reports. An acceptance is of that log's loss.
	Refused fork.Branch `json:"refused,omitzero"`
	// Accepted means that an operator has accepted its loss. Cut and Hash are gone then.
	Accepted bool `json:"accepted,omitempty"`
	// Mirrored means that the cloudlet had a mirror when it last called.
	Mirrored bool `json:"mirrored,omitempty"`
	// Taught means that it has held a vocabulary beside the one that it was set up with.
	Taught bool `json:"taught,omitempty"`
	// LastStep and RemembersFrom are as in a StepProducer, after the latest ranking that counted it.
	LastStep      uint64 `json:"last_step,omitempty"`
	RemembersFrom uint64 `json:"remembers_from,omitempty"`
	// Gaps lie before the cut, in order. The list is replaced, never changed.
	Gaps []Gap `json:"gaps,omitempty"`
	// Former are the gaps of the marks whose loss was accepted. They are owed again if this log proves to be what is left of theirs.
	Former []Gap `json:"former,omitempty"`
}

// YieldsToAcceptance reports whether the mark only tells of a loss, so that an accepted one stays in its place.
func (m Mark) YieldsToAcceptance() bool { return m.Refused.Log != 0 && !m.Forfeit }

// Backlog is what the hubs still owe about past epochs.
type Backlog struct {
	// Epochs counts those that wait for a first ranking, or for a revision that
	// counts reports which no ranking has.
	Epochs int `json:"epochs"`
	// Cloudlets have saved reports that no ranking has counted, or may have.
	Cloudlets []Uncounted `json:"cloudlets"`
}

// Uncounted is one cloudlet's part of a Backlog.
type Uncounted struct {
	ID string `json:"id"`
	// Reports is how many the hubs know of. A cloudlet that is still missing may have more.
	Reports uint64 `json:"reports"`
	Missing bool   `json:"missing"`
}
