package store

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

// One log serves all operations, so receipts, the mirror and the checks for lost reports go on as they were.
// Each operation has a share of it. Readers see only the running one's share, and every other report as they see a void.

// share is the part of a log that belongs to one operation, as far as the next one's Floor.
type share struct {
	Operation operation.ID `json:"operation"`
	// Floor is the last report of earlier operations. No cut lies before it.
	Floor uint64 `json:"floor"`
	// Began is the last report that was saved before it began. The steps of the one before may have read that far.
	Began uint64 `json:"began,omitempty"`
	operation.Warning
	// Kept are the earlier reports that it has too, for the sake of their calls. They count in none of its rankings.
	Kept seqList `json:"kept,omitempty"`
	// HasCalls means that it has any of an earlier operation's, among those or after the Floor.
	HasCalls bool `json:"has_calls,omitempty"`
	// Counted are reports after the Floor that an earlier operation has counted, and so stay there.
	Counted stretches `json:"counted,omitempty"`
	// Overlooked and Recalled go to the hubs although their cursor has passed them, and stood at Sent.
	// An earlier release has passed over the first. The others are closed calls whose senders have written since.
	Overlooked seqList `json:"overlooked,omitempty"`
	Recalled   seqList `json:"recalled,omitempty"`
	Sent       uint64  `json:"sent,omitempty"`
	// Denials are as in an operation.Progress.
	Denials seqList `json:"denials,omitempty"`
	// Words are an ended operation's recent reports. They stay there, but until that is purged one may still go to the hubs with its sender's call.
	Words stretches `json:"words,omitempty"`
	// Settled are reports that it has only for their votes, or for an answer. Their calls were closed.
	Settled seqList `json:"settled,omitempty"`
	// Fetched are those of the Kept that it has taken after the switch. The hubs never had the Lacked among them.
	Fetched   seqList `json:"fetched,omitempty"`
	Lacked    seqList `json:"lacked,omitempty"`
	LastFetch int64   `json:"last_fetch,omitempty"`
	// Reopened are those of the Fetched that are of a real operation. Their senders' words have come after the switch.
	Reopened seqList `json:"reopened,omitempty"`
}

func (s share) has(seq uint64) bool { return s.keeps(seq) || seq > s.Floor && !s.Counted.has(seq) }

func (s share) keeps(seq uint64) bool { return s.Kept.has(seq) }

// next returns the first seq after one that the share may have.
func (s share) next(after uint64) uint64 {
	first := max(after, s.Floor) + 1
	if i, _ := slices.BinarySearch(s.Kept, after+1); i < len(s.Kept) {
		first = min(first, s.Kept[i])
	}
	return first
}

// seqList rises. It is stored as its steps.
type seqList []uint64

func (l seqList) has(seq uint64) bool {
	_, found := slices.BinarySearch(l, seq)
	return found
}

func (l seqList) with(more []uint64) seqList {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(l, more))))
}

func (l seqList) through(last uint64) seqList {
	end, _ := slices.BinarySearch(l, last+1)
	return l[:end]
}

func (l seqList) MarshalJSON() ([]byte, error) {
	var w wire.Writer
	for i, seq := range l {
		if i > 0 {
			seq -= l[i-1]
		}
		w.Uint(seq)
	}
	return json.Marshal([]byte(w))
}

func (l *seqList) UnmarshalJSON(text []byte) error {
	var steps []byte
	err := json.Unmarshal(text, &steps)
	r, seq := wire.NewReader(steps), uint64(0)
	for *l = nil; r.More(); *l = append(*l, seq) {
		seq += r.Uint()
	}
	return cmp.Or(err, r.End())
}

// division is how a log is divided among the operations. It is zero in a cluster's first.
type division struct {
	Operations operation.List `json:"operations,omitempty"`
	// Shares has one for each operation but the first.
	Shares []share `json:"shares,omitempty"`
}

// scope is what a reader in one operation sees.
type scope struct {
	share
	// known ends with that operation.
	known operation.List
}

func (d division) scopeOf(id operation.ID) (s scope) {
	for _, share := range d.Shares {
		if share.Operation <= id {
			s.share = share
		}
	}
	end, _ := d.Operations.Index(id + 1)
	s.known = d.Operations[:end]
	return s
}

// shows reports whether a record that is no void belongs to the scope. A copy of a report from an ended drill
// does not, however late it has come, unless it is kept. Only a copy is stored with its time.
func (s scope) shows(seq uint64, r record) bool {
	if !s.has(seq) || len(s.known) == 0 || s.keeps(seq) {
		return s.has(seq)
	}
	content, _, _ := decodeContent(r.content) // Whoever reads it meets any error.
	return !s.known.WasPlayed(operation.OfReport(&content))
}

// joined returns the division of a log that takes its twin's state.
func (d division) joined(twins division) division {
	if len(twins.Shares) >= len(d.Shares) {
		d.Shares = twins.Shares
	}
	d.Operations = d.Operations.Join(twins.Operations)
	return d
}

