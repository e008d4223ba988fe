package api

import (
	"cmp"
	"net/http"
	"time"

	"crest/internal/hub/calls"
)

// getTurnover counts the calls that were opened and closed since a time, or ever.
func (s *server) getTurnover(r *http.Request) (any, error) {
	since, err := time.Parse(time.RFC3339, cmp.Or(r.URL.Query().Get("since"), "1970-01-01T00:00:00Z"))
	if err != nil {
		return nil, fail(http.StatusBadRequest, `"since" must be a time such as 2027-01-05T06:00:00Z`)
	}
	q := calls.Query{Rules: s.newestRules(), Site: s.Ledger.FixedSites()}
	if q.Districts, err = s.districtsAskedFor(r); err != nil {
		return nil, err
	}
	q.Places = s.gazetteerOf(q.Rules)
	counts, _ := s.countCalls()
	sum, err := s.Calls.TurnoverSince(since, q)
	return struct {
		calls.Turnover
		Partial bool `json:"partial,omitempty"`
	}{sum, counts.Partial}, err
}
