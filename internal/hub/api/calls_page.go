package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/hub/calls"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// longestKept is how long a page's waits may go uncounted.
const longestKept = 30 * time.Second

type callsPage struct {
	// Calls is nil for a reader who has this edition.
	Calls   []json.RawMessage `json:"calls"`
	Edition string            `json:"edition"`
	Gone    []string          `json:"gone,omitzero"`
	Next    string            `json:"next,omitempty"`
	Version uint64            `json:"version"`
	Counts  callCounts        `json:"counts"`
	Waiting []waitingCalls    `json:"waiting"`
}

// rowSetting is all that bears on how a row is shown, beside the calls and the time.
type rowSetting struct {
	latest  *ranking.Ranking
	rules   *rules.Rules
	catalog *catalog.Catalog
	era     era
}

func (s *server) rowSetting(q callsQuery) (now rowSetting) {
	now.latest, now.rules, now.era = s.Ledger.Latest(), q.Rules, q.era
	now.catalog, _ = s.Ledger.Catalog()
	return now
}

// keptCalls is one page, for all who ask for it in one role. It is made again only if a change has touched it.
type keptCalls struct {
	mu      sync.Mutex
	query   calls.Query
	setting rowSetting
	rows    []calls.Row
	hashes  []uint64
	// bookmark is the index's part of the page's Next.
	bookmark string
	page     callsPage
	// bodies go by the edition that their reader has.
	bodies map[string]*body
}

func (s *server) getCalls(w http.ResponseWriter, r *http.Request) error {
	q, err := s.callsQuery(r)
	if err != nil {
		return err
	}
	if q.Limit, err = queryLimit(r, usualCalls, mostCalls); err != nil {
		return err
	}
	asked, kept := r.URL.Query(), &keptCalls{}
	have := asked.Get("have")
	if s.fetchDoubtful(r.Context(), q); q.After == "" && q.since == nil {
		asked.Del("have")
		kept = s.keptPage(readerKey{asked.Encode(), sightOf(r)}, q.Limit)
	}
	reply, edition, err := s.replyFrom(kept, r, q, have)
	if err == nil {
		w.Header().Set("Crest-Edition", edition)
		reply.serve(w, r, jsonType)
	}
	return err
}

// keptPage keeps so few long pages that they hold as many rows as the short ones.
func (s *server) keptPage(key readerKey, limit int) *keptCalls {
	pages, fresh := s.callPages, &keptCalls{}
	if limit > usualCalls {
		pages = s.longCallPages
	}
	pages.ContainsOrAdd(key, fresh)
	shared, _ := pages.Get(key)
	return cmp.Or(shared, fresh)
}

func (s *server) replyFrom(kept *keptCalls, r *http.Request, q callsQuery, have string) (_ *body, edition string, _ error) {
	kept.mu.Lock()
	defer kept.mu.Unlock()
	counts, waiting := s.countCallsIn(holderOf(r).Districts)
	if setting := s.rowSetting(q); !s.stands(kept, setting, q.Now, counts.Counts) {
		if _, err := s.inTurn(r, func() (*body, error) { return newBody(nil), s.refill(kept, r, q, setting) }); err != nil {
			return nil, "", err
		}
	}
	if kept.bodies == nil || counts != kept.page.Counts || !slices.Equal(waiting, kept.page.Waiting) {
		kept.page.Version, kept.page.Counts, kept.page.Waiting, kept.bodies = q.era.versionOf(counts.Counts), counts, waiting, map[string]*body{}
		kept.page.Next = s.nextOf(q.era, kept.bookmark)
	}
	had, known := s.editions.Get(have)
	if !known {
		have = ""
	}
	if kept.bodies[have] == nil {
		data, err := encodeJSON(kept.lacking(have, had))
		if err != nil {
			return nil, "", err
		}
		if len(kept.bodies) == keptBodies {
			clear(kept.bodies)
		}
		kept.bodies[have] = newBody(data)
	}
	calls.NoteShown(r.Context(), kept.rows)
	return kept.bodies[have], kept.page.Edition, nil
}

func (s *server) stands(kept *keptCalls, setting rowSetting, now time.Time, counts calls.Counts) bool {
	was := kept.page.Counts
	if kept.setting != setting || now.Sub(kept.query.Now).Abs() > longestKept || counts.Partial || was.Partial || counts.Version < was.Version {
		return false
	}
	if counts.Version == was.Version {
		return true
	}
	// The later pages must go on from the list as it is now, since a row may have moved into them.
	next := s.Calls.Renew(kept.query, kept.bookmark)
	if !s.Calls.Stands(kept.query, was.Version, kept.rows, kept.bookmark) {
		return false
	}
	kept.bookmark = next
	return true
}

func (s *server) refill(kept *keptCalls, r *http.Request, q callsQuery, setting rowSetting) error {
	found, err := s.findCalls(r, q)
	page, hashes, all := callsPage{Calls: make([]json.RawMessage, len(found.Rows)), Gone: found.Gone}, []uint64{}, xxhash.New()
	for i := 0; i < len(found.Rows) && err == nil; i++ {
		page.Calls[i], err = json.Marshal(&found.Rows[i])
		hashes = append(hashes, xxhash.Sum64(page.Calls[i]))
		_, _ = all.Write(page.Calls[i]) // it takes everything
	}
	if err != nil {
		return err
	}
	page.Edition = fmt.Sprintf("%016x", all.Sum64())
	s.editions.Add(page.Edition, hashes)
	kept.query, kept.setting, kept.rows, kept.hashes, kept.bookmark, kept.page, kept.bodies = q.Query, setting, found.Rows, hashes, found.Next, page, nil
	return nil
}

// lacking returns the page with only an ID in place of each row that an earlier edition had, by their hashes.
func (kept *keptCalls) lacking(edition string, had []uint64) callsPage {
	page := kept.page
	if page.Calls = slices.Clone(page.Calls); edition == page.Edition {
		page.Calls = nil
	}
	for i := range page.Calls {
		if slices.Contains(had, kept.hashes[i]) {
			page.Calls[i], _ = json.Marshal(kept.rows[i].ID) // a string always encodes
		}
	}
	return page
}
