// Package status serves what a cloudlet and a mirror both tell their operator.
package status

import (
	"encoding/json"
	"fmt"
	"net/http"

	"crest/internal/cloudlet/store"
)

// Log describes a node's store.
type Log struct {
	ID    string `json:"log"`
	Saved uint64 `json:"saved"`
	// Lost is how many of the saved reports have been given up.
	Lost uint64 `json:"lost"`
	Disk Disk   `json:"disk"`
}

// Disk describes the volume that holds a store.
type Disk struct {
	State     string `json:"state"`
	FreeBytes int64  `json:"free_bytes"`
}

// Of describes a store as it is now.
func Of(s *store.Store) Log {
	position, _ := s.Position()
	free, state := s.Space()
	return Log{fmt.Sprintf("%016x", position.LogID), position.Head, position.Voids, Disk{state, free}}
}

// Routes adds /healthz, /readyz, which fails with ready's error, and /v1/status.
func Routes(mux *http.ServeMux, ready func() error, describe func() any) {
	ok := func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("ok\n")) }
	mux.HandleFunc("GET /healthz", ok)
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if err := ready(); err != nil {
			reply(w, http.StatusServiceUnavailable, map[string]string{"error": err.Error()})
			return
		}
		ok(w, r)
	})
	mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) { reply(w, http.StatusOK, describe()) })
}

func reply(w http.ResponseWriter, code int, v any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(v) // The client has gone.
}
