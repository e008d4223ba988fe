package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/excerpt"
	"crest/internal/cloudlet/store"
	"crest/internal/model/ranking"
	"crest/internal/ops/client"
)

// farLog is a votes.Log that is fetched from its cloudlet.
type farLog struct {
	ctx      context.Context
	via      *route
	producer ranking.StepProducer
	// reports are those after from, through the producer's cut, once they have been fetched.
	from    uint64
	reports []store.Saved
	// wait says what the fetch is waiting for, and is nil once it is done.
	wait atomic.Pointer[string]
}

func (l *farLog) fetch() (err error) {
	if l.reports, err = l.read(l.from, l.producer.Cut); err == nil {
		l.wait.Store(nil)
	}
	return err
}

// read takes the newest stretch first, which shows whether the log is still the one that was counted.
func (l *farLog) read(after, through uint64) (reports []store.Saved, _ error) {
	for through > after {
		q := excerpt.Question{After: through - min(through-after, excerpt.MostReports), Through: through}
		l.wait.Store(new(fmt.Sprint(through-after, " reports to go")))
		stretch, err := l.stretch(q)
		if err != nil {
			return nil, fmt.Errorf("the reports of cloudlet %s: %w", l.producer.ID, err)
		}
		reports, through = append(stretch, reports...), q.After
	}
	return reports, nil
}

func (l *farLog) stretch(q excerpt.Question) (reports []store.Saved, err error) {
	// A cloudlet that restarts between two pieces may pack its reports otherwise.
	for range 3 {
		var packed []byte
		for size := 1; len(packed) < size; {
			q.Offset = len(packed)
			piece, err := l.piece(q)
			if err != nil {
				return nil, err
			}
			if p := l.producer; q.Through == p.Cut && piece.Hash != p.Hash {
				return nil, errors.New("its log is no longer the one that was counted")
			}
			if packed, size = append(packed, piece.Data...), piece.Size; len(piece.Data) == 0 {
				break
			}
		}
		if reports, err = q.Unpack(packed); err == nil {
			break
		}
	}
	return reports, err
}

// piece asks until it is answered or refused.
func (l *farLog) piece(q excerpt.Question) (*excerpt.Piece, error) {
	var failed *client.Client
	for ok := true; ok; ok = sleep.For(l.ctx, time.Second) {
		hub, err := l.via.hub(l.ctx, failed)
		if err != nil {
			return nil, err
		}
		piece, err := hub.Excerpt(l.ctx, l.producer.ID, q)
		refusal, answered := errors.AsType[*client.Error](err)
		switch {
		case err == nil:
			l.via.bytes.Add(int64(len(piece.Data)))
			return piece, nil
		case !answered:
			failed = hub
		case refusal.Status != http.StatusServiceUnavailable:
			return nil, err
		default:
			l.wait.Store(new(err.Error()))
			if _, err := hub.Get(l.ctx, "/readyz"); err != nil { // It may have been removed, or cut off.
				failed = hub
			}
		}
	}
	return nil, l.ctx.Err()
}

func (l *farLog) Head() uint64 { return l.producer.Cut }

func (*farLog) Dir() string { return "" }

func (l *farLog) Scan(after, through uint64, visit func(store.Saved) error) error {
	earlier, err := l.read(after, min(through, l.from))
	at := func(seq uint64) int {
		i, _ := slices.BinarySearchFunc(l.reports, seq+1, func(s store.Saved, seq uint64) int { return cmp.Compare(s.Seq, seq) })
		return i
	}
	for _, saved := range append(earlier, l.reports[at(after):at(through)]...) {
		if err == nil {
			err = visit(saved)
		}
	}
	return err
}

func (l *farLog) Get(seq uint64) (found store.Saved, err error) {
	if err = l.Scan(seq-1, seq, func(saved store.Saved) error { found = saved; return nil }); err == nil && found.Seq == 0 {
		err = store.ErrNotFound
	}
	return found, err
}
