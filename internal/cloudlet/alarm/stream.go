package alarm

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"crest/internal/model/call"
	"crest/internal/model/dispatch"
)

// A hub holds at most about leastWindow bytes of a link's calls that it has yet to commit, or a batch if that is more.
const leastWindow = 8 << 10

// Stream is a dispatch.Streamer. It sends all that follows the question's cursor.
func (a *Alarm) Stream(ctx context.Context, question []byte, link dispatch.Stream) error {
	cursor, err := call.DecodeCursor(question)
	if err != nil {
		return err
	}
	both, ctx := errgroup.WithContext(ctx)
	s := a.begin(ctx, cursor, link.Delivered)
	both.Go(func() error {
		for {
			if err := a.sendFrame(ctx, s, link.Send); err != nil {
				return err
			}
		}
	})
	both.Go(func() error {
		for {
			select {
			case note := <-link.Notes():
				if err := a.hear(s, note); err != nil {
					return err
				}
			case <-ctx.Done():
				return nil
			}
		}
	})
	return both.Wait()
}

// sendFrame sends one, once it is due.
func (a *Alarm) sendFrame(ctx context.Context, s *session, send func([]byte) (int64, error)) error {
	for began := time.Now(); ctx.Err() == nil; {
		wait, err := a.sendIfDue(s, send, time.Since(began) > catchUpWait)
		if wait == 0 || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-s.found:
		case <-time.After(wait):
		}
	}
	return ctx.Err()
}

// sendIfDue returns 0 if it has sent a frame, and else when to try again.
func (a *Alarm) sendIfDue(s *session, send func([]byte) (int64, error), hurry bool) (wait time.Duration, err error) {
	r, now := a.reader(), time.Now()
	epoch := r.Rules.Settings.Epoch()
	namesGap, namesBytes := call.Pace(epoch, a.Uplink.BudgetBytes)
	_, slotLeft := a.timing()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queue.ripen(now) {
		s.haste = max(s.haste, nextSlot)
	}
	waiting, oldest := s.queue.waiting(now)
	slotBegins := s.tick(now, slotLeft, now.Sub(oldest) >= lingerIn(epoch))
	s.due = s.due || a.Near && waiting > 0 || s.queue.waitingAs(call.Dying) > 0 || a.mustAsk(s) || s.stubsAreDue(now, epoch)
	mayName := s.offers.lacks(s.scanned) && s.delivered() >= s.namesEnd
	namesDue := mayName && slotBegins && now.Sub(s.offers.lastAt) >= namesGap
	if readsBacklog := !hurry && a.reports.Head() > s.scanned+scanChunk; readsBacklog || !s.due && !namesDue && s.offers.standing == nil {
		return min(poll, slotLeft), nil
	}
	least, hasRoom := a.admitted(s, now)
	if !hasRoom || least != call.Ordinary && !s.mustPass(least, now) && !a.mustAsk(s) {
		if s.isFull(call.Ordinary, now) {
			return min(scanGap, slotLeft), nil
		}
		return min(poll, slotLeft), nil
	}

	s.stubsMayLead = namesDue || s.stubsAreDue(now, epoch)
	batch, size, err := a.nextBatch(s, r, least, now)
	if err != nil {
		return 0, err
	}
	f := &call.Frame{Standing: s.offers.standing, Batch: batch}
	switch s.heldSince[least] = (time.Time{}); {
	case size.all >= size.room:
	case least == call.Ordinary:
		s.rest(f.Batch != nil)
	case f.Batch != nil:
		s.restUntil = s.slotEnd
	}
	mayName, namesDue = mayName && least == call.Ordinary, namesDue && least == call.Ordinary
	if ridesAlong := mayName && f.Batch != nil && now.Sub(s.offers.lastAt) >= namesGap*2/3; namesDue || ridesAlong {
		f.Names = a.nameWriters(s, now, namesBytes)
	}
	if *f == (call.Frame{}) {
		return min(poll, slotLeft), nil
	}
	isAwaited := a.mustAsk(s) || a.departures.isAwaited(s.batched)
	f.Confirm = f.Batch != nil && (a.held != nil || isAwaited || s.sinceAsking >= s.window()/2)
	data := s.codec.Encode(f)
	end, err := send(data)
	a.chargeLongRuns(size, len(data), now)
	s.noteSent(f, s.batched, len(data), end, now)
	s.offers.standing = nil
	return 0, err
}

// mustPass reports whether a frame should go while ordinary calls wait for room. Ticks gather as they do on any busy link.
func (s *session) mustPass(least call.Gravity, now time.Time) bool {
	return s.offers.standing != nil || s.queue.waitingAs(call.Dying) > 0 || s.queue.waitingAs(least) > 0 && !now.Before(s.restUntil)
}

