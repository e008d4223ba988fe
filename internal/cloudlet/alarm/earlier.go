package alarm

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
)

// A word may be saved before the message that makes it matter: the second part of a text before its
// plea, or a correction before its report. It then travels just ahead of that message.

// mostEarlier is how many of a sender's last reports a call takes along.
const mostEarlier = usualRun

// written is a report's place in the log, and its time.
type written struct {
	seq uint64
	at  time.Time
}

// unsent has the last reports of each device that has written within a call.LeadIn, and had not called.
type unsent struct {
	bySender map[uint64][]written
	// pruneAt is the size at which it next forgets the oldest.
	pruneAt int
}

func (u *unsent) note(saved *store.Saved) {
	sender := call.SenderKey(saved.Report.Reporter)
	if sender == 0 {
		return
	}
	if len(u.bySender) >= u.pruneAt {
		oldest := saved.Received.Add(-time.Hour) // a new link may go back that far
		maps.DeleteFunc(u.bySender, func(_ uint64, last []written) bool { return last[len(last)-1].at.Before(oldest) })
		u.pruneAt = 2*len(u.bySender) + remembered
	}
	last := u.bySender[sender]
	if i, there := slices.BinarySearchFunc(last, saved.Seq, func(w written, seq uint64) int { return cmp.Compare(w.seq, seq) }); !there {
		last = slices.Insert(last, i, written{saved.Seq, leadTime(saved)})
		u.bySender[sender] = last[max(len(last)-mostEarlier, 0):]
	}
}

// leadTime is the time by which a report may lead up to a call. One that an earlier release saved leads up
// to none, since commanders may have closed that call without it.
func leadTime(saved *store.Saved) time.Time {
	if saved.Report.Origin.ID.Upgraded() {
		return saved.Received.Add(-call.LeadIn)
	}
	return saved.Received
}

// wordsBefore returns the earlier reports that must travel with a message. The message does not wait for one that cannot be read.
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
			said, readErr = a.leadingWord(r, earlier, got)
		}
		if err = errors.Join(err, readErr); said != nil {
			words = append(words, &item{word: *said, seq: seq, due: time.Now()})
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
	if sender := call.SenderKey(got.Report.Reporter); w.says == call.Danger && sender != 0 {
		err = a.recall(r, got)
		for _, earlier := range a.unsent.bySender[sender] {
			if got.Received.Sub(earlier.at) < call.LeadIn {
				seqs = append(seqs, earlier.seq)
			}
		}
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

// leadingWord returns what a report says that was written just before its sender's call. It is nil for one that only changes photos.
func (a *Alarm) leadingWord(r reader, got, plea *reading) (*word, error) {
	replaced, err := a.replacedBy(r, got)
	if err != nil || replaced.samePlea {
		return nil, err
	}
	w := &word{says: call.FollowUp, corrects: replaced.key}
	return r.wordOnCall(w, got, caller{kinds: plea.Kinds}, false), nil
}
