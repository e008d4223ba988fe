package api

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"crest/internal/hub/access"
	"crest/internal/model/call"
)

// fetchPatience is how long a page of doubtful messages waits for their texts.
const fetchPatience = 6 * time.Second

// fetchDoubtful gets the texts for a page of doubtful messages. The page is served in any case, and counts those that it lacks.
func (s *server) fetchDoubtful(ctx context.Context, q callsQuery) {
	if q.Kind != call.DoubtfulKind || !slices.Contains(q.States, call.Open) || len(s.Calls.Unfetched()) == 0 {
		return
	}
	if q.since != nil { // whoever follows the changes gets those of the first page
		q.After = ""
	}
	away := s.retiredCloudlets()
	for _, id := range s.silences().Unlinked {
		away[id] = true
	}
	isReachable := func(producer string) bool { return !away[producer] }
	ctx, cancel := context.WithTimeout(ctx, fetchPatience)
	defer cancel()
	if err := s.Calls.FetchDoubtful(ctx, q.Query, isReachable); err != nil {
		slog.Warn("cannot ask for the texts of doubtful messages", "error", err)
	}
}

// countUnfetched adds the doubtful messages that are still at the cloudlets of some districts.
func (s *server) countUnfetched(counts *callCounts, own access.Districts) {
	unfetched := s.Calls.Unfetched()
	if len(unfetched) == 0 {
		return
	}
	newest, retired := s.newestRules(), s.retiredCloudlets()
	for producer, n := range unfetched {
		isOwn := own.All() || newest.Site(producer) == nil || own.Cover(newest.Districts.HomeOf(*newest.Site(producer)))
		if isOwn && !retired[producer] {
			counts.Unfetched, counts.Doubtful = counts.Unfetched+n, counts.Doubtful+n
		}
	}
}

func (s *server) retiredCloudlets() map[string]bool {
	retired := map[string]bool{}
	for _, member := range s.Ledger.Fleet() {
		if member.Retired != nil && s.hasLeft(member) {
			retired[member.ID] = true
		}
	}
	return retired
}
