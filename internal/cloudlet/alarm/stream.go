package alarm

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/model/call"
	"crest/internal/model/dispatch"
)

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
	s.queue.ripen(now)
	waiting, _ := s.queue.waiting(now)
	slotBegins := s.tick(now, slotLeft, waiting > 0 || s.stubsAreDue(now, epoch))
	s.due = s.due || a.Near && waiting > 0 || s.queue.waitingAs(call.Dying) > 0 || a.mustAsk(s)
	lacksNames := s.offers.lacks(s.scanned)
	if lacksNames && s.offers.lackingSince.IsZero() {
		s.offers.lackingSince = now
	}
	mayName := lacksNames && s.delivered() >= s.namesEnd && now.Sub(s.offers.lastAt) >= namesGap*2/3
	namesDue := mayName && slotBegins && s.offers.areDue(now, epoch)
	awaitsSlot := lacksNames || waiting+len(s.queue.folds)+len(s.stubs) > 0
	if readsBacklog := !hurry && a.reports.Head() > s.scanned+scanChunk; readsBacklog {
		return poll, nil
	} else if !s.due && !namesDue && s.offers.standing == nil {
		return s.sleep(now, awaitsSlot), nil
	}
	least, room := a.admitted(s, now)
	if room == 0 || least != call.Ordinary && !s.mustPass(least, now) && !a.mustAsk(s) {
		if s.isFull(call.Ordinary, now) {
			return min(scanGap, slotLeft), nil
		}
		return min(poll, slotLeft), nil
	}
	s.stubsMayLead = namesDue || s.stubsAreDue(now, epoch)
	batch, size, err := a.nextBatch(s, r, least, room, now)
	if err != nil {
		return 0, err
	}
	f := &call.Frame{Standing: s.offers.standing, Batch: batch}
	if s.heldSince[least] = (time.Time{}); size.all < size.room && least == call.Ordinary {
		s.rest()
	}
	if size.all < size.room && batch != nil {
		s.pause(now)
	}
	if least == call.Ordinary && (namesDue || mayName && batch != nil) {
		f.Names = a.nameWriters(s, now, namesBytes)
	}
	if *f == (call.Frame{}) {
		return min(poll, slotLeft), nil
	}
	isAwaited := a.mustAsk(s) || a.departures.isAwaited(s.batched)
	f.Confirm = f.Batch != nil && (a.held != nil || isAwaited || s.sinceAsking >= leastWindow/2)
	data := s.codec.Encode(f)
	end, err := send(data)
	a.chargeLongRuns(size, len(data), now)
	s.noteSent(f, s.batched, len(data), end, now)
	s.offers.standing = nil
	signal(a.stirred)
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
	a.departures.confirm(s.confirm(news.Confirmed, time.Now()))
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
