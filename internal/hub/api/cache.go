package api

import (
	"fmt"
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
)

const (
	keptRevisions = 8
	keptExcerpts  = 256
	keptCallPages = 256
	keptEditions  = 4096
	keptAnswers   = 256
	// keptBodies is for each page of calls. Its readers have one of its last few editions, or none.
	keptBodies = 4
)

// caches hold what many readers ask for. Each entry is checked against its
// source at every use, so none is ever behind.
type caches struct {
	// revisions are those that were read last, and latest that of the ledger's latest ranking, once it has been read.
	revisions *lru.Cache[revisionKey, *keptRevision]
	latest    atomic.Pointer[keptRevision]
	// decoding lets only one of many readers fetch a revision from the ledger.
	decoding singleflight.Group
	excerpts *lru.Cache[excerptKey, *ranking.Ranking]
	synopses *lru.Cache[revisionKey, *synopsis]
	// labels and cloudletIDs number the names in synopses.
	labels, cloudletIDs      numbering
	idle                     idleSites
	late                     atomic.Pointer[keptLate]
	searchables              atomic.Pointer[keptSearchables]
	standings                atomic.Pointer[keptStandings]
	maps                     *lru.Cache[mapKey, func() (*body, error)]
	callPages, longCallPages *lru.Cache[readerKey, *keptCalls]
	// editions has the hashes of the rows of some pages of calls.
	editions *lru.Cache[string, []uint64]
	// answers are rankings on demand, as they were given.
	answers *lru.Cache[answerKey, *ranking.Ranking]
}

func newCaches() *caches {
	return &caches{
		revisions:     newLRU[revisionKey, *keptRevision](keptRevisions),
		excerpts:      newLRU[excerptKey, *ranking.Ranking](keptExcerpts),
		synopses:      newLRU[revisionKey, *synopsis](longestShift),
		maps:          newLRU[mapKey, func() (*body, error)](2),
		callPages:     newLRU[readerKey, *keptCalls](keptCallPages),
		longCallPages: newLRU[readerKey, *keptCalls](keptCallPages * usualCalls / mostCalls),
		editions:      newLRU[string, []uint64](keptEditions),
		answers:       newLRU[answerKey, *ranking.Ranking](keptAnswers),
	}
}

func newLRU[K comparable, V any](size int) *lru.Cache[K, V] {
	cache, _ := lru.New[K, V](size) // only a size below 1 fails
	return cache
}

// rankingOf returns the newest revision of an epoch, or ledger.ErrNotFound.
func (s *server) rankingOf(epoch int64) (*ranking.Ranking, error) {
	if revision := s.newestRevisionOf(epoch); revision > 0 {
		return s.revisionOf(epoch, revision)
	}
	return s.Ledger.Ranking(epoch)
}

// newestRevisionOf returns 0 for an epoch that has no ranking.
func (s *server) newestRevisionOf(epoch int64) int {
	return slices.Max(append(s.Ledger.Revisions(epoch), 0))
}

func (s *server) revisionOf(epoch int64, revision int) (*ranking.Ranking, error) {
	key := revisionKey{epoch, revision}
	if latest := s.Ledger.Latest(); latest != nil && key == keyOf(latest) {
		return latest, nil
	} else if kept, ok := s.revisions.Get(key); ok {
		return kept.Ranking, nil
	}
	found, err, _ := s.decoding.Do(fmt.Sprint(key), func() (any, error) {
		found, err := s.Ledger.Revision(epoch, revision)
		if err == nil {
			s.keep(found)
		}
		return found, err
	})
	return found.(*ranking.Ranking), err
}

// glanceAt is revisionOf for a pass over many revisions, which leaves the kept ones their places.
func (s *server) glanceAt(key revisionKey) (*ranking.Ranking, error) {
	if kept, ok := s.revisions.Peek(key); ok {
		return kept.Ranking, nil
	}
	return s.Ledger.Revision(key.epoch, key.revision)
}

// keep returns what the readers of a revision share. No reader of the past can crowd out the latest's.
func (s *server) keep(r *ranking.Ranking) *keptRevision {
	if kept := s.latest.Load(); kept != nil && keyOf(kept.Ranking) == keyOf(r) {
		return kept
	}
	kept, isKept := s.revisions.Get(keyOf(r))
	if !isKept {
		kept = newKeptRevision(r)
		if earlier, isKept, _ := s.revisions.PeekOrAdd(keyOf(r), kept); isKept {
			kept = earlier
		}
	}
	if r == s.Ledger.Latest() {
		s.latest.Store(kept)
	}
	return kept
}

type excerptKey struct {
	revisionKey
	event string
}

// excerptOf returns a ranking with only one of its events, and without its cloudlets.
func (s *server) excerptOf(p ledger.Published, event string) (*ranking.Ranking, error) {
	key := excerptKey{revisionKey{p.Epoch, p.Revision}, event}
	if kept, ok := s.excerpts.Get(key); ok {
		return kept, nil
	}
	whole, err := s.revisionOf(p.Epoch, p.Revision)
	if err != nil {
		return nil, err
	}
	part := &ranking.Ranking{Epoch: whole.Epoch, Revision: whole.Revision, EndsAt: whole.EndsAt, PublishedAt: whole.PublishedAt, Complete: whole.Complete}
	switch e, rankIn := whole.Find(event); {
	case e == nil:
		return nil, fmt.Errorf("%w: revision %d of epoch %d does not list %s", ledger.ErrNotFound, p.Revision, p.Epoch, event)
	case rankIn == "":
		part.Events = []ranking.Event{*e}
	default:
		part.Districts = []ranking.District{{ID: rankIn, Events: []ranking.Event{*e}}}
	}
	s.excerpts.Add(key, part)
	return part, nil
}

// lastExcerptOf is that of Ledger.LastRanking.
func (s *server) lastExcerptOf(event string) (*ranking.Ranking, error) {
	last, _ := s.Ledger.LastPublished(event) // No ranking has revision 0.
	return s.excerptOf(last, event)
}

type revisionKey struct {
	epoch    int64
	revision int
}

func keyOf(r *ranking.Ranking) revisionKey { return revisionKey{r.Epoch, r.Revision} }
