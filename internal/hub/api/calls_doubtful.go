package api

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/rules"
)

// A page of doubtful messages waits usualWaitS for their texts, or as long as its reader asks, up to longestWaitS.
const usualWaitS, longestWaitS = 6, 60

func textsWait(r *http.Request) (time.Duration, error) {
	seconds, err := queryNumber(r, "wait")
	if r.URL.Query().Get("wait") == "" {
		seconds = usualWaitS
	}
	return time.Duration(min(seconds, longestWaitS)) * time.Second, err
}

// fetchDoubtful gets the texts for a page of doubtful messages. The page is served in any case, and counts those that it lacks.
func (s *server) fetchDoubtful(ctx context.Context, q callsQuery) {
	if !s.mayLackTexts(q) {
		return
	}
	if q.since != nil { // whoever follows the changes gets those of the first page
		q.After = ""
	}
	ctx, cancel := context.WithTimeout(ctx, q.wait)
	defer cancel()
	if err := s.Calls.FetchDoubtful(ctx, q.Query, s.reachable()); err != nil {
		slog.Warn("cannot ask for the texts of doubtful messages", "error", err)
	}
}

// fetchAllDoubtful gets the texts for a file. That too is served in any case, and export says how many it lacks.
func (s *server) fetchAllDoubtful(ctx context.Context, q callsQuery) {
	if !s.mayLackTexts(q) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, q.wait)
	defer cancel()
	if err := s.Calls.FetchAllDoubtful(ctx, q.Query, s.reachable()); err != nil { // An ended operation can ask for none.
		slog.Warn("cannot ask for the texts of doubtful messages", "error", err)
	}
}

func (s *server) mayLackTexts(q callsQuery) bool {
	return q.Kind == call.DoubtfulKind && slices.Contains(q.States, call.Open) && len(s.Calls.Unfetched().At) > 0
}

func (s *server) reachable() func(producer string) bool {
	away := s.retiredCloudlets()
	for _, id := range s.silences().Unlinked {
		away[id] = true
	}
	return func(producer string) bool { return !away[producer] }
}

// countUnfetched adds the doubtful messages that are still at the cloudlets of some districts.
func (s *server) countUnfetched(counts *callCounts, own access.Districts) {
	for district, n := range s.unfetchedByDistrict() {
		if district == "" || own.Cover(district) {
			counts.Unfetched, counts.Doubtful = counts.Unfetched+n, counts.Doubtful+n
		}
	}
}

// unfetchedSums are kept, since every board asks for them every second. A cloudlet retires only as an epoch begins.
type unfetchedSums struct {
	of    *calls.Unfetched
	rules *rules.Rules
	epoch int64
	in    map[string]int
}

// unfetchedByDistrict has under "" those at cloudlets that may be anywhere. The map must not be changed.
func (s *server) unfetchedByDistrict() map[string]int {
	newest := s.newestRules()
	sums := &unfetchedSums{of: s.Calls.Unfetched(), rules: newest, epoch: newest.Settings.EpochOf(s.Now())}
	if last := s.unfetched.Load(); last != nil && last.of == sums.of && last.rules == newest && last.epoch == sums.epoch {
		return last.in
	}
	sums.in = map[string]int{}
	retired := s.retiredCloudlets()
	for producer, n := range sums.of.At {
		var district string
		if site := newest.Site(producer); site != nil {
			district = newest.Districts.HomeOf(*site)
		}
		if member, _ := s.Ledger.Member(producer); !retired[producer] || member.IsLatelyRetired(s.Now()) {
			sums.in[district] += n
		}
	}
	s.unfetched.Store(sums)
	return sums.in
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
