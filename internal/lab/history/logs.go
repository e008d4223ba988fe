package history

import (
	"maps"
	"net/http"
	"slices"
	"time"
)

// log is what the receipts say that one of a cloudlet's logs holds.
type log struct {
	// Fork is zero, but for Cloudlet, in the first log.
	Fork
	// replaced is when another log took its place, if one did.
	replaced time.Time
	saved    map[uint64]saved
	head     uint64
	// doubtful counts the reports that may be in it without a receipt.
	doubtful int
}

// saved is a report that entered a log at some time from sent to confirmed.
type saved struct {
	*Report
	sent, confirmed time.Time
	// replacedBy is the seq of the whole report, if this is only its first version. The first is the vote, since the whole only adds a photo.
	replacedBy uint64
	// follows is that first seq, in the whole. mayFollow means that the seq may be that of a report without a receipt instead.
	follows   uint64
	mayFollow bool
	// origin is known from a Line, and endedBy is then the seq of what corrects it or saves it again, if anything does.
	origin  string
	endedBy uint64
}

func (j *judge) rebuildLogs() {
	j.logs = map[string][]*log{}
	for _, id := range j.Cloudlets {
		j.addLog(&log{Fork: Fork{Cloudlet: id}, saved: map[uint64]saved{}})
	}
	for _, fork := range j.Forks {
		l := &log{Fork: fork, saved: map[uint64]saved{}, head: fork.Shared}
		for _, parent := range j.logs[fork.Cloudlet] {
			if parent.Log != fork.Parent {
				continue
			}
			maps.Copy(l.saved, parent.saved)
			maps.DeleteFunc(l.saved, func(seq uint64, _ saved) bool { return seq > fork.Shared })
			if !fork.Clone {
				parent.replaced = fork.At
			}
		}
		j.addLog(l)
	}
}

func (j *judge) addLog(l *log) {
	j.logs[l.Cloudlet] = append(j.logs[l.Cloudlet], l)
	for _, r := range j.Reports {
		if r.Cloudlet == l.Cloudlet && r.Log == l.Log {
			j.enter(l, r)
		}
	}
	j.enterLines(l)
	firsts := l.firstVersions()
	strangers := l.head - uint64(len(l.saved)+len(firsts))
	for seq, first := range firsts {
		whole := l.saved[first.replacedBy]
		whole.follows, whole.mayFollow = seq, l.doubtful > 0
		l.saved[first.replacedBy] = whole
	}
	if l.doubtful == 0 {
		maps.Copy(l.saved, firsts) // so the rankings must count each as just that
	}
	if strangers > uint64(l.doubtful) {
		j.fail(Saved, "%s gave receipts up to seq %d, and %d of those numbers belong to no report", l.Cloudlet, l.head, strangers)
	}
}

// firstVersions returns the unknown seqs that a form may have taken. One that breaks off in its photo
// is saved without it, and the retry corrects that.
func (l *log) firstVersions() map[uint64]saved {
	firsts := map[uint64]saved{}
	for _, seq := range slices.Sorted(maps.Keys(l.saved)) {
		s := l.saved[seq]
		brokeOff := func(a Attempt) bool { return a.Status == 0 && a.Sent.Before(s.confirmed) }
		if !s.Form || !s.Photo || seq <= l.Shared || !slices.ContainsFunc(s.Attempts, brokeOff) {
			continue
		}
		for earlier := seq - 1; earlier > 0; earlier-- {
			if other, known := l.saved[earlier]; known && other.confirmed.Before(s.sent) {
				break
			} else if !known && firsts[earlier].Report == nil {
				s.replacedBy = seq
				firsts[earlier] = s
				break
			}
		}
	}
	return firsts
}

