package api

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"strconv"

	"crest/internal/hub/backup"
	"crest/internal/hub/calls"
	"crest/internal/model/config"
)

// maxHasBytes is room for the names of a year's files.
const maxHasBytes = 16 << 20

func (s *server) getBackup(w http.ResponseWriter, r *http.Request) error {
	return s.sendBackup(w, r, backup.Request{})
}

func (s *server) postBackup(w http.ResponseWriter, r *http.Request) error {
	data, err := readBody(w, r, maxHasBytes)
	if err != nil {
		return err
	}
	var request backup.Request
	if err := json.Unmarshal(data, &request); err != nil {
		return fail(http.StatusBadRequest, `the body is not {"has": [HASH, ...], "rows": false}: %v`, err)
	}
	return s.sendBackup(w, r, request)
}

// sendBackup calls a backup fresh only if it has all that was confirmed before the request.
// A hub without a leader still sends one, since it may be the last hub left.
func (s *server) sendBackup(w http.ResponseWriter, r *http.Request, request backup.Request) error {
	hasAllConfirmed := s.awaitLeader(r.Context()) == nil && s.withheld() == nil
	w.Header().Set("Crest-Fresh", strconv.FormatBool(hasAllConfirmed))
	w.Header().Set(backup.ContinuesHeader, strconv.FormatBool(s.Ledger.Lineage(request.After.Facts) == request.After))
	var rows calls.Checkpoint
	past := s.Ledger.History()
	if rowsMayHoldMore := past.LackingFiles+past.Lost > 0; s.Calls != nil && s.Ledger.CallEntries() > 0 && (request.Rows || rowsMayHoldMore) {
		made, err := s.Calls.Checkpoint()
		if err != nil {
			return fail(http.StatusServiceUnavailable, "the backup needs the rows of calls: %v", err)
		}
		defer made.Remove()
		rows = *made
	}
	var hubs config.Roster
	if s.Hubs.Roster != nil {
		hubs = s.Hubs.Roster()
	}
	draft, err := backup.New(s.Ledger, hubs, rows.Dir, rows.Files, request.Has)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	if err := draft.Write(w); err != nil {
		slog.Warn("a backup broke off", "error", err)
		panic(http.ErrAbortHandler)
	}
	return nil
}
