package api

import (
	"errors"
	"net/http"

	"crest/internal/hub/inquiry"
	"crest/internal/hub/ledger"
)

const (
	usualReports = 25
	mostReports  = 100
)

// getEventReports reads from the last ranking that lists the event, or else the latest.
func (s *server) getEventReports(w http.ResponseWriter, r *http.Request) error {
	asked, current, err := s.resolve(r)
	if err != nil {
		return err
	}
	last, err := s.Ledger.LastRanking(current.String())
	if errors.Is(err, ledger.ErrNotFound) {
		last, err = s.findRanking("latest", r)
	}
	if err != nil {
		return err
	}
	q := inquiry.Query{Event: uint64(current), Epoch: last.Epoch, Revision: last.Revision, Districts: holderOf(r).Districts}
	if q.Limit, err = queryLimit(r, usualReports, mostReports); err != nil {
		return err
	}
	if after := r.URL.Query().Get("after"); after != "" {
		if q.Continue(after) != nil || q.Event != uint64(asked) && q.Event != uint64(current) || !s.published(q.Epoch, q.Revision) {
			return fail(http.StatusBadRequest, "%v", inquiry.ErrBadPage)
		}
	}
	page, err := s.Inquire(r.Context(), q)
	if err != nil {
		return fail(http.StatusServiceUnavailable, "%v", err)
	}
	return writeJSON(w, http.StatusOK, page)
}

func (s *server) published(epoch int64, revision int) bool {
	_, err := s.revisionOf(epoch, revision)
	return err == nil
}

// queryLimit returns the size of a page.
func queryLimit(r *http.Request, usual, most int) (int, error) {
	limit, err := queryNumber(r, "limit")
	if !r.URL.Query().Has("limit") {
		return usual, nil
	}
	if err != nil || limit < 1 || limit > uint64(most) {
		return 0, fail(http.StatusBadRequest, "limit must be a whole number from 1 to %d", most)
	}
	return int(limit), nil
}