func (j *judge) enter(l *log, r *Report) {
	receipts := j.receipts(r)
	if len(receipts) == 0 {
		l.doubtful++
		return
	}
	j.verdict.Acknowledged++
	first, created := receipts[0], 0
	for _, a := range receipts {
		if a.Status == http.StatusCreated {
			created++
		}
		savedAgain := a.Status == http.StatusCreated && (created > 1 || a.Sent.After(first.Done))
		if savedAgain || a.Seq != first.Seq || a.Producer != r.Cloudlet || a.Seq == 0 {
			j.fail(Saved, "%s acknowledged report %s as seq %d at %s, and answered %d with %s seq %d at %s",
				r.Cloudlet, r.ID, first.Seq, clock(first.Done), a.Status, a.Producer, a.Seq, clock(a.Done))
			break
		}
	}
	if other, taken := l.saved[first.Seq]; taken {
		j.fail(Saved, "%s gave seq %d to report %s at %s, and to %s at %s",
			r.Cloudlet, first.Seq, other.ID, clock(other.confirmed), r.ID, clock(first.Done))
	}
	sent := slices.MinFunc(r.Attempts, func(a, b Attempt) int { return a.Sent.Compare(b.Sent) }).Sent
	l.saved[first.Seq], l.head = saved{Report: r, sent: sent, confirmed: first.Done}, max(l.head, first.Seq)
}

// receipts returns a report's acknowledged attempts, oldest first, and checks the others.
func (j *judge) receipts(r *Report) (receipts []Attempt) {
	for _, a := range r.Attempts {
		j.verdict.Attempts++
		switch {
		case a.Open():
			j.verdict.Unanswered++
		case a.Altered && a.Status == http.StatusConflict:
		case a.Altered:
			j.fail(Saved, "%s answered %d, not 409, to other content under the id %s", r.Cloudlet, a.Status, r.ID)
		case a.Status == http.StatusOK || a.Status == http.StatusCreated:
			receipts = append(receipts, a)
		default:
			j.fail(Saved, "%s refused the good report %s with %d", r.Cloudlet, r.ID, a.Status)
		}
	}
	slices.SortFunc(receipts, func(a, b Attempt) int { return a.Done.Compare(b.Done) })
	return receipts
}

// epsilon is how far from its epoch's end a cut may lie.
func (j *judge) epsilon() time.Duration { return min(time.Second, j.Settings.Epoch()/10) + j.Skew }

// misplaced returns the report that lies farthest on the wrong side of a cut
// made for the instant end, and how far, if any does.
func (l *log) misplaced(cut uint64, end time.Time) (worst uint64, by time.Duration) {
	for seq, s := range l.saved {
		off := end.Sub(s.confirmed)
		if seq <= cut {
			off = s.sent.Sub(end)
		}
		if off > by {
			worst, by = seq, off
		}
	}
	return worst, by
}

// sources returns the logs that a ranking may count for one of its producers.
func (j *judge) sources(e entry, id string) (logs []*log) {
	for _, l := range j.logs[id] {
		goneBeforeCut := !l.replaced.IsZero() && l.replaced.Before(e.EndsAt.Add(-j.epsilon()))
		if l.At.Before(e.PublishedAt) && !goneBeforeCut && !j.knownShort(l, e.PublishedAt) {
			logs = append(logs, l)
		}
	}
	return logs
}

// knownShort reports whether a log lacks reports that a ranking had counted
// before the log began, with no operator having accepted that by the time now.
func (j *judge) knownShort(l *log, now time.Time) bool {
	accepted := j.lastAccepted(l.Cloudlet, now)
	return slices.ContainsFunc(j.ledger, func(e entry) bool {
		return e.PublishedAt.Before(l.At) && e.EndsAt.After(accepted) &&
			slices.ContainsFunc(e.Producers, func(p Producer) bool { return p.ID == l.Cloudlet && p.Cut > l.Shared })
	})
}

// lastAccepted returns when an operator last accepted a cloudlet's loss before now, or zero.
func (j *judge) lastAccepted(id string, now time.Time) (accepted time.Time) {
	for _, a := range j.Accepts {
		if a.Cloudlet == id && a.At.Before(now) && a.At.After(accepted) {
			accepted = a.At
		}
	}
	return accepted
}
