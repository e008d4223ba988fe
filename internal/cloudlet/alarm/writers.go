package alarm

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
)

// mostRead bounds the reports that one answer goes through.
const mostRead = 20_000

// naming is how far a cloudlet has named its writers to a hub, which does not tell it of all callers.
type naming struct {
	mu sync.Mutex
	// unsure is when a report may follow a call that the hub left out. It is zero while there is nothing to name.
	unsure span
	// The writers of named have been named on this link, and a hub is done with those of done.
	named, done call.Stretch
	// doneUntil is the time of the newest report that a hub has been done with.
	doneUntil time.Time
}

// nameWriters completes the answer to a question. The log has been read for calls up to scanned.
func (a *Alarm) nameWriters(question, answer *call.Callers, scanned uint64) error {
	n := &a.naming
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case question.Begins():
		n.named = n.done
	case question.Stretch != call.Stretch{}:
		_, at, err := a.writerAt(question.Stretch.Through)
		if err != nil {
			return err
		}
		if at.IsZero() {
			at = a.now()
		}
		n.done, n.doneUntil = question.Stretch, at
	}
	if !question.LeftOut.IsZero() {
		if n.unsure == (span{}) {
			n.named, n.done = call.Stretch{After: scanned, Through: scanned}, call.Stretch{After: scanned, Through: scanned}
		}
		n.unsure = n.unsure.with(span{spanOf(question.LeftOut).from, spanOf(time.UnixMilli(int64(question.Through))).until})
	}
	if n.unsure != (span{}) && question.Room > 0 {
		wider, writers, err := a.widen(n.named, n.unsure, scanned, question.Room)
		switch {
		case err != nil:
			return err
		case wider != n.named:
			n.named, answer.Stretch, answer.Writers = wider, wider, writers
		case n.done == n.named && scanned == a.reports.Head() && a.now().After(n.unsure.until):
			n.unsure = span{}
		}
	}
	answer.Naming, answer.DoneUntil = n.unsure != span{}, n.doneUntil
	return nil
}

// widen takes into a stretch the new reports of a span, and then ever older ones, and returns their writers.
func (a *Alarm) widen(s call.Stretch, of span, scanned uint64, room int) (call.Stretch, []call.Writer, error) {
	writers, read := map[call.Writer]bool{}, 0
	var failed error
	takes := func(seq uint64, beyond func(time.Time) bool) bool {
		if read++; read > mostRead || len(writers) >= room || failed != nil {
			return false
		}
		names, at, err := a.writerAt(seq)
		if failed = err; err != nil || !at.IsZero() && beyond(at) {
			return false
		}
		for _, name := range names {
			writers[call.WriterOf(name)] = true
		}
		return true
	}
	for s.Through < scanned && takes(s.Through+1, of.until.Before) {
		s.Through++
	}
	for s.After > 0 && takes(s.After, of.from.After) {
		s.After--
	}
	return s, slices.Sorted(maps.Keys(writers)), failed
}

// writerAt returns a report's time, and its sender's names unless that is known to have called. Both are zero if the log has lost it.
func (a *Alarm) writerAt(seq uint64) (names []uint64, at time.Time, _ error) {
	saved, err := a.reports.Get(seq)
	if errors.Is(err, store.ErrNotFound) {
		return nil, at, nil
	} else if err != nil {
		return nil, at, fmt.Errorf("looking for writers: %w", err)
	}
	sender, at := call.SenderKey(saved.Report.Reporter), a.stamped(saved).Received
	if a.callers.cover(sender, seq, at) || a.visitors.wrote(sender, at) {
		return nil, at, nil
	}
	return namesOf(&saved.Report), at, nil
}
