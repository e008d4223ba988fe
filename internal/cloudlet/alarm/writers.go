package alarm

import (
	"cmp"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"crest/internal/base/durable"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/step/feature"
)

const (
	// mostRead bounds the reports that one naming goes through.
	mostRead = 2000
	// The name in a report that could help no crew waits for other messages, or for one part in idleNameShare of an epoch.
	idleNameShare = 4
	// A process does not know just how far the last one got, so it names the writers of namedAgain before its cursor.
	namedAgain = call.FollowFor
	// After a cut, the cursor can get days ahead of the names. So namingFile has a Unix second up to which the hubs are done
	// with them. It is renewed once it is namingFileLag behind.
	namingFile    = "named-writers.cache"
	namingFileLag = time.Hour
)

// stretch is the reports of a log after one seq, through another.
type stretch struct{ after, through uint64 }

// naming is how far the hubs are done with a cloudlet's writers. It outlasts a link.
type naming struct {
	mu sync.Mutex
	call.Standing
	// oldest is the time of the first report to name, or zero before the first link.
	oldest time.Time
	done   stretch
	// noted is the time in the namingFile.
	noted time.Time
}

// offers is what has been named on one link.
type offers struct {
	// standing is nil once it has been sent.
	standing *call.Standing
	named    stretch
	// reachesBack means that named has all reports from oldest on.
	oldest      time.Time
	reachesBack bool
	bits        int
	lastAt      time.Time
	// prompt is the last report whose name goes with the next slot. The others have waited since lackingSince, or that is zero.
	prompt       uint64
	lackingSince time.Time
	// open are those that the hub is not done with, and done counts the others.
	open []offer
	done uint64
}

type offer struct {
	// names are whole, and rising.
	names []uint64
	// named is all that had been named with it, at that time.
	named       stretch
	reachesBack bool
	at          time.Time
}

// beginNaming is for a link on which the log is read after a seq.
func (a *Alarm) beginNaming(scanned uint64) offers {
	n := &a.naming
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.oldest.IsZero() {
		if n.oldest = a.timeOf(max(scanned, 1)); a.notesNaming() {
			n.oldest = slices.MinFunc([]time.Time{n.oldest, cmp.Or(a.notedNaming(), n.oldest)}, time.Time.Compare)
			a.noteNaming(n.oldest)
		}
		n.oldest, n.done = n.oldest.Add(-namedAgain), stretch{scanned, scanned}
		n.Standing = call.Standing{Through: uint64(max(n.oldest.UnixMilli(), 0)), DoneUntil: n.oldest}
	}
	return offers{standing: new(n.Standing), named: n.done, oldest: n.oldest, bits: call.MostBits}
}

// lacks reports whether some of the log up to a seq has yet to be named.
func (o *offers) lacks(scanned uint64) bool {
	return o.named.through < scanned || o.named.after > 0 && !o.reachesBack
}

// areDue reports whether some names are worth a packet of their own.
func (o *offers) areDue(now time.Time, epoch time.Duration) bool {
	return o.prompt > o.named.through || o.named.after > 0 && !o.reachesBack || now.Sub(o.lackingSince) >= epoch/idleNameShare-slotOf(epoch)
}

// mayHelpToFind is false only for a report that plainly tells of other people's trouble. If a caller has written it, it can wait.
func mayHelpToFind(got *reading) bool {
	return got.Stance != feature.Happening || got.pleaChance() > 0 || mayBeOfSender(got) || slices.ContainsFunc(got.Phrases, func(p *feature.Phrase) bool { return p.Address })
}

func (o *offers) has(name uint64) bool {
	return slices.ContainsFunc(o.open, func(made offer) bool {
		_, there := slices.BinarySearch(made.names, name)
		return there
	})
}

