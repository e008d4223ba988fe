package alarm

import (
	"cmp"
	"log/slog"
	"sort"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/step/feature"
)

// Format 4 sent only some of a caller's later words, took many for all-clears that are none, and missed some pleas.
// So after an upgrade the last hours' calls and words go again, as they are read now.

// rereadFrom returns the seq after which the reports of the keptFor before a seq lie.
func (a *Alarm) rereadFrom(through uint64) uint64 {
	last, err := a.reports.Get(through)
	oldest := a.stamped(last).Received.Add(-keptFor)
	return uint64(sort.Search(int(through), func(i int) bool {
		saved, getErr := a.reports.Get(uint64(i + 1))
		return err == nil && (getErr != nil || !a.stamped(saved).Received.Before(oldest))
	}))
}

// Overlooked is overlookedUpTo, for a log that is about to leave its operation.
func Overlooked(o Options, through uint64) []uint64 { return New(o).overlookedUpTo(through) }

// overlookedUpTo returns, of the last hours' reports up to a seq, the pleas, the possible pleas and the other words of each sender in whom an earlier release
// saw no caller. It leaves out every other sender's calls: those may have travelled as a count, and would count twice.
func (a *Alarm) overlookedUpTo(through uint64) []uint64 {
	const mattersFor = 7 * 24 * time.Hour
	if a.hasLookedBack || through == 0 || a.held != nil {
		return a.overlooked
	}
	if last, err := a.reports.Get(through); err != nil || a.now().Sub(a.stamped(last).Received) > mattersFor {
		return nil
	}
	type sender struct {
		pleads, wasHeard bool
		seqs             []uint64
	}
	r, earlier, senders := a.reader(), feature.NewExtractor(a.Rules()), map[uint64]sender{}
	earlier.MissesCries = true
	err := store.ScanPastDamage(a.reports, a.rereadFrom(through), through, func(saved store.Saved) error {
		if !isMessage(&saved) {
			return nil
		}
		got, key := r.read(a.stamped(saved)), cmp.Or(call.SenderKey(saved.Report.Reporter), ^saved.Seq)
		s := senders[key]
		s.seqs = append(s.seqs, saved.Seq)
		s.wasHeard = s.wasHeard || got.Danger && (saved.Report.Danger || earlier.Extract(&saved.Report, nil).Danger)
		s.pleads = s.pleads || got.Danger || got.pleaChance() > 0 || r.mayHideAPlea(got) && !got.Unread
		senders[key] = s
		return nil
	}, func(uint64) {})
	if err != nil {
		slog.Error("cannot look for pleas that an earlier release has missed", "error", err)
		return nil
	}
	for _, s := range senders {
		if s.pleads && !s.wasHeard {
			a.overlooked = append(a.overlooked, s.seqs...)
		}
	}
	a.hasLookedBack = true
	return a.overlooked
}
