package alarm

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/call"
)

// Skipping returns a question for Stream whose cursor has passed the log's reports up to a seq, unless it is further on.
func (a *Alarm) Skipping(question []byte, through uint64) []byte {
	cursor, err := call.DecodeCursor(question)
	if err != nil { // Stream refuses it.
		return question
	}
	a.skips.Store(true)
	if had := cursor.Marks[0].Seq; a.older != nil && had < through {
		a.older.set(stretch{had, through})
	}
	cursor.Marks[len(cursor.Marks)-1] = a.mark(through)
	return cursor.Encode()
}

// HasSent reports whether a stream has delivered every call among the reports up to a seq, but for those that it holds back on purpose.
func (a *Alarm) HasSent(through uint64) bool {
	s := a.session.Load()
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	queued, _ := s.queue.waiting(time.Now())
	sent, _ := s.onTheirWay()
	return s.scanned >= min(through, a.reports.Head()) && queued+sent == 0
}

// CallsBetween returns the messages among a log's reports after one seq and up to another.
func CallsBetween(ctx context.Context, o Options, after, through uint64) ([]call.Call, error) {
	a := New(o)
	a.Near, a.readsOnlyInOrder = true, true
	reading, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for sleep.For(reading, scanGap) && !a.HasSent(through) {
		}
		stop()
	}()
	got := &gathering{after: after, through: through, now: o.Log.Reckon(time.Now()).Now}
	if err := a.Stream(reading, a.Skipping(new(call.Cursor).Encode(), after), got); !errors.Is(err, context.Canceled) {
		return nil, err
	}
	return got.calls, ctx.Err()
}

// gathering is a dispatch.Stream that ends in memory.
type gathering struct {
	after, through uint64
	now            func() time.Time
	codec          call.Codec
	calls          []call.Call
	bytes          atomic.Int64
}

func (g *gathering) Send(answer []byte) (int64, error) {
	f, err := g.codec.Decode(answer)
	if err == nil && f.Batch != nil {
		f.Batch.Stamp(g.now())
		g.calls = append(g.calls, slices.DeleteFunc(f.Batch.Calls, func(c call.Call) bool { return c.Seq <= g.after || c.Seq > g.through })...)
	}
	return g.bytes.Add(int64(len(answer))), err
}

func (g *gathering) Delivered() int64 { return g.bytes.Load() }

func (*gathering) Notes() <-chan []byte { return nil }
