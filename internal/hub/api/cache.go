package api

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
)

const (
	keptRankings = 16
	keptExcerpts = 256
	// keptPages has room for each district of a region, redacted and not.
	keptPages     = 1024
	keptCallPages = 256
	keptEditions  = 4096
	keptAnswers   = 256
	// keptBodies is for each page of calls. Its readers have one of its last few editions, or none.
	keptBodies = 4
)

// caches hold what many readers ask for. Each entry is checked against its
// source at every use, so none is ever behind.
type caches struct {
	rankings *lru.Cache[revisionKey, *ranking.Ranking]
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
	// paging lets only one of many readers make a page.
	paging        sync.Mutex
	pages         *lru.Cache[pageKey, *page]
	streamedParts *lru.Cache[pageKey, *ranking.Ranking]
}

func newCaches() *caches {
	return &caches{
		rankings:      newLRU[revisionKey, *ranking.Ranking](keptRankings),
		excerpts:      newLRU[excerptKey, *ranking.Ranking](keptExcerpts),
		synopses:      newLRU[revisionKey, *synopsis](longestShift),
		maps:          newLRU[mapKey, func() (*body, error)](2),
		callPages:     newLRU[readerKey, *keptCalls](keptCallPages),
		longCallPages: newLRU[readerKey, *keptCalls](keptCallPages * usualCalls / mostCalls),
		editions:      newLRU[string, []uint64](keptEditions),
		answers:       newLRU[answerKey, *ranking.Ranking](keptAnswers),
		streamedParts: newLRU[pageKey, *ranking.Ranking](keptPages),
		pages:         newLRU[pageKey, *page](keptPages),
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
	if latest := s.Ledger.Latest(); latest != nil && key == (revisionKey{latest.Epoch, latest.Revision}) {
		return latest, nil
	} else if kept, ok := s.rankings.Get(key); ok {
		return kept, nil
	}
	found, err := s.Ledger.Revision(epoch, revision)
	if err == nil {
		s.rankings.Add(key, found)
	}
	return found, err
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

type pageKey struct {
	revisionKey
	district string
	redacted bool
}

// page is a ranking with its photos, as one role sees it. Each format is encoded once, on demand.
type page struct {
	photos   [][]string
	bodies   map[string]func() (*body, error)
	streamed func() (*streamedRanking, error)
}

// pageOf returns the same page while the ranking's photos stay the same.
func (s *server) pageOf(source *ranking.Ranking, redacted bool) *page {
	key, photos := pageKey{revisionKey{source.Epoch, source.Revision}, source.District, redacted}, s.photoIDs(source)
	s.paging.Lock()
	defer s.paging.Unlock()
	if p, ok := s.pages.Get(key); ok && slices.EqualFunc(p.photos, photos, slices.Equal) {
		return p
	}
	p := &page{photos: photos, bodies: map[string]func() (*body, error){}}
	p.streamed = sync.OnceValues(func() (*streamedRanking, error) {
		b, err := p.bodies["json"]()
		return newStreamedRanking(b, source.District), err
	})
	shown := sync.OnceValue(func() *ranking.Ranking {
		if redacted {
			return s.redactRanking(*withPhotos(source, photos))
		}
		return withPhotos(source, photos)
	})
	for ending, f := range formats {
		p.bodies[ending] = sync.OnceValues(func() (*body, error) {
			data, err := f.encode(s, shown())
			return newBody(data), err
		})
	}
	s.pages.Add(key, p)
	return p
}
