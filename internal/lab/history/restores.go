package history

import (
	"cmp"
	"slices"
	"time"
)

// Restore is every hub going back to a backup.
type Restore struct {
	// The backup holds all that was published before Backup. The hubs were down At.
	Backup, At time.Time
}

func (r *Record) restoredBetween(from, to time.Time) bool {
	return slices.ContainsFunc(r.Restores, func(restore Restore) bool { return restore.At.After(from) && restore.At.Before(to) })
}

// Lost reports whether an epoch may stay unpublished, because a restore came after it.
func (r *Record) Lost(epoch int64) bool {
	n := len(r.Restores)
	return n > 0 && epoch <= r.Restores[n-1].At.UnixMilli()/r.Settings.EpochMs
}

// takenBack returns the restore that may have taken back what happened at a time.
func (r *Record) takenBack(t time.Time) (Restore, bool) {
	for _, restore := range r.Restores {
		if t.After(restore.Backup) && t.Before(restore.At) {
			return restore, true
		}
	}
	return Restore{}, false
}

// surviving returns the record without what was published after a backup and is
// gone since its restore. The recorder reads everything again after each.
func (r *Record) surviving() *Record {
	if len(r.Restores) == 0 {
		return r
	}
	kept := *r
	type stepKey struct {
		index int
		Edition
	}
	kept.Steps = reread(r, r.Steps, func(s Step) stepKey { return stepKey{s.Index, s.Edition} })
	kept.Changes = reread(r, r.Changes, func(c Change) uint64 { return c.Seq })
	kept.Rankings = reread(r, r.Rankings, func(r Ranking) Edition { return r.Edition })
	editions := map[Edition]bool{}
	for _, reading := range kept.Rankings {
		editions[reading.Value.Edition] = true
	}
	kept.Streamed, kept.Formats = ofEditions(r, r.Streamed, editions), ofEditions(r, r.Formats, editions)
	kept.Showings, kept.Quotes = ofEditions(r, r.Showings, editions), ofEditions(r, r.Quotes, editions)
	kept.Rulings = slices.DeleteFunc(slices.Clone(r.Rulings), func(ruling Ruling) bool {
		_, doubtful := r.takenBack(cmp.Or(r.Confirmed[ruling.Note], ruling.At))
		return doubtful && !slices.ContainsFunc(kept.Steps, func(s Reading[Step]) bool {
			return slices.ContainsFunc(s.Value.Rulings, func(held Ruling) bool { return held.Note == ruling.Note })
		})
	})
	return &kept
}

func reread[K comparable, T any](r *Record, readings []Reading[T], key func(T) K) []Reading[T] {
	last := map[K]time.Time{}
	for _, reading := range readings {
		last[key(reading.Value)] = reading.At
	}
	return slices.DeleteFunc(slices.Clone(readings), func(reading Reading[T]) bool {
		restore, doubtful := r.takenBack(reading.At)
		return doubtful && last[key(reading.Value)].Before(restore.At)
	})
}

func (e Edition) edition() Edition { return e }

func ofEditions[T interface{ edition() Edition }](r *Record, readings []Reading[T], kept map[Edition]bool) []Reading[T] {
	return slices.DeleteFunc(slices.Clone(readings), func(reading Reading[T]) bool {
		_, doubtful := r.takenBack(reading.At)
		return doubtful && !kept[reading.Value.edition()]
	})
}

// lostRankings returns the readings of the rankings that a restore took back.
func (j *judge) lostRankings() []Reading[Ranking] {
	if len(j.Restores) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(j.whole.Rankings, j.whole.Streamed), func(r Reading[Ranking]) bool {
		_, doubtful := j.takenBack(r.Value.PublishedAt)
		return !doubtful || slices.ContainsFunc(j.Rankings, func(kept Reading[Ranking]) bool { return kept.Value.Edition == r.Value.Edition })
	})
}

// checkRestores checks that readers are told of each restore that took a ranking
// back, and that no ID from before it comes to stand for another scene.
func (j *judge) checkRestores() {
	for _, restore := range j.Restores {
		named, lost := map[string]int{}, false
		for _, r := range j.whole.Rankings {
			if r.At.After(restore.At) || slices.ContainsFunc(j.ledger, func(e entry) bool { return e.Edition == r.Value.Edition }) {
				continue
			}
			lost = lost || r.At.After(restore.Backup)
			for _, event := range r.Value.Shown() {
				named[event.ID] = j.SceneOf(event)
			}
		}
		if lost && !slices.ContainsFunc(j.ledger, func(e entry) bool {
			return e.PublishedAt.After(restore.At) && slices.ContainsFunc(e.Changes, func(c Change) bool { return c.Type == "restore" })
		}) {
			j.fail(IDs, "the restore at %s took rankings back, and is not announced", clock(restore.At))
		}
		for _, r := range j.Lookups {
			l := r.Value
			now := sceneOf(j.Scenes, l.Location, l.Title) // an ID that was lost describes nothing
			if scene, ok := named[l.ID]; ok && now >= 0 && now != scene && !j.everMerged(l.ID) {
				j.fail(IDs, "%s stood for another event before the restore at %s", l.ID, clock(restore.At))
			}
		}
	}
}

func (j *judge) everMerged(id string) bool {
	return slices.ContainsFunc(j.whole.Rulings, func(r Ruling) bool { return r.Action == Merge && slices.Contains(r.Events, id) })
}
