package intake

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"crest/internal/base/serve"
	"crest/internal/cloudlet/store"
	"crest/internal/model/position"
	"crest/internal/model/report"
)

// refusal is an error in a request, with its cause and remedy.
type refusal struct {
	status  int
	message string
}

func (r refusal) Error() string { return r.message }

// limited refuses a new reporter for some seconds.
type limited struct{ seconds int }

func (l limited) Error() string {
	return fmt.Sprintf("this address has brought too many new reporters, so the report was not saved; send it again in %d s. "+
		`To send for many people, give the cloudlet's token, or have the address added to its "gateways"`, l.seconds)
}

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
	if _, ok := errors.AsType[limited](err); ok {
		return http.StatusTooManyRequests
	}
	switch {
	case errors.Is(err, store.ErrConflict):
		return http.StatusConflict
	case errors.Is(err, store.ErrNoRoomForPhotos), errors.Is(err, store.ErrDiskFull):
		return http.StatusInsufficientStorage
	case errors.Is(err, store.ErrClosed), errors.Is(err, store.ErrPaused), errors.Is(err, store.ErrStalled):
		return http.StatusServiceUnavailable
	}
	return http.StatusInternalServerError
}

// safety is what a mirror, the holding of a report or a missing target adds to a receipt.
type safety struct {
	Mirrored *bool `json:"mirrored,omitempty"`
	Held     bool  `json:"held,omitempty"`
	// Target is "elsewhere" for a correction that has replaced nothing here.
	Target string `json:"target,omitempty"`
}

const strayWarning = "this cloudlet does not have the report that this corrects, so it has replaced nothing yet; " +
	"it will once that report arrives, or the hubs find it at another cloudlet"

// warningsOf returns what the sender of a saved report should know.
func warningsOf(doubt position.Doubt, omitted report.Omitted, result store.Result) (warnings []string) {
	if omitted.NoFix {
		warnings = append(warnings, "the report is saved, but "+report.NoFix)
	} else if doubt != position.None {
		warnings = append(warnings, "the report is saved, but "+doubt.String())
	}
	if names := omitted.Fields; len(names) > 0 {
		warnings = append(warnings, fmt.Sprintf("the unknown fields %.200q are not read, and only exports show them; use those of a hub's /v1/openapi.yaml", strings.Join(names, ", ")))
	}
	if names := omitted.Dropped; len(names) > 0 {
		warnings = append(warnings, fmt.Sprintf("the report is saved without %.200q, since unknown fields may have %d bytes in all", strings.Join(names, ", "), report.MaxTextBytes))
	}
	if result.Stray {
		warnings = append(warnings, strayWarning)
	}
	return warnings
}

func (h *handler) safetyOf(result store.Result) (s safety) {
	if result.Err == nil && (h.Store.Mirrored() || result.Held) {
		s.Mirrored, s.Held = &result.Mirrored, result.Held
	}
	if result.Stray {
		s.Target = "elsewhere"
	}
	return s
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

func setRetryAfter(w http.ResponseWriter, err error) {
	if l, ok := errors.AsType[limited](err); ok {
		w.Header().Set("Retry-After", strconv.Itoa(l.seconds))
	} else if statusOf(err) == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "2")
	}
}

func refuse(w http.ResponseWriter, in *body, err error) {
	setRetryAfter(w, err)
	answerEarly(w, in, func() { serve.JSON(w, statusOf(err), map[string]string{"error": err.Error()}) })
}

// answerEarly lets a client hear an answer although its body may still be arriving.
func answerEarly(w http.ResponseWriter, in *body, write func()) {
	if !in.ended {
		w.Header().Set("Connection", "close")
		_ = in.control.EnableFullDuplex() // Otherwise the reply would wait for the body.
		defer in.drain()
	}
	write()
}