// trimmed is for a log whose seqs after keep go to other reports.
func (d division) trimmed(keep uint64) division {
	d.Shares = slices.Clone(d.Shares)
	for i, s := range d.Shares {
		d.Shares[i].Began, d.Shares[i].Unwarned = min(s.Began, keep), min(s.Unwarned, keep)
		d.Shares[i].Floor, d.Shares[i].Counted = min(s.Floor, keep), s.Counted.without(keep, math.MaxUint64)
		d.Shares[i].Kept, d.Shares[i].Overlooked, d.Shares[i].Recalled = s.Kept.through(keep), s.Overlooked.through(keep), s.Recalled.through(keep)
		d.Shares[i].Words, d.Shares[i].Reopened, d.Shares[i].Denials = s.Words.without(keep, math.MaxUint64), s.Reopened.through(keep), s.Denials.through(keep)
		d.Shares[i].Fetched, d.Shares[i].Lacked, d.Shares[i].Settled = s.Fetched.through(keep), s.Lacked.through(keep), s.Settled.through(keep)
	}
	return d
}

// relapsed is for a log that takes in reports which it has held without knowing of the running drill.
func (d division) relapsed(first, last uint64) division {
	if len(d.Shares) > 0 && d.Operations.Running().Drill && first <= last {
		d.Shares = slices.Clone(d.Shares)
		running := &d.Shares[len(d.Shares)-1]
		running.Relapses = append(slices.Clip(running.Relapses), [2]uint64{first, last})
	}
	return d
}

// InOperation has a stopped cloudlet's log read as it was in one operation.
func InOperation(id operation.ID) Option { return func(s *Store) { s.readsIn = &id } }

func (s *Store) scope() scope {
	d := s.current.Load().division
	if s.readsIn != nil {
		return d.scopeOf(*s.readsIn)
	}
	return d.scopeOf(d.Operations.Running().ID)
}

// Floor returns the last report of earlier operations.
func (s *Store) Floor() uint64 { return s.scope().Floor }

// IsOfAnEndedOperation reports whether the report with a seq belongs only to those.
func (s *Store) IsOfAnEndedOperation(seq uint64) bool { return !s.scope().has(seq) }

// IsSettled reports whether the report with a seq was a call that an ended operation has closed.
func (s *Store) IsSettled(seq uint64) bool { return s.scope().Settled.has(seq) }

// ScanWithWords is Scan, but also gives the recent reports of a real operation that has ended, each with isEnded.
func (s *Store) ScanWithWords(after, through uint64, fn func(saved Saved, isEnded bool) error) error {
	running := s.scope()
	wider := running
	if len(running.Words) > 0 && after < running.Began {
		wider.Floor, wider.Counted = min(running.Floor, running.Words[0][0]), running.Counted.with(0, running.Floor)
		for _, stretch := range running.Words {
			wider.Counted = wider.Counted.without(stretch[0], stretch[1])
		}
	}
	return s.scanIn(wider, after, through, func(saved Saved) error { return fn(saved, !running.has(saved.Seq)) })
}

// findShown is disk.find within the running operation, where a sender may use an id again.
func (s *Store) findShown(key retryKey) (uint64, error) {
	seq, err := s.disk.find(key)
	if scope := s.scope(); seq != 0 && len(scope.known) > 0 {
		if r, err := s.disk.record(seq); err != nil || !scope.shows(seq, r) {
			return 0, err
		}
	}
	return seq, err
}

// MayHaveHad reports whether a report that was sent at some time was saved in any operation. Of a purged drill nothing is left to tell, so it had all of its time.
func (s *Store) MayHaveHad(r *report.Report, sent time.Time) (bool, error) {
	list, _ := s.Operations()
	drill, wasPlayed := list.EndedDrillOf(operation.Message{Home: s.Producer(), Received: sent, NoDrill: r.SaysNoDrill()})
	seq, err := s.disk.find(keyOf(own, r.Reporter, r.ID))
	return seq != 0 || wasPlayed && drill.IsPurged(), s.notice(err)
}

// Operations returns those that the log knows, and a channel that is closed when they may have changed.
func (s *Store) Operations() (operation.List, <-chan struct{}) {
	now := s.current.Load()
	return now.Operations, now.redivided
}

// LeftInTheDrill returns, the oldest first, what a sender wrote in the last hours of the operation before, if that was a drill and is not purged.
func (s *Store) LeftInTheDrill(reporter string) (left []Saved, _ error) {
	d := s.current.Load().division
	if len(d.Operations) < 2 || !d.Operations[len(d.Operations)-2].Drill {
		return nil, nil
	}
	const step = 2000
	drill, running := d.scopeOf(d.Operations[len(d.Operations)-2].ID), s.scope()
	since, hasPassed := running.Operation.Time().Add(-call.FollowFor), false
	for through := running.Floor; through > drill.Floor && !hasPassed; through -= min(through, step) {
		var found []Saved
		err := s.scanIn(drill, through-min(through, step), through, func(saved Saved) error {
			isOld := !saved.Received.IsZero() && saved.Received.Before(since)
			if hasPassed = hasPassed || isOld; !isOld && saved.Report.Reporter == reporter && !running.has(saved.Seq) {
				found = append(found, saved)
			}
			return nil
		})
		if left = append(found, left...); err != nil {
			return left, err
		}
	}
	return left, nil
}
