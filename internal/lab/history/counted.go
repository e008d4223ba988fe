package history

import (
	"slices"
	"time"
)

// Uncounted returns how many saved reports still wait for a ranking that counts them, and provisional IDs for one that leads them home.
func (r *Record) Uncounted() (n int) {
	j := rebuild(r)
	for _, seqs := range j.uncounted() {
		n += len(seqs)
	}
	return n + len(j.unled())
}

// checkReportsCount checks that each saved report is in the window of some ranking
// that counts its cloudlet.
func (j *judge) checkReportsCount() {
	uncounted := j.uncounted()
	for _, id := range j.Cloudlets {
		for _, l := range j.logs[id] {
			if seqs := uncounted[l]; len(seqs) > 0 {
				first, last := slices.Min(seqs), slices.Max(seqs)
				j.fail(Counted, "no ranking counts %d reports of %s, from seq %d, saved at %s, to seq %d, saved at %s",
					len(seqs), id, first, clock(l.saved[first].confirmed), last, clock(l.saved[last].confirmed))
			}
		}
	}
}

// uncounted looks at the reports that were saved before the faults stopped, in
// each log that was still in service then.
func (j *judge) uncounted() map[*log][]uint64 {
	missed := map[*log][]uint64{}
	for id, logs := range j.logs {
		for _, l := range logs {
			if l.Clone || !l.replaced.IsZero() {
				continue
			}
			counted := j.countedIn(l)
			for seq, s := range l.saved {
				retired, _ := j.banned(Retired, id, s.confirmed.Add(j.Settings.Epoch()+j.epsilon()), j.Calm)
				if s.replacedBy != 0 || seq <= l.Shared || !s.confirmed.Before(j.Calm) || retired {
					continue
				}
				if j.verdict.Owed++; !counted[seq] {
					missed[l] = append(missed[l], seq)
				}
			}
		}
	}
	return missed
}

// countedIn includes the rankings that a restore took back, since they were published.
func (j *judge) countedIn(l *log) map[uint64]bool {
	counted := map[uint64]bool{}
	for _, r := range j.whole.Steps {
		if end := time.UnixMilli((r.Value.Epoch + 1) * j.Settings.EpochMs); !r.Value.Ranks() || r.At.Before(l.At) || end.Before(l.At.Add(-j.epsilon())) {
			continue
		}
		for _, p := range r.Value.Producers {
			for seq := min(p.Cut, l.head); p.ID == l.Cloudlet && p.value(seq) > 0; seq-- {
				counted[seq] = true
			}
		}
	}
	return counted
}

// bringsUncounted reports whether a producer's window has a report in its newer half
// that the ledger so far has counted only in an older half, or not at all.
func (j *judge) bringsUncounted(e entry, p Producer) bool {
	half := uint64(len(p.Earlier) / 2)
	for seq := p.Cut; p.value(seq) > half; seq-- {
		counts := func(other Producer) bool { return other.ID == p.ID && seq <= other.Cut && other.value(seq) > half }
		if !slices.ContainsFunc(j.ledger, func(before entry) bool {
			return slices.ContainsFunc(before.step.Producers, counts) && !j.mayBeAnother(p.ID, seq, before, e)
		}) {
			return true
		}
	}
	return false
}

// mayBeAnother reports whether a seq may stand for different reports in two rankings: the
// cloudlet's log was replaced between them, or the first may have counted a clone.
func (j *judge) mayBeAnother(id string, seq uint64, before, after entry) bool {
	return slices.ContainsFunc(j.Forks, func(f Fork) bool {
		parted := f.At.After(before.EndsAt.Add(-j.epsilon()))
		if f.Clone {
			parted = f.At.Before(before.PublishedAt)
		}
		return f.Cloudlet == id && seq > f.Shared && parted && f.At.Before(after.PublishedAt) && j.lastAccepted(id, before.PublishedAt).Before(f.At)
	})
}