// nameWriters returns those of the new reports, and then of ever older ones, or nil. It needs the session's lock.
func (a *Alarm) nameWriters(s *session, now time.Time, bytes int) *call.Names {
	o, names, since := &s.offers, []uint64{}, a.now()
	for read := 0; read < mostRead && len(names)*o.bits < 8*bytes && o.lacks(s.scanned); read++ {
		seq, isNew := o.named.after, o.named.through < s.scanned
		if isNew {
			seq = o.named.through + 1
		}
		saved, err := a.reports.Get(seq)
		if err != nil && !errors.Is(err, store.ErrNotFound) { // it is tried again, and no call waits for it
			a.complaints.Do(func() { slog.Error("cannot tell who wrote a report", "seq", seq, "error", err) })
			break
		}
		if isNew {
			o.named.through++
		} else {
			o.named.after--
			o.reachesBack = !saved.Received.IsZero() && saved.Received.Before(o.oldest)
		}
		saved = a.stamped(saved)
		if unknown := a.unknownNames(s, &saved); len(unknown) > 0 {
			names, since = append(names, unknown...), slices.MinFunc([]time.Time{since, saved.Received}, time.Time.Compare)
		}
	}
	if !o.lacks(s.scanned) {
		o.lackingSince = time.Time{}
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	o.open, o.lastAt = append(o.open, offer{names, o.named, o.named.after == 0 || o.reachesBack, a.now()}), now
	writers := make([]call.Writer, len(names))
	for i, name := range names {
		writers[i] = call.WriterOf(name, o.bits)
	}
	return &call.Names{Writers: slices.Compact(writers), Bits: o.bits, Since: since}
}

// unknownNames returns those of a report's sender, unless that is known to have called. One that travels needs only its contact named.
func (a *Alarm) unknownNames(s *session, saved *store.Saved) []uint64 {
	sender := call.SenderKey(saved.Report.Reporter)
	if a.callers.cover(sender, saved.Seq, saved.Received) || a.visitors.wrote(sender, saved.Received) {
		return nil
	}
	return slices.DeleteFunc(namesOf(&saved.Report), func(name uint64) bool { return name == sender && s.queued.has(saved.Seq) })
}

// noteProgress follows news whose callers have all been heard of.
func (a *Alarm) noteProgress(s *session, news *call.News) {
	n, o := &a.naming, &s.offers
	s.mu.Lock()
	defer s.mu.Unlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	o.bits, n.Through = max(cmp.Or(news.Bits, o.bits), call.LeastBits), max(n.Through, news.Through)
	isWhole := false
	for ; o.done < news.Done && len(o.open) > 0; o.done, o.open = o.done+1, o.open[1:] {
		n.done, n.DoneUntil, isWhole = o.open[0].named, o.open[0].at, o.open[0].reachesBack
	}
	if isWhole && a.notesNaming() {
		if until := a.timeOf(n.done.through); until.Sub(n.noted) > namingFileLag {
			a.noteNaming(until)
		}
	}
}

// timeOf returns when a report was saved, or the present for one that has no time or cannot be read.
func (a *Alarm) timeOf(seq uint64) time.Time {
	saved, _ := a.reports.Get(seq)
	return cmp.Or(saved.Received, a.now())
}

// notesNaming is true of the alarm that sends the log to the hubs.
func (a *Alarm) notesNaming() bool { return a.held == nil && !a.skips.Load() }

// notedNaming is zero if the file is lost or damaged.
func (a *Alarm) notedNaming() (until time.Time) {
	text, _ := os.ReadFile(filepath.Join(a.Log.Dir(), namingFile))
	if second, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		until = time.Unix(second, 0)
	}
	return until
}

// noteNaming needs the naming's lock.
func (a *Alarm) noteNaming(until time.Time) {
	if a.naming.noted = until; durable.WriteFile(filepath.Join(a.Log.Dir(), namingFile), strconv.AppendInt(nil, until.Unix(), 10)) != nil {
		slog.Debug("cannot note how far the writers have been named") // The disk's trouble is reported by the log.
	}
}
