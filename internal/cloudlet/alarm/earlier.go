package alarm

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
)

// A word may be saved before the message that makes it matter: the second part of a text before its
// plea, or a correction before its report. It then travels just ahead of that message.

// mostEarlier is how many of those go ahead of a call. The rest follow it, so that it does not wait for them.
const mostEarlier = usualRun

// leadTime is the time by which a report may lead up to a call. One that an earlier release saved leads up
// to none, since commanders may have closed that call without it.
func leadTime(saved *store.Saved) time.Time {
	if saved.Report.Origin.ID.Upgraded() {
		return saved.Received.Add(-call.LeadIn - stampSlack - time.Second) // A Caller's time is rounded down.
	}
	return saved.Received
}

// wordsBefore returns the earlier reports that must travel with a message, in the turn of its gravity. The message does not wait for one that cannot be read.
func (a *Alarm) wordsBefore(r reader, got *reading, w *word) (words []*item) {
	seqs, err := a.seqsBefore(r, got, w)
	for _, seq := range seqs {
		saved, readErr := a.reports.Get(seq)
		if readErr != nil {
			err = readErr
			continue
		}
		earlier := r.read(a.stamped(saved))
		said, readErr := a.wordOf(r, earlier)
		if said == nil && readErr == nil {
			said, readErr = a.leadingWord(r, earlier)
		}
		if err = errors.Join(err, readErr); said != nil {
			words = append(words, &item{word: *said, seq: seq, turn: int(got.gravity()), due: time.Now()})
		}
	}
	if err != nil {
		a.complaints.Do(func() { slog.Error("cannot read what a caller wrote before", "seq", got.Seq, "error", err) })
	}
	if sender := call.SenderKey(got.Report.Reporter); err != nil && sender != 0 {
		a.visitors.seekLater(call.Caller{Sender: sender, At: got.Received})
	}
	return words
}

func (a *Alarm) seqsBefore(r reader, got *reading, w *word) (seqs []uint64, err error) {
	if mayBeAPlea := w.says == call.Danger || r.mayHideAPlea(got); mayBeAPlea && call.SenderKey(got.Report.Reporter) != 0 {
		seqs, err = a.leadIn(r, got)
	}
	if overtaken := got.Report.Replaced; overtaken && a.held == nil {
		versions, versionsErr := a.Log.Versions(got.Saved)
		for _, version := range versions {
			if isMessage(&version) {
				seqs = append(seqs, version.Seq)
			}
		}
		err = errors.Join(err, versionsErr)
	}
	slices.Sort(seqs)
	return slices.DeleteFunc(slices.Compact(seqs), func(seq uint64) bool { return seq >= got.Seq }), err
}

// leadIn returns the seqs before a call of all that its sender wrote from call.LeadIn before it on, back to a call that took the rest along.
// A call that was carried here may be older than any of them.
func (a *Alarm) leadIn(r reader, plea *reading) (seqs []uint64, failed error) {
	if err := a.history.reach(a.reports, plea.Seq); err != nil {
		return nil, err
	}
	from := plea.Received.Add(-call.LeadIn)
	for seq := range a.history.before(plea.Seq) {
		saved, err := a.reports.Get(seq)
		if err != nil {
			failed = err
			continue
		}
		if savedBefore(&saved, from) {
			break
		}
		earlier := r.read(a.stamped(saved))
		if tookTheRest := earlier.Danger || !plea.Danger && r.mayHideAPlea(earlier); tookTheRest && !earlier.Received.After(plea.Received) {
			break
		}
		if !earlier.Danger && leadTime(&earlier.Saved).After(from) {
			seqs = append(seqs, seq)
		}
	}
	return seqs, errors.Join(failed, a.history.doubt(plea.Seq))
}

// queueEarlier puts in line the words that go with the message at a seq. Its item is nil if the hubs have it. It needs the session's lock.
func (s *session) queueEarlier(seq uint64, it *item, words []*item) {
	// A correction goes again, since it may have gone without what it corrects.
	isQueued := func(word *item) bool { return !s.queueOnce(word.seq) && word.corrects == 0 }
	oldest := max(len(words)-mostEarlier, 0)
	s.queue.trail(seq, slices.DeleteFunc(words[:oldest:oldest], isQueued))
	newest := words[oldest:]
	isGrave := len(newest) > 0 && newest[0].turn < firstTurn && (it == nil || it.turn < firstTurn)
	for _, word := range newest {
		if isGrave && s.queued.has(word.seq) {
			s.queue.promote(s.queue.waitingWith(word.seq), word.turn, word.due)
		}
	}
	if it != nil {
		s.queue.precede(it, slices.DeleteFunc(newest, isQueued))
	} else if isGrave { // The lookout may have sent it alone.
		s.queue.overtakeFor(seq, slices.DeleteFunc(newest, isQueued))
	}
	if seq > s.told {
		s.queue.await(seq)
	}
	if it == nil {
		s.queue.settle([]uint64{seq})
	}
}

// leadingWord returns what a report says that was written just before its sender's call. It is nil for one that only changes photos.
func (a *Alarm) leadingWord(r reader, got *reading) (*word, error) {
	replaced, err := a.replacedBy(r, got)
	if err != nil || replaced.samePlea {
		return nil, err
	}
	return &word{says: saysByItself(got), corrects: replaced.key}, nil
}
