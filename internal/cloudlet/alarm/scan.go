package alarm

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
)

// retryPause is how soon a part of the log that could not be read is tried again.
const retryPause = store.RepairPause / 6

// scan reads the log from a seq on, until ctx ends.
func (a *Alarm) scan(ctx context.Context, s *session, from uint64) {
	var beside sync.WaitGroup
	if a.held == nil && !a.readsOnlyInOrder {
		beside.Go(func() { a.lookOut(ctx, s) })
	}
	if a.held == nil && a.older != nil {
		beside.Go(func() { a.followWithOlder(ctx, s) })
	}
	a.scanning.Lock()
	defer a.scanning.Unlock()
	defer beside.Wait()
	again := append(a.visitors.earlySeqs(), a.overlookedUpTo(s.cursor.Earlier)...)
	if a.held == nil {
		again = append(again, a.Log.Owed(s.cursor.Marks[0].Seq)...)
	}
	s.readAgain(slices.DeleteFunc(again, func(seq uint64) bool { return seq > from })...)
	for fetched := 0; ctx.Err() == nil; {
		a.passed = from
		position, moved := a.reports.Position()
		if all, lacked := a.Log.Fetched(); a.held == nil && len(all)+len(lacked) != fetched {
			fetched = len(all) + len(lacked)
			s.readAgain(all...)
			s.want(slices.Clone(lacked)...)
		}
		var retry <-chan time.Time
		if sought := a.hearOf(s, a.visitors.takeUnsought()); !a.catchUp(s, from) || !sought {
			retry = time.After(retryPause)
		}
		if from >= position.Head {
			select {
			case <-moved:
			case <-s.again:
			case <-retry:
			case <-ctx.Done():
			}
			sleep.For(ctx, scanGap)
			continue
		}
		through, r := min(position.Head, from+scanChunk), a.reader()
		err := store.ScanPastDamage(a.reports, from, through, func(saved store.Saved) error {
			if a.consider(s, r, saved) != nil {
				s.readAgain(saved.Seq) // the calls behind it do not wait
			}
			from = saved.Seq
			return ctx.Err()
		}, func(damaged uint64) { s.readAgain(damaged) })
		if err == nil {
			from = through
		}
		s.mu.Lock()
		s.scanned = from
		s.mu.Unlock()
		signal(s.found)
		signal(a.stirred)
		if err != nil && ctx.Err() == nil {
			slog.Error("cannot look for calls", "after", from, "error", err)
			sleep.For(ctx, retryPause)
		}
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// readAgain has some reports considered once more. The cursor passes none of them meanwhile.
func (s *session) readAgain(seqs ...uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsure, s.doubts = append(s.unsure, seqs...), s.doubts+len(seqs)
	slices.Sort(s.unsure)
	s.unsure = slices.Compact(s.unsure)
	signal(s.again)
}

// catchUp considers the unsure reports that the scan has passed, and reports whether it could read them.
// One that fails holds up no other, and rests for a retryPause.
func (a *Alarm) catchUp(s *session, scanned uint64) bool {
	if time.Since(s.stuckSince) >= retryPause {
		s.stuck, s.stuckSince = seqSet{}, time.Now()
	}
	for from := uint64(0); ; {
		seq, doubts := s.nextUnsure(from)
		if from = seq; seq == 0 || seq > scanned {
			return len(s.stuck) == 0
		}
		saved, err := a.reports.Get(seq)
		if err == nil {
			err = a.consider(s, a.reader(), saved)
		}
		if err != nil && !errors.Is(err, store.ErrNotFound) {
			a.complaints.Do(func() { slog.Error("cannot tell whether a report follows a call", "seq", seq, "error", err) })
			s.stuck.add(seq)
			continue
		}
		s.mu.Lock()
		if heardNothingNew := s.doubts == doubts; heardNothingNew {
			i, _ := slices.BinarySearch(s.unsure, seq)
			copy(s.unsure[1:], s.unsure[:i]) // only stuck ones are before it
			s.unsure = s.unsure[1:]
		}
		s.mu.Unlock()
		signal(s.found)
	}
}

// nextUnsure returns the first unsure report from a seq on that is not stuck, or 0, and the session's doubts.
func (s *session) nextUnsure(from uint64) (seq uint64, doubts int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i, _ := slices.BinarySearch(s.unsure, from)
	for _, seq := range s.unsure[i:] {
		if !s.stuck.has(seq) {
			return seq, s.doubts
		}
	}
	return 0, s.doubts
}

// consider queues a report if it is a call, or a later word, that the hubs lack.
func (a *Alarm) consider(s *session, r reader, saved store.Saved) error {
	if !isMessage(&saved) {
		return nil
	}
	got := r.read(a.stamped(saved))
	if got.Danger {
		a.noteCall(r, got)
	}
	if s.isFromBeforeCalls(&saved) || a.needsNoSending(saved.Seq) {
		return nil
	}
	if s.takeOver(saved.Seq) || s.hubsHave(saved.Seq) {
		if got.Danger { // the words that trail it may not have come
			earlier := a.wordsBefore(r, got, &word{says: call.Danger})
			s.mu.Lock()
			defer s.mu.Unlock()
			s.queueEarlier(got.Seq, nil, earlier)
		}
		return nil
	}
	w, err := a.wordOf(r, got)
	if err != nil && got.Danger {
		w, err = &word{}, nil // it gets a row of its own, and does not wait for the report that it corrects
	}
	if w == nil {
		if mayHelpToFind(got) {
			s.mu.Lock()
			s.offers.prompt = max(s.offers.prompt, got.Seq)
			s.mu.Unlock()
		}
		return errors.Join(err, a.considerDoubt(s, r, got))
	}
	c, notBefore, earlier := r.callWith(got, w), 0, a.wordsBefore(r, got, w)
	if hubsMayHaveIt := saved.Seq <= s.cursor.Reread.Seq; hubsMayHaveIt || w.unread {
		notBefore = chatTurn
	}
	if a.dayIsLow() && c.Gravity() != call.Dying && (c.Bytes() > shortCallBytes || w.unread) {
		notBefore = longRunTurn
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.queueOnce(c.Seq) {
		return nil
	}
	it := s.queue.add(&c, a.voiceOf(got), notBefore, time.Now())
	it.word = *w
	if it.fold == nil && it.turn < longRunTurn {
		s.expect(max(r.hasteOf(got, &c), s.hasteOfFound(&c)), time.Now())
	}
	s.queueEarlier(c.Seq, it, earlier)
	return nil
}

// hasteOfFound hurries a place or a contact that has already waited for the hub's word of its sender. It needs the session's lock.
func (s *session) hasteOfFound(c *call.Call) haste {
	if c.Seq <= s.scanned && c.HelpsToFind() {
		return atOnce
	}
	return nextSlot
}

// isFromBeforeCalls reports whether a release without calls has ranked a report, over an hour before its upgrade.
func (s *session) isFromBeforeCalls(saved *store.Saved) bool {
	return saved.Seq <= s.cursor.OldThrough && saved.Received.Before(s.cursor.OldBefore)
}

// hubsHave reports whether the cursor that began a session names a report beyond its marks.
func (s *session) hubsHave(seq uint64) bool {
	_, done := slices.BinarySearch(s.cursor.Done, seq)
	return done
}

func (a *Alarm) voiceOf(got *reading) voice {
	switch sender := call.SenderKey(got.Report.Reporter); {
	case got.muted:
		return mutedVoice
	case sender != 0 && (a.callers.byKey[sender].first != got.Seq || a.visitors.wrote(sender, got.Received)):
		return callersVoice
	}
	return newVoice
}

func isMessage(saved *store.Saved) bool { return saved.IsMessage() }

// queueOnce notes that a report is being queued, and returns false if it has been before.
func (s *session) queueOnce(seq uint64) bool {
	was := s.queued.has(seq)
	s.queued.add(seq)
	return !was
}
