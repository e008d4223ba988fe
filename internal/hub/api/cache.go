package api

import (
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"crest/internal/model/ranking"
)

const (
	// keptRankings covers the history on an event's page.
	keptRankings  = 64
	keptPages     = 256
	keptCallPages = 256
	keptEditions  = 4096
	keptAnswers   = 256
	// keptBodies is for each page of calls. Its readers have one of its last few editions, or none.
	keptBodies = 4
)

// caches hold what many readers ask for. Each entry is checked against its
// source at every use, so none is ever behind.
type caches struct {
	rankings                 *lru.Cache[int64, *ranking.Ranking]
	placings                 *lru.Cache[revisionKey, []placing]
	maps                     *lru.Cache[mapKey, func() (*body, error)]
	callPages, longCallPages *lru.Cache[readerKey, *keptCalls]
	// editions has the hashes of the rows of some pages of calls.
	editions *lru.Cache[string, []uint64]
	// answers are rankings on demand, as they were given.
	answers *lru.Cache[answerKey, *ranking.Ranking]
	// paging lets only one of many readers make a page.
	paging sync.Mutex
	pages  *lru.Cache[pageKey, *page]
}

func newCaches() *caches {
	return &caches{
		rankings:      newLRU[int64, *ranking.Ranking](keptRankings),
		placings:      newLRU[revisionKey, []placing](longestShift),
		maps:          newLRU[mapKey, func() (*body, error)](2),
		callPages:     newLRU[readerKey, *keptCalls](keptCallPages),
		longCallPages: newLRU[readerKey, *keptCalls](keptCallPages * usualCalls / mostCalls),
		editions:      newLRU[string, []uint64](keptEditions),
		answers:       newLRU[answerKey, *ranking.Ranking](keptAnswers),
		pages:         newLRU[pageKey, *page](keptPages),
	}
}

func newLRU[K comparable, V any](size int) *lru.Cache[K, V] {
	cache, _ := lru.New[K, V](size) // only a size below 1 fails
	return cache
}

// rankingOf returns the newest revision of an epoch, or ledger.ErrNotFound.
func (s *server) rankingOf(epoch int64) (*ranking.Ranking, error) {
	if kept, ok := s.rankings.Get(epoch); ok && kept.Revision == slices.Max(s.Ledger.Revisions(epoch)) {
		return kept, nil
	}
	found, err := s.Ledger.Ranking(epoch)
	if err == nil {
		s.rankings.Add(epoch, found)
	}
	return found, err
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
	p.streamed = sync.OnceValues(func() (*streamedRanking, error) { return newStreamedRanking(p.bodies["json"]()) })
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
