package api

import (
	"cmp"
	"errors"
	"net/http"

	"crest/internal/cloudlet/excerpt"
	"crest/internal/hub/ledger"
	"crest/internal/model/dispatch"
	"crest/internal/model/health"
)

func (s *server) getDossier(w http.ResponseWriter, r *http.Request) error {
	epoch, err := queryNumber(r, "epoch")
	revision, failure := queryNumber(r, "revision")
	if err := cmp.Or(err, failure); err != nil {
		return err
	}
	audited := s.Ledger.Latest()
	switch {
	case audited == nil:
		err = ledger.ErrNotFound
	case revision != 0:
		audited, err = s.Ledger.Revision(cmp.Or(int64(epoch), audited.Epoch), int(revision))
	case epoch != 0:
		audited, err = s.Ledger.Ranking(int64(epoch))
	}
	if err != nil {
		return err
	}
	dossier, err := s.Ledger.Dossier(audited)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, dossier)
}

func (s *server) getExcerpt(w http.ResponseWriter, r *http.Request) error {
	id, err := s.memberID(r)
	after, badAfter := queryNumber(r, "after")
	through, badThrough := queryNumber(r, "through")
	offset, badOffset := queryNumber(r, "offset")
	if err := cmp.Or(err, badAfter, badThrough, badOffset); err != nil {
		return err
	}
	if through <= after || through-after > excerpt.MostReports {
		return fail(http.StatusBadRequest, "through must be from 1 to %d above after", excerpt.MostReports)
	}
	piece, err := s.Cloudlets.Excerpt(r.Context(), id, excerpt.Question{After: after, Through: through, Offset: int(offset)})
	if refusal, refused := errors.AsType[dispatch.Refusal](err); refused && !excerpt.Passes(refusal) {
		return fail(http.StatusConflict, "%s cannot give those reports: %s", id, health.Printable(string(refusal), 300))
	} else if err != nil {
		return fail(http.StatusServiceUnavailable, "%v; ask again", err)
	}
	return writeJSON(w, http.StatusOK, piece)
}
