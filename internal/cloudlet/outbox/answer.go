package outbox

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/homeward"
)

const (
	// The exchanges take at most one part in budgetShare of a link's budget, so that they leave the calls theirs.
	budgetShare = 6
	// overhead is about what an exchange costs in headers and acknowledgements.
	overhead = 100
)

// pace spaces the exchanges. It outlasts a link.
type pace struct {
	mu sync.Mutex
	// paidAt is when the share will have paid for all so far.
	paidAt time.Time
}

func (p *pace) spend(cost time.Duration) (owed time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	owed = max(time.Until(p.paidAt), 0) + cost
	p.paidAt = time.Now().Add(owed)
	return owed
}

// Serve returns the dispatch.Handler for a link with a budget for each epoch. It is Answer, but sends
// what is larger than half an epoch's share in pieces of that size, half an epoch apart, so that no call waits behind it.
func (b *Box) Serve(budget int64, epoch time.Duration) func(context.Context, []byte) ([]byte, error) {
	answer, size := b.Answer(budget, epoch), max(int(budget/budgetShare/2), 1)
	var rest atomic.Pointer[[]byte]
	return func(ctx context.Context, question []byte) (data []byte, err error) {
		if unsent := rest.Swap(nil); len(question) == 0 && unsent != nil {
			if data = *unsent; !sleep.For(ctx, b.pace.spend(epoch/2)-epoch/2) {
				return nil, ctx.Err()
			}
		} else if data, err = answer(ctx, question); len(data) <= size {
			return data, err
		}
		piece, unsent := homeward.Cut(data, size)
		if unsent != nil {
			rest.Store(&unsent)
		}
		return piece, nil
	}
}

// Answer returns what answers each of a link's questions whole.
func (b *Box) Answer(budget int64, epoch time.Duration) func(context.Context, []byte) ([]byte, error) {
	share := max(int(budget/budgetShare), 1)
	costOf := func(bytes int) time.Duration { return epoch * time.Duration(min(bytes, share)) / time.Duration(share) }
	return func(ctx context.Context, question []byte) ([]byte, error) {
		q, err := homeward.DecodeQuestion(question)
		if err == nil {
			err = b.Hear(q)
		}
		if early := b.pace.spend(costOf(len(question))) - epoch/2; early > 0 && !sleep.For(ctx, early) {
			return nil, ctx.Err()
		}
		for err == nil {
			answer, changed := b.news(share / 2)
			if len(answer.Items)+len(answer.Watched)+len(answer.About) > 0 {
				data := answer.Encode()
				b.pace.spend(costOf(len(data) + overhead))
				return data, nil
			}
			select {
			case <-changed:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		return nil, err
	}
}

// news returns about so many bytes. New decisions go first, and those that the hubs have had once go last.
func (b *Box) news(bytes int) (a homeward.Answer, changed <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	a.Items = slices.DeleteFunc(slices.Clone(b.waiting), func(it homeward.Item) bool { return it.Event != nil })
	if len(a.Items) == 0 {
		a.Items = slices.Concat(b.waiting, b.again)
	}
	for a.Items = homeward.Fitting(a.Items, homeward.Packing*bytes); len(a.Items) > 1 && len(a.Encode()) > bytes; {
		a.Items = a.Items[:len(a.Items)*2/3]
	}
	for _, cloudlet := range b.watched {
		w := b.heard[cloudlet]
		w.Cloudlet = cloudlet
		a.Watched = append(a.Watched, w)
	}
	a.About, b.watched = slices.Collect(maps.Values(b.inquiries)), nil
	return a, b.changed
}
