package calls

import (
	"cmp"
	"context"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/homeward"
	"crest/internal/model/scene"
)

// CopyTo gives a Register that is to be opened in dir the index as it is now. The two share their blocks.
func (r *Register) CopyTo(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return r.freeze(filepath.Join(dir, indexName))
}

// Admits reports whether a decision would take effect if it were the journal's next entry.
func (r *Register) Admits(ctx context.Context, d *call.Decision) (admits bool, _ error) {
	err := r.viewWhole(ctx, func(x index) error {
		admits = x.check(d) == nil
		return nil
	})
	return admits, err
}

// Adopt commits those of some decisions, made at another node, that the journal lacks. Committing one twice does no harm.
func (r *Register) Adopt(ctx context.Context, decisions []call.Decision) error {
	for i := range decisions {
		d, known := &decisions[i], false
		if err := r.view(func(x index) error { known = x.hasNoted(&d.Effect); return nil }); err != nil || ctx.Err() != nil {
			return ErrBehind
		}
		if known {
			continue
		}
		if _, err := r.journal.AddCalls(&call.Entry{At: d.At, Decision: d, Again: true}); err != nil {
			return err
		}
	}
	return nil
}

// hasNoted reports whether each message that an effect names has its mark.
func (x index) hasNoted(e *call.Effect) bool {
	for messageKey := range scene.Marks(e) {
		if !slices.ContainsFunc(x.storedMessage(messageKey).Marks, func(m scene.Mark) bool { return m.Key == e.Key }) {
			return false
		}
	}
	return true
}

// Watched returns the messages of the rows that come first on the board, up to so many. It leaves out a row that does not fit.
func (r *Register) Watched(most int) (watched []homeward.Watch, _ error) {
	q := &Query{States: lineStates}
	err := r.view(func(x index) error {
		watched = nil
		passed := 0
		for at := range x.slots(q, bookmark{moves: math.MaxUint64 - 1}) {
			found := x.rowAt(at, q)
			if found == nil || len(watched)+found.Items > most {
				if passed++; passed > most {
					break
				}
				continue
			}
			for it := range x.items(found, false) {
				watched = append(watched, homeward.Watch{Key: it.Key, Decisions: len(x.storedMessage(it.Key).Marks)})
			}
		}
		return nil
	})
	return watched, err
}

// DecisionsOn returns the decisions on those of some messages that have more than their watcher knows of, as far as they name them.
func (r *Register) DecisionsOn(watched []homeward.Watch) (decisions []call.Decision, _ error) {
	byKey := map[uint64]*call.Decision{}
	err := r.view(func(x index) error {
		clear(byKey)
		for _, w := range watched {
			marks := x.storedMessage(w.Key).Marks
			for i := 0; len(marks) > w.Decisions && i < len(marks); i++ {
				mark := marks[i]
				if byKey[mark.Key] == nil {
					byKey[mark.Key] = x.decisionOf(mark)
				}
				byKey[mark.Key].Add(call.Cover{State: mark.State, Engaged: mark.Engaged, Incidental: mark.Incidental}, call.Ref{Key: w.Key, As: mark.As})
			}
		}
		return nil
	})
	for d := range maps.Values(byKey) {
		decisions = append(decisions, *d)
	}
	// The newest come first, in case only some can travel.
	slices.SortFunc(decisions, func(a, b call.Decision) int { return cmp.Compare(b.Order, a.Order) })
	return decisions, err
}

// decisionOf returns the decision that has left a mark, but for what it covers.
func (x index) decisionOf(mark scene.Mark) *call.Decision {
	a := x.storedDecision(mark.Key)
	var answer *call.Answer
	if a.Answer != "" {
		answer = &call.Answer{Text: a.Answer} // the node that took it delivers it
	}
	return &call.Decision{
		By: a.By, Note: a.Note, Owner: a.Owner, Ticket: a.Ticket, Answer: answer,
		Effect: call.Effect{Key: mark.Key, At: a.At, Order: mark.Order, After: mark.After, Site: a.Site, Saw: mark.Saw, Undoes: a.Undoes},
	}
}

// Idle reports whether all that has come is committed.
func (c *Collector) Idle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.batches) == 0
}
