package intake

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"

	"crest/internal/cloudlet/store"
	"crest/internal/report"
)

// refusal is an error in a request, with its cause and remedy.
type refusal struct {
	status  int
	message string
}

func (r refusal) Error() string { return r.message }

// invalid turns an error from package report into a refusal.
func invalid(err error) error {
	if errors.Is(err, report.ErrTooLarge) {
		return refusal{http.StatusRequestEntityTooLarge, err.Error()}
	}
	return refusal{http.StatusBadRequest, err.Error()}
}

func statusOf(err error) int {
	if r, ok := errors.AsType[refusal](err); ok {
		return r.status
	}
	switch {
	case errors.Is(err, store.ErrConflict):
		return http.StatusConflict
	case errors.Is(err, store.ErrNoRoomForPhotos), errors.Is(err, store.ErrDiskFull):
		return http.StatusInsufficientStorage
	case errors.Is(err, store.ErrClosed), errors.Is(err, store.ErrPaused):
		return http.StatusServiceUnavailable
	}
	return http.StatusInternalServerError
}

// safety is what a cloudlet with a mirror adds to a receipt.
type safety struct {
	Mirrored *bool `json:"mirrored,omitempty"`
	Held     bool  `json:"held,omitempty"`
}

func (h *handler) safetyOf(result store.Result) safety {
	if !h.store.Mirrored() || result.Err != nil {
		return safety{}
	}
	return safety{&result.Mirrored, result.Held}
}

func savedStatus(result store.Result) int {
	switch {
	case result.Repeated:
		return http.StatusOK
	case result.Held:
		return http.StatusAccepted
	}
	return http.StatusCreated
}

func refuse(w http.ResponseWriter, in *body, err error) {
	status := statusOf(err)
	if status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "2")
	}
	if !in.ended {
		w.Header().Set("Connection", "close")
		_ = in.control.EnableFullDuplex() // Otherwise the reply would wait for the body.
		defer in.drain()
	}
	reply(w, status, map[string]string{"error": err.Error()})
}

func reply(w http.ResponseWriter, status int, v any) {
	data, _ := json.Marshal(v) // Replies hold only strings and integers.
	data = append(data, '\n')
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	w.WriteHeader(status)
	_, _ = w.Write(data) // A client that has gone will retry.
}
