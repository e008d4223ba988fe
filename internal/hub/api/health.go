package api

import "net/http"

func getHealth(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, map[string]string{"status": "alive"})
}

func (s *server) getReadiness(w http.ResponseWriter, _ *http.Request) error {
	if s.Ledger.Err() != nil {
		return fail(http.StatusServiceUnavailable, "the hub cannot write its ledger; check its disk and its log")
	}
	if s.Unready != nil {
		if err := s.Unready(); err != nil {
			return fail(http.StatusServiceUnavailable, "%v", err)
		}
	}
	if err := s.hubState().readiness(); err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, map[string]string{"status": "ready"})
}
