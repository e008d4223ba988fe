package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"

	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
)

const (
	jsonType = "application/json"
	yamlType = "application/yaml"
)

// failure is an error with its HTTP status.
type failure struct {
	status  int
	message string
}

func (f *failure) Error() string { return f.message }

func fail(status int, format string, args ...any) error {
	return &failure{status, fmt.Sprintf(format, args...)}
}

func statusOf(err error) int {
	if f, ok := errors.AsType[*failure](err); ok {
		return f.status
	}
	if _, ok := errors.AsType[*ledger.Refusal](err); ok {
		return http.StatusBadRequest
	}
	if _, ok := errors.AsType[*ledger.Conflict](err); ok {
		return http.StatusConflict
	}
	switch {
	case errors.Is(err, ledger.ErrNotFound):
		return http.StatusNotFound
	case errors.Is(err, ledger.ErrTokenRevoked):
		return http.StatusUnauthorized
	case errors.Is(err, ledger.ErrKeyReused):
		return http.StatusConflict
	case errors.Is(err, ledger.ErrUnavailable), errors.Is(err, ranking.ErrFetching):
		return http.StatusServiceUnavailable
	}
	slog.Error("an API request failed", "error", err)
	return http.StatusInternalServerError
}

func writeError(w http.ResponseWriter, err error) {
	status := statusOf(err)
	if status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", `Bearer realm="crest"`)
	}
	_ = writeJSON(w, status, map[string]string{"error": err.Error()}) // strings always encode
}

// encodeJSON returns v as one line.
func encodeJSON(v any) ([]byte, error) {
	data, err := json.Marshal(v)
	return append(data, '\n'), err
}

func writeJSON(w http.ResponseWriter, status int, v any) error {
	data, err := encodeJSON(v)
	if err != nil {
		return err
	}
	write(w, status, jsonType, data)
	return nil
}

func write(w http.ResponseWriter, status int, contentType string, pieces ...[]byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(sizeOf(pieces)))
	w.WriteHeader(status)
	for _, p := range pieces {
		_, _ = w.Write(p) // a reader that has gone cannot be told
	}
}
