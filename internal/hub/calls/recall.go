package calls

import (
	"context"
	"slices"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/plight"
)

// Recall is a message that needs what its sender has left in an ended operation.
type Recall struct {
	Key, Sender uint64
	Received    time.Time
	// DeniesDrill means that they say that it is no drill. ClosedBy has the switches that have left a closed call of theirs behind.
	DeniesDrill bool
	ClosedBy    []operation.ID
}

// Recalls returns those that no entry has among its own. The channel is closed once there may be others.
func (r *Register) Recalls() (all []Recall, changed <-chan struct{}, _ error) {
	_, changed = r.position()
	err := r.view(func(x index) error {
		if r.recent.Load() != nil {
			return ErrBehind
		}
		all = x.recalls()
		return nil
	})
	return all, changed, err
}

func (x index) recalls() (all []Recall) {
	for stored := range x.scan(key(recallsTable), nil, false) {
		m := x.storedMessage(lastNumber(stored.Key()))
		r := Recall{Key: lastNumber(stored.Key()), Sender: call.SenderKey(m.Reporter), Received: m.Received, DeniesDrill: m.DeniesDrill}
		for _, f := range x.formersOf(m) {
			r.ClosedBy = append(r.ClosedBy, operation.ID(f.Switched))
		}
		if r.Sender != 0 {
			all = append(all, r)
		}
	}
	return all
}

// Left is what the sender of a Recall has written in an ended operation.
type Left struct {
	Quotes []*call.Quote
	// Closed has the keys of the origins that stay there.
	Closed []uint64
}

// LeftBehind is for an operation that has ended.
func (r *Register) LeftBehind(ctx context.Context, d Recall, isDrill bool) (left Left, _ error) {
	err := r.viewWhole(ctx, func(x index) error { left = x.leftBehind(d, isDrill); return nil })
	return left, err
}

// leftBehind takes a closed message only if the new one may follow it up. That would have reopened its row.
// Outside a drill, that goes on for a while after the closing.
func (x index) leftBehind(d Recall, isDrill bool) (left Left) {
	read, isTaken := newReader(x, nil), map[uint64]bool{}
	for n := range x.sender(d.Sender).Full + 1 {
		for _, p := range read.thread(threadOf(d.Sender, n)).Parts {
			keys := []uint64{p.First}
			for _, it := range p.Items {
				keys = append(keys, it.Key)
			}
			isRecent := func(k uint64) bool { return d.Received.Sub(read.message(k).Received) <= call.FollowFor }
			r := read.row(p.Row)
			if r != nil && r.State() == call.Closed && !slices.ContainsFunc(keys, isRecent) && (isDrill || d.Received.Sub(timeOfMark(r.Decision().Order)) > call.FollowFor) {
				for _, k := range keys {
					left.Closed = append(left.Closed, call.KeyOf(read.message(k).Origin))
				}
				continue
			}
			for _, k := range keys {
				if m := read.message(k); m.hasCome() && !isTaken[k] && call.SenderKey(m.Reporter) == d.Sender {
					q := call.QuoteOf(m.Producer, m.Call)
					q.Plight.Signs, q.DeniesDrill = q.Plight.Signs&^plight.NoDrill, false
					left.Quotes, isTaken[k] = append(left.Quotes, q), true
				}
			}
		}
	}
	return left
}
