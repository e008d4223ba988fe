package calls

import (
	"context"
	"slices"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/plight"
)

// Denial is a message whose sender says that it is no drill.
type Denial struct {
	Key, Sender uint64
	Received    time.Time
}

// Denials returns those that no entry has among its Recalls. The channel is closed once there may be others.
func (r *Register) Denials() (all []Denial, changed <-chan struct{}, _ error) {
	_, changed = r.position()
	err := r.view(func(x index) error {
		if r.recent.Load() != nil {
			return ErrBehind
		}
		all = x.denials()
		return nil
	})
	return all, changed, err
}

func (x index) denials() (all []Denial) {
	for stored := range x.scan(key(denialsTable), nil, false) {
		m := x.storedMessage(lastNumber(stored.Key()))
		if sender := call.SenderKey(m.Reporter); sender != 0 {
			all = append(all, Denial{lastNumber(stored.Key()), sender, m.Received})
		}
	}
	return all
}

// Left is what the sender of a denial has written in a drill.
type Left struct {
	Quotes []*call.Quote
	// Closed has the keys of the origins that stay there.
	Closed []uint64
}

// LeftBehind is for a drill that has ended.
func (r *Register) LeftBehind(ctx context.Context, d Denial) (left Left, _ error) {
	err := r.viewWhole(ctx, func(x index) error { left = x.leftBehind(d); return nil })
	return left, err
}

// leftBehind takes a closed message only if the denial may follow it up. That would have reopened its row.
func (x index) leftBehind(d Denial) (left Left) {
	read, isTaken := newReader(x, nil), map[uint64]bool{}
	for n := range x.sender(d.Sender).Full + 1 {
		for _, p := range read.thread(threadOf(d.Sender, n)).Parts {
			keys := []uint64{p.First}
			for _, it := range p.Items {
				keys = append(keys, it.Key)
			}
			isRecent := func(k uint64) bool { return d.Received.Sub(read.message(k).Received) <= call.FollowFor }
			if r := read.row(p.Row); r != nil && r.State() == call.Closed && !slices.ContainsFunc(keys, isRecent) {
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
