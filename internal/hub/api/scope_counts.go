package api

import (
	"encoding/json"

	"crest/internal/hub/access"
	"crest/internal/hub/calls"
)

// countCallsIn is countCalls for some districts.
func (s *server) countCallsIn(own access.Districts) (counts callCounts, waiting []waitingCalls) {
	all, queues := s.countCalls()
	if own.All() || s.Calls == nil {
		return all, queues
	}
	newest, of := s.newestRules(), s.callsByDistrict()
	counts.Version, counts.Partial, waiting = all.Version, all.Partial || of == nil, []waitingCalls{}
	counts.LacksClosed = of == nil || of[""].LacksClosed
	for district, n := range of {
		if district == "" || own.Cover(district) {
			counts.Open, counts.Acknowledged, counts.Closed = counts.Open+n.Open, counts.Acknowledged+n.Acknowledged, counts.Closed+n.Closed
			counts.Flood, counts.Unread, counts.Doubtful = counts.Flood+n.Flood, counts.Unread+n.Unread, counts.Doubtful+n.Doubtful
		}
	}
	s.countUnfetched(&counts, own)
	for _, queue := range queues {
		if site := newest.Site(queue.Producer); site == nil || own.Cover(newest.Districts.HomeOf(*site)) {
			waiting, counts.Waiting = append(waiting, queue), counts.Waiting+queue.Count
		}
	}
	return counts, waiting
}

// MarshalJSON leaves out a count of closed calls that would be too low.
func (c callCounts) MarshalJSON() ([]byte, error) {
	type plain callCounts
	shown := struct {
		plain
		Closed *int `json:"closed,omitempty"`
	}{plain: plain(c)}
	if !c.LacksClosed {
		shown.Closed = &c.Closed
	}
	return json.Marshal(shown)
}

// callsByDistrict is nil until they have been counted.
func (s *server) callsByDistrict() map[string]calls.Counts {
	return s.Calls.CountsByDistrict(s.newestRules(), s.Ledger.FixedSites(), countsPatience)
}