// checkBelated checks that a past ranking announces the events that it brings in,
// and no others. A late epoch's events are new if no ranking has had them.
// What a ranking showed before a restore took it back is not late.
func (j *judge) checkBelated() {
	ranked, listed, lost := map[string]bool{}, map[string]bool{}, j.lostRankings()
	for _, e := range j.ledger {
		announced := e.announcedLate()
		j.verdict.Belated += len(announced)
		for _, id := range announced {
			brings := func(place string) bool { return e.in(place).ranks(id) && !e.before.in(place).ranks(id) }
			if e.regular || !slices.ContainsFunc(j.places(), brings) {
				j.fail(Counted, "%v announces %s as late, and does not bring it in", e.Edition, id)
			}
			if j.surelyShown(id, e, lost) {
				j.fail(Counted, "%v announces %s as late, which was shown before the restore", e.Edition, id)
			}
		}
		for _, event := range e.Shown() {
			brought := e.before != nil && !e.before.lists(event.ID) || !listed[event.ID]
			if listed[event.ID] = true; e.ranks(event.ID) {
				// That a district had it does not tell the readers of the whole.
				brought = e.before != nil && !e.before.ranks(event.ID) || !ranked[event.ID]
				ranked[event.ID] = true
			}
			if e.past && brought && !slices.Contains(announced, event.ID) && !shownIn(lost, event.ID, j.followsOn(e, lost), e) && !j.lostUnreadDistricts(lost, e) {
				j.fail(Counted, "%v brings %s into a past ranking, and does not announce it as late", e.Edition, event.ID)
			}
		}
	}
}

// followsOn returns the epoch against which a past ranking's events are news: its own, or for a missed epoch
// the nearest before it that had a ranking by then, if their windows overlap.
func (j *judge) followsOn(e entry, lost []Reading[Ranking]) int64 {
	if e.Revision > 1 {
		return e.Epoch
	}
	for epoch := e.Epoch - 1; epoch > e.Epoch-int64(j.Settings.Window); epoch-- {
		had := func(r *Ranking) bool { return r.Epoch == epoch && r.PublishedAt.Before(e.PublishedAt) }
		if slices.ContainsFunc(lost, func(r Reading[Ranking]) bool { return had(&r.Value) }) || slices.ContainsFunc(j.ledger, func(kept entry) bool { return had(kept.Ranking) }) {
			return epoch
		}
	}
	return e.Epoch - 1
}

// shownIn reports whether a lost ranking of an epoch, or of a later one, showed the event before e, and not as a late one.
func shownIn(lost []Reading[Ranking], id string, epoch int64, e entry) bool {
	return slices.ContainsFunc(lost, func(r Reading[Ranking]) bool {
		shown := r.Value
		return shown.PublishedAt.Before(e.PublishedAt) && shown.Epoch >= epoch && shown.lists(id) && !slices.Contains(shown.announcedLate(), id)
	})
}

// lostUnreadDistricts reports whether the hubs were stopped for a restore before anyone had read the districts of a ranking that e follows on.
func (j *judge) lostUnreadDistricts(lost []Reading[Ranking], e entry) bool {
	return len(j.Districts) > 0 && slices.ContainsFunc(lost, func(r Reading[Ranking]) bool {
		hasThem := func(other Reading[Ranking]) bool {
			return other.Value.Edition == r.Value.Edition && len(other.Value.Districts) > 0
		}
		return r.Value.PublishedAt.Before(e.PublishedAt) && r.Value.Epoch >= j.followsOn(e, lost) && !slices.ContainsFunc(lost, hasThem)
	})
}

// surelyShown reports whether the restored hubs must know that the event was shown. They may not
// remember their last moments, and they announce again what was already late.
func (j *judge) surelyShown(id string, e entry, lost []Reading[Ranking]) bool {
	remembered := slices.DeleteFunc(slices.Clone(lost), func(r Reading[Ranking]) bool {
		restore, _ := j.takenBack(r.Value.PublishedAt)
		// If a kept revision of that epoch has the event, the restore took nothing of it.
		kept := slices.ContainsFunc(j.ledger, func(own entry) bool {
			return own.Epoch == r.Value.Epoch && own.PublishedAt.Before(restore.At) && own.lists(id)
		})
		return kept || restore.At.Sub(r.At) < j.Rejoin()
	})
	wasLate := func(r Reading[Ranking]) bool {
		return r.Value.PublishedAt.Before(e.PublishedAt) && slices.Contains(r.Value.announcedLate(), id)
	}
	return shownIn(remembered, id, e.Epoch, e) && !slices.ContainsFunc(j.whole.Rankings, wasLate) && !slices.ContainsFunc(lost, wasLate)
}

func (r *Ranking) announcedLate() (ids []string) {
	for _, c := range r.Changes {
		if c.Type == "late" {
			ids = append(ids, c.To...)
		}
	}
	return ids
}

// lists reports whether the ranking or one of its districts has an event.
func (r *Ranking) lists(id string) bool {
	return r.ranks(id) || slices.ContainsFunc(r.Districts, func(d Ranking) bool { return d.ranks(id) })
}

func (r *Ranking) ranks(id string) bool {
	return slices.ContainsFunc(r.Events, func(e Event) bool { return e.ID == id })
}
