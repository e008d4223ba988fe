package api

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"crest/internal/cloudlet/carrier"
	"crest/internal/model/homeward"
)

// maxVisitBytes holds the keys of several hundred thousand reports.
const maxVisitBytes = 16 << 20

// Bundles takes what has come by hand from a cloudlet without a link.
type Bundles struct {
	// Carry has a cloudlet save lines of an export. Its errors are for the reader.
	Carry func(ctx context.Context, lines []byte) (carrier.Tally, error)
	Visit func(context.Context, homeward.Visit) (*homeward.Signed[homeward.Question], error)
}

func (s *server) postBundleReports(w http.ResponseWriter, r *http.Request) error {
	lines, err := readBody(w, r, carrier.MaxTransferBytes)
	if err != nil {
		return err
	}
	for text := range bytes.Lines(lines) {
		if _, err := carrier.ParseLine(text); err != nil {
			return fail(http.StatusBadRequest, "nothing was saved, since a line is bad: %v", err)
		}
	}
	tally, err := s.Bundles.Carry(r.Context(), lines)
	if err != nil {
		return fail(http.StatusServiceUnavailable, "the reports may not have been saved: %v", err)
	}
	return writeJSON(w, http.StatusOK, tally)
}

func (s *server) postBundleNews(w http.ResponseWriter, r *http.Request) error {
	body, err := readBody(w, r, maxVisitBytes)
	if err != nil {
		return err
	}
	var visit homeward.Visit
	if err := json.Unmarshal(body, &visit); err != nil || slices.Contains(visit.News, nil) {
		return fail(http.StatusBadRequest, "the body is not that of a bundle; send it with `crest bundle load`")
	}
	reply, err := s.Bundles.Visit(r.Context(), visit)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, reply)
}