// hear takes a hub's news.
func (a *Alarm) hear(s *session, note []byte) error {
	news, err := call.DecodeNews(note)
	if err != nil {
		return err
	}
	gap, bytes := call.Pace(a.Rules().Settings.Epoch(), a.Uplink.BudgetBytes)
	s.mu.Lock()
	s.offers.lastAt = s.offers.lastAt.Add(gap * time.Duration(len(note)/bytes)) // where most writers have called, the answers set the pace
	a.departures.confirm(s.confirm(news.Confirmed))
	found := slices.DeleteFunc(news.Found, func(c call.Caller) bool { return !s.offers.has(c.Sender) })
	s.mu.Unlock()
	for _, c := range news.Late {
		if !c.Doubt { // Nobody can have closed that call before now.
			found = append(found, call.Caller{Sender: c.Sender, At: a.now()})
		}
	}
	if !a.hearOf(s, append(found, news.Late...)) {
		signal(s.again)
	}
	a.noteProgress(s, news)
	a.hearWanted(s, news.Wanted)
	return nil
}

// flow keeps a link and a hub from holding many calls. Those would be out of the fair order.
type flow struct {
	batchBytes int
	delivered  func() int64
	// pace lets a backlog have half a batch a second, which is at most a quarter of the link. With more, rankings of short epochs run out of budget.
	pace *rate.Limiter
	// unconfirmed are the frames with a batch that the hub has not said to be committed. frames counts all that were sent.
	unconfirmed []sentFrame
	frames      uint64
	// sinceAsking counts the bytes of those after the last that asked for that.
	sinceAsking int
	// namesEnd is where the last frame with names ends. No more follow until it is delivered.
	namesEnd int64
}

func newFlow(batchBytes int, delivered func() int64) flow {
	return flow{batchBytes: batchBytes, delivered: delivered, pace: rate.NewLimiter(rate.Limit(batchBytes)/2, batchBytes)}
}

func (f *flow) window() int { return max(f.batchBytes, leastWindow) }

type sentFrame struct {
	number       uint64
	bytes, calls int
	end          int64
	at           time.Time
	asks         bool
	seqs         []uint64
}

func (f *flow) noteSent(frame *call.Frame, seqs []uint64, bytes int, end int64, now time.Time) {
	if frame.Names != nil {
		f.namesEnd = end
	}
	if f.frames++; frame.Batch == nil {
		return
	}
	f.pace.ReserveN(now, min(bytes, f.batchBytes))
	f.unconfirmed = append(f.unconfirmed, sentFrame{f.frames, bytes, len(frame.Batch.Calls), end, now, frame.Confirm, seqs})
	if f.sinceAsking += bytes; frame.Confirm {
		f.sinceAsking = 0
	}
}

// confirm returns the reports of the frames that were not confirmed before.
func (f *flow) confirm(frames uint64) (seqs []uint64) {
	for ; len(f.unconfirmed) > 0 && f.unconfirmed[0].number <= frames; f.unconfirmed = f.unconfirmed[1:] {
		seqs = append(seqs, f.unconfirmed[0].seqs...)
	}
	return seqs
}

// isFull reports whether a frame of some gravity must wait for the link, or for a confirmation that has been asked for.
// Each gravity may go half a batch beyond the limits of the next lesser.
func (f *flow) isFull(g call.Gravity, now time.Time) bool {
	all, asked, credit := 0, false, int(call.Ordinary-g)*f.batchBytes/2
	for _, sent := range f.unconfirmed {
		all, asked = all+sent.bytes, asked || sent.asks
	}
	return f.pace.TokensAt(now) <= -float64(credit) || f.onLink() >= f.batchBytes/2+credit || asked && all >= f.window()+credit
}

// onLink counts the bytes of the batches that the link has yet to deliver.
func (f *flow) onLink() (bytes int) {
	delivered := f.delivered()
	for _, sent := range f.unconfirmed {
		if sent.end > delivered {
			bytes += sent.bytes
		}
	}
	return bytes
}

// onTheirWay counts the calls that the link has yet to deliver, and gives the time since which it has had the first.
func (f *flow) onTheirWay() (calls int, since time.Time) {
	delivered := f.delivered()
	for _, sent := range slices.Backward(f.unconfirmed) {
		if sent.end > delivered && sent.calls > 0 {
			calls, since = calls+sent.calls, sent.at
		}
	}
	return calls, since
}

func (f *flow) awaitsCommit() bool { return len(f.unconfirmed) > 0 }
