package api

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// restPerCount keeps counting to a tenth of one core, however many calls there are.
const restPerCount = 9

// districtCounts has the counts of every district's calls, from one pass over the index.
type districtCounts struct {
	mu sync.Mutex
	// of goes by district. The calls that may be anywhere are under "".
	of    map[string]*calls.Counts
	basis countBasis
	// counted is closed when the last pass is over, and no other starts before notBefore.
	counted   chan struct{}
	notBefore time.Time
}

type countBasis struct {
	version uint64
	rules   *rules.Rules
}

// countCallsIn is countCalls for some districts. It waits only briefly for a new count, so it may lag.
func (s *server) countCallsIn(own access.Districts) (counts callCounts, waiting []waitingCalls) {
	all, queues := s.countCalls()
	if own.All() || s.Calls == nil {
		return all, queues
	}
	newest, c := s.newestRules(), &s.districtCounts
	patience, cancel := context.WithTimeout(context.Background(), countsPatience)
	defer cancel()
	select {
	case <-s.recount(countBasis{all.Version, newest}):
	case <-patience.Done():
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	counts.Version, counts.Partial, waiting = all.Version, all.Partial || c.of == nil, []waitingCalls{}
	for district, n := range c.of {
		if district == "" || own.Cover(district) {
			counts.Open, counts.Acknowledged, counts.Closed, counts.Unread = counts.Open+n.Open, counts.Acknowledged+n.Acknowledged, counts.Closed+n.Closed, counts.Unread+n.Unread
		}
	}
	for _, queue := range queues {
		if site := newest.Site(queue.Producer); site == nil || own.Cover(newest.Districts.HomeOf(*site)) {
			waiting, counts.Waiting = append(waiting, queue), counts.Waiting+queue.Count
		}
	}
	return counts, waiting
}

func (s *server) recount(now countBasis) <-chan struct{} {
	c := &s.districtCounts
	c.mu.Lock()
	defer c.mu.Unlock()
	began := time.Now()
	if c.basis == now || began.Before(c.notBefore) {
		return c.counted
	}
	counted := make(chan struct{})
	c.counted, c.notBefore = counted, began.Add(time.Hour)
	go func() {
		defer close(counted)
		of, err := s.countByDistrict(now.rules)
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.notBefore = time.Now().Add(restPerCount * time.Since(began)); err != nil {
			slog.Warn("the districts' calls could not be counted", "error", err)
			return
		}
		c.of, c.basis = of, now
	}()
	return counted
}

func (s *server) countByDistrict(r *rules.Rules) (map[string]*calls.Counts, error) {
	of := map[string]*calls.Counts{"": {}}
	for _, d := range r.Districts.All() {
		of[d.ID] = &calls.Counts{}
	}
	for _, line := range []struct {
		state call.State
		kind  string
		add   func(*calls.Counts)
	}{
		{call.Open, "", func(n *calls.Counts) { n.Open++ }}, {call.Open, call.UnreadKind, func(n *calls.Counts) { n.Unread++ }},
		{call.Acknowledged, "", func(n *calls.Counts) { n.Acknowledged++ }}, {call.Closed, "", func(n *calls.Counts) { n.Closed++ }},
	} {
		// Keeping no row that has a position spares the index the reading of it.
		q := calls.Query{States: []call.State{line.state}, Kind: line.kind, Site: s.Ledger.FixedSites(), Places: r.Gazetteer(), Now: s.Now(), Limit: mostCalls}
		q.Within = func(p geo.Point) bool { line.add(of[r.Districts.HomeOf(p)]); return false }
		for more := true; more; more = q.After != "" {
			placeless, next, err := s.Calls.Page(q)
			if q.After = next; err != nil {
				return nil, err
			}
			for range placeless {
				line.add(of[""])
			}
		}
	}
	return of, nil
}
