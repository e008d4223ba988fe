package carrier

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/store"
	"crest/internal/model/holding"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// lookPause is the least time between two looks at the log for one question, so that a long transfer is told in few answers.
const lookPause = 500 * time.Millisecond

// Holdings answers the hub's questions about carried reports, for as long as the log is not rewritten.
type Holdings struct {
	log   *store.Store
	rules func() *rules.Rules

	mu sync.Mutex
	// copies and own are the origins in the log up to through. It is read only once there is a reason.
	copies, own report.Runs
	through     uint64
	// hasEnded means that own has those of the ended operations too. A hub that missed them would take them for lost.
	hasEnded bool
	lapses   lapses
	returns  returns
	// ordered are the senders of the latest order's copies.
	ordered map[sender]bool
}

// NewHoldings takes the window and the epoch from the rules.
func NewHoldings(log *store.Store, r func() *rules.Rules) *Holdings {
	return &Holdings{log: log, rules: r, lapses: lapses{coming: map[lapse]report.Runs{}}, returns: returns{}}
}

// Answer is a dispatch.Handler.
func (h *Holdings) Answer(ctx context.Context, question []byte) ([]byte, error) {
	q, err := holding.DecodeQuestion(question)
	if err != nil {
		return nil, err
	}
	var answer holding.Answer
	switch {
	case len(q.Send.Copies) > 0:
		answer.Parcel, answer.Through, err = h.parcel(ctx, q.Send)
	case len(q.Ready) > 0:
		answer.Until, err = h.makeReady(ctx, q.Ready, q.Epoch)
	default:
		answer, err = h.await(ctx, q)
	}
	return answer.Encode(), err
}

// await returns what the log holds, once that is news to the hub.
func (h *Holdings) await(ctx context.Context, q holding.Question) (holding.Answer, error) {
	for {
		_, moved := h.log.Position()
		answer, mayLapse, err := h.held(q.Own)
		if err != nil || answer.Digest() != q.Known {
			return answer, err
		}
		select {
		case <-mayLapse:
		case <-moved:
		case <-ctx.Done():
		}
		if !sleep.For(ctx, lookPause) {
			return holding.Answer{}, ctx.Err()
		}
	}
}

// held returns all the copies that could count here, and those of the log's own reports that were asked for or may have counted before they came back.
func (h *Holdings) held(asked report.Runs) (_ holding.Answer, mayLapse <-chan time.Time, _ error) {
	if len(asked) == 0 && !h.log.Carries() {
		return holding.Answer{}, nil, nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	settings := h.rules().Settings
	now, known := h.log.Now()
	err := h.log.Scan(h.through, h.log.Head(), func(saved store.Saved) error {
		switch r := &saved.Report; {
		case !r.CarriedTo(h.log.Producer()):
			if h.own.Add(r.Origin.ID); r.Precedes != 0 && !r.Again && !r.CountedElsewhere {
				h.returns.add(r, settings.EpochOf(cmp.Or(saved.Received, now)))
			}
		case !r.CountedElsewhere:
			h.copies.Add(r.Origin.ID)
			h.lapses.add(r)
		}
		h.through = saved.Seq
		return nil
	})
	if err == nil && len(asked) > 0 && !h.hasEnded {
		err = h.log.ScanEnded(func(saved store.Saved) error {
			if !saved.Report.CarriedTo(h.log.Producer()) {
				h.own.Add(saved.Report.Origin.ID)
			}
			return nil
		})
		h.hasEnded = err == nil
	}
	if known {
		h.lapses.advance(now, h.rules(), h.log.Producer())
	}
	answer := holding.Answer{Held: h.copies.Without(h.lapses.past), Returns: h.returns.inWindow(settings.EpochOf(now), settings)}
	operations, _ := h.log.Operations()
	answer.Doubts = h.lapses.doubtsAfter(operations.Running().ID.Time(), settings)
	for _, bounds := range asked {
		for _, run := range h.own.Within(bounds) {
			answer.Held.AddRun(run)
		}
	}
	for _, r := range answer.Returns {
		if r.Epoch != 0 {
			answer.Held = answer.Held.Union(r.Copies)
		}
	}
	return answer, h.lapses.next(now, settings), err
}

// makeReady saves again the copies that no ranking has counted, if an epoch gives them half their value or less. It returns the last epoch whose window has them all.
func (h *Holdings) makeReady(ctx context.Context, copies report.Runs, epoch int64) (until int64, err error) {
	settings, until := h.rules().Settings, int64(math.MaxInt64/2)
	now, known := h.log.Now()
	if settings.Window == rules.WindowAll {
		return until, nil
	} else if !known {
		return 0, store.ErrNoClock
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	type entry struct {
		seq  uint64
		last int64
		// spare is how many more epochs it must have in the window.
		spare int64
	}
	lastEpochOf := func(received time.Time) int64 { return settings.EpochOf(received) + int64(settings.Window) - 1 }
	newest := map[report.OriginID]entry{}
	err = h.log.Scan(0, h.log.Head(), func(saved store.Saved) error {
		if id := saved.Report.Origin.ID; copies.Has(id) && !saved.Report.Replaced {
			e := entry{saved.Seq, lastEpochOf(cmp.Or(saved.Received, now)), int64(settings.Window / 2)}
			if countedAtHome := !saved.Report.LapsesAt.IsZero() && saved.Report.LapsesIf == 0; countedAtHome {
				e.spare = 0
			}
			newest[id] = e
		}
		return ctx.Err()
	})
	if err != nil {
		return 0, err
	}
	var faded, kept []uint64
	for e := range maps.Values(newest) {
		if e.last-e.spare < min(epoch, lastEpochOf(now)) {
			faded, e.last = append(faded, e.seq), lastEpochOf(now)
		} else {
			kept = append(kept, e.seq)
		}
		until = min(until, e.last)
	}
	slices.Sort(faded)
	return until, h.renew(ctx, faded, kept)
}

// renew saves the faded copies again, and then the denials that end any copies. An earlier release may have imported the kept ones without that.
func (h *Holdings) renew(ctx context.Context, faded, kept []uint64) error {
	before := h.log.Head()
	if err := h.log.Renew(ctx, faded); err != nil {
		return err
	}
	for seq := h.log.Head(); seq > before; seq-- {
		kept = append(kept, seq)
	}
	return newDenials(h.log, h.rules).follow(ctx, kept)
}
