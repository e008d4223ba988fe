package ledger

import (
	"errors"
	"maps"
	"reflect"
	"sync"

	fastjson "github.com/segmentio/encoding/json"

	"crest/internal/base/contain"
	"crest/internal/model/ranking"
	"crest/internal/step"
)

// A ranking's first reader needs its photos, and sorting a region's takes as long as ten reads. But a commit
// mostly waits for the other hubs. So the hub that proposes a ranking sorts its items meanwhile.
// A far follower has the first reader, and sorts them while it stores the ranking.

// sortedAhead is the Members of a ranking that was proposed, and all of the ledger that they go by.
type sortedAhead struct {
	record   *ranking.Step
	snapshot *step.Snapshot
	editions publishedFact
	losses   int
	// members gives nil after a failure.
	members func() *Members
}

// SortAhead has s begin on each latest ranking as soon as this hub proposes it. It takes the place of any other Membership that did so.
func (s *Membership) SortAhead() { s.ledger.sortsAhead.Store(s) }

// begin is given a step's content, the memory that it follows, and the editions that checkStep has found.
func (s *Membership) begin(c *stepContent, now *memory, editions publishedFact) {
	if len(c.snapshot.Scopes) > 0 { // Until the ledger has them, the archive takes these for lost.
		return
	}
	record := new(c.record.Step)
	ahead := &sortedAhead{record: record, snapshot: c.snapshot, editions: editions, losses: len(now.losses)}
	ahead.members = sync.OnceValue(func() *Members {
		m := s.newMembers(record, record.Epoch)
		err := contain.Run(func() error {
			b, err := now.basisOf(record, ahead.snapshot, editions.Edition, editions.Vocabularies)
			if err == nil {
				m.uncommitted.Store(b)
				m.takeIn(&m.photos, now.photos.photos, now)
				m.takeIn(&m.texts, now.photos.texts, now)
			}
			return err
		})
		if err != nil || m.lacksClosings.Load() {
			return nil
		}
		return m
	})
	s.ahead.Store(ahead)
	go ahead.members()
}

// sortWhileStoring is for a step that has been decided. It gives the effect of another hub's drafted ranking its snapshot, and begins on that.
func (l *Ledger) sortWhileStoring(c *stepCommand, e *effect) {
	membership := l.sortsAhead.Load()
	if membership == nil || c == nil || c.content != nil || !c.FromDraft || e.texts[snapshotPart] == nil || !hasCatalogOf(e.step, e.state) {
		return
	}
	stored, err := decode[seatedSnapshot](l.disk, snapshotsBucket, e.texts[snapshotPart], nil)
	if err != nil {
		return // Its first reader is told.
	}
	e.snapshot = stored.unseated()
	e.snapshot.Catalog = e.state.Catalog.Shown()
	membership.begin(&stepContent{record: stepRecord{Step: *e.step}, snapshot: e.snapshot}, new(l.view()), *e.fact.Published)
}

// indexDraft builds the scheme of a draft that has been decided. Its ranking nearly always has the same, and finds it built while that is held.
func (l *Ledger) indexDraft(d *draft) {
	membership := l.sortsAhead.Load()
	if membership == nil || d == nil || d.texts[snapshotPart] == nil {
		return
	}
	go contain.Run(func() error { //nolint:errcheck // The ranking's first reader then builds it.
		var s step.Snapshot
		if err := errors.Join(fastjson.Unmarshal(d.texts[snapshotPart], &s), fastjson.Unmarshal(d.texts[catalogPart], &s.Catalog)); err != nil {
			return err
		}
		scheme, err := s.Scheme(l.RulesFor(d.epoch))
		membership.drafted.Store(scheme)
		return err
	})
}

// adopt returns the Members that were sorted ahead, if a committed step is the very one that they are of, and else nil.
func (s *Membership) adopt(index uint64) *Members {
	ahead := s.ahead.Load()
	if ahead == nil || ahead.record.Index != index {
		return nil
	}
	now := s.ledger.view()
	record, _ := s.ledger.steps.Get(index)
	snapshot, _ := s.ledger.snapshots.Get(index)
	note := now.published[index-1]
	isSameStep := snapshot == ahead.snapshot && reflect.DeepEqual(record, ahead.record)
	hasSameRules := note.Edition == ahead.editions.Edition && maps.Equal(note.Vocabularies, ahead.editions.Vocabularies)
	if !isSameStep || !hasSameRules || len(now.losses) != ahead.losses {
		return nil
	}
	m := ahead.members()
	if m != nil {
		if b := m.uncommitted.Load(); b != nil {
			s.ledger.bases.Add(index, b)
			m.uncommitted.Store(nil)
		}
	}
	return m
}
