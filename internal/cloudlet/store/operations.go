package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

// One log serves all operations, so receipts, the mirror and the checks for lost reports go on as they were.
// Each operation has a share of it. Readers see only the running one's share, and every other report as they see a void.

// mostKept bounds a share's Kept, which is written with every commit.
const mostKept = 20_000

// share is the part of a log that belongs to one operation, as far as the next one's Floor.
type share struct {
	Operation operation.ID `json:"operation"`
	// Floor is the last report of earlier operations. No cut lies before it.
	Floor uint64 `json:"floor"`
	// Began is the last report that was saved before it began. The steps of the one before may have read that far.
	Began uint64 `json:"began,omitempty"`
	operation.Warning
	// Kept are the earlier reports that it has too, for the sake of their calls.
	Kept seqList `json:"kept,omitempty"`
}

func (s share) has(seq uint64) bool {
	_, kept := slices.BinarySearch(s.Kept, seq)
	return seq > s.Floor || kept
}

// next returns the first seq after one that the share may have.
func (s share) next(after uint64) uint64 {
	if i, _ := slices.BinarySearch(s.Kept, after+1); i < len(s.Kept) {
		return s.Kept[i]
	}
	return max(after, s.Floor) + 1
}

// seqList rises. It is stored as its steps.
type seqList []uint64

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
// does not, however late it has come. Only a copy is stored with its time.
func (s scope) shows(seq uint64, r record) bool {
	if !s.has(seq) || len(s.known) == 0 {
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
		end, _ := slices.BinarySearch(s.Kept, keep+1)
		d.Shares[i].Began, d.Shares[i].Unwarned = min(s.Began, keep), min(s.Unwarned, keep)
		d.Shares[i].Floor, d.Shares[i].Kept = min(s.Floor, keep), s.Kept[:end]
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

// Follow gives each operation that is new to the log its share. That waits for the hub's clock. mayBePlea sees reports in order.
// Afterwards, whatever was read from the log in an earlier operation must be forgotten.
func (s *Store) Follow(ctx context.Context, order operation.Order, mayBePlea func(*report.Report) bool) error {
	was := s.current.Load().division
	if was.Operations.Covers(order.List) {
		return nil
	}
	term, now := s.term.Load(), division{was.Operations.Join(order.List), slices.Clip(was.Shares)}
	if term.mode != Numbering { // It would wait for a cut, and the hubs take its calls only once it has answered.
		return ErrPaused
	}
	before := now.scopeOf(was.Operations.Running().ID)
	saidDrill := before.known.Running().Drill
	for i, o := range now.Operations {
		if o.ID <= was.Operations.Running().ID {
			continue
		}
		handover, isKnown := order.Handovers[o.ID]
		if !isKnown {
			handover.Drift = o.Drift
		}
		next, err := s.shareAfter(ctx, now.scopeOf(now.Operations[i-1].ID), o.ID, handover, mayBePlea)
		if err != nil {
			return err
		}
		if next.Warning = before.Warning; !saidDrill {
			next.Warning = operation.Warning{Unwarned: s.Head()}
		}
		now.Shares = append(now.Shares, next)
	}
	defer s.awaitTwin()
	return s.changeTime(ctx, func(next state) error {
		if term != s.term.Load() {
			return ErrPaused
		}
		if last := len(now.Shares) - 1; last >= len(was.Shares) && !saidDrill {
			now.Shares[last].Unwarned = next.Head
		}
		next.division = next.joined(now)
		s.families.Purge()
		return s.commit(next)
	})
}

// shareAfter leaves to a drill only what was surely saved before its end. To a real operation, or a drill of which the form said nothing, it leaves only what that has counted.
// Real calls and possible pleas that are carried over, or that the hubs may lack, are kept.
func (s *Store) shareAfter(ctx context.Context, ended scope, id operation.ID, h operation.Handover, mayBePlea func(*report.Report) bool) (share, error) {
	if hash, err := s.Hash(h.Cut); errors.Is(err, ErrNotFound) || err == nil && hash != h.Hash {
		h = operation.Handover{Drift: h.Drift} // The hubs knew another log.
	} else if err != nil {
		return share{}, err
	}
	// Reports whose time is in doubt lie after a cut.
	began, err := s.CutAt(ctx, id.Time())
	sure, failure := s.CutAt(ctx, id.Time().Add(-h.Drift))
	for _, err := range []error{err, failure} {
		if err != nil && !errors.Is(err, ErrNoClock) {
			return share{}, err
		}
	}
	last, floor := ended.known.Running(), min(h.Counted, s.Head())
	if last.Drill && ended.Unwarned < sure {
		floor = sure
	}
	next, callers := share{Operation: id, Floor: max(floor, ended.Floor), Began: began}, map[string]bool{}
	isReal := func(saved *Saved) bool {
		return !last.Drill || ended.Missed(saved.Seq) || callers[saved.Report.Reporter] || saved.Report.SaysNoDrill() ||
			ended.known.WasRealBefore(last.ID, operation.Message{Home: s.Producer(), Received: saved.Received})
	}
	from, carried := h.Sent, slices.Clone(h.Carried)
	for _, stub := range h.Unfetched {
		if saved, err := s.FindOrigin(stub.Origin); err == nil && (isReal(&saved) || saved.Report.CarriedTo(s.Producer())) {
			carried = append(carried, saved.Seq)
		} else if err != nil && !errors.Is(err, ErrNotFound) {
			return share{}, err
		}
	}
	if slices.Sort(carried); len(carried) > 0 {
		from = min(from, max(carried[0], 1)-1)
	}
	err = s.scanIn(ended, from, next.Floor, func(saved Saved) error {
		_, isCarried := slices.BinarySearch(carried, saved.Seq)
		mayLackIt := saved.Seq > h.Sent && isReal(&saved)
		if r := &saved.Report; isCarried || mayLackIt && (callers[r.Reporter] || mayBePlea(r)) {
			next.Kept, callers[r.Reporter] = append(next.Kept, saved.Seq), r.Reporter != ""
		}
		return nil
	})
	if len(next.Kept) > mostKept {
		i, _ := slices.BinarySearch(next.Kept, ended.Floor+1)
		next.Floor, next.Kept = ended.Floor, next.Kept[:i]
	}
	return next, err
}
