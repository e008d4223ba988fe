package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"crest/internal/base/sealed"
	"crest/internal/hub/rollout"
	"crest/internal/upgrade/release"
)

// Upgrades is a hub's rollout.Rollout.
type Upgrades struct {
	Store    func(io.Reader) (sealed.File, error)
	Begin    func(rollout.Plan) error
	Move     func(to rollout.Phase, by string, at time.Time) error
	Progress func(context.Context) rollout.Progress
}

func (s *server) getUpgrade(w http.ResponseWriter, r *http.Request) error {
	return writeJSON(w, http.StatusOK, s.Upgrades.Progress(r.Context()))
}

func (s *server) postProgram(w http.ResponseWriter, r *http.Request) error {
	// A program takes minutes on a hub's line.
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(time.Hour))
	stored, err := s.Upgrades.Store(http.MaxBytesReader(w, r.Body, release.MostBytes))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return fail(http.StatusRequestEntityTooLarge, "a program may have at most %d bytes", release.MostBytes)
	} else if errors.Is(err, errBadToken) {
		return err
	} else if err != nil {
		return fail(http.StatusServiceUnavailable, "the program cannot be stored: %v; check this hub's free space, and send it again", err)
	}
	return writeJSON(w, http.StatusOK, stored)
}

func (s *server) postUpgrade(w http.ResponseWriter, r *http.Request) error {
	var order rollout.Order
	err := readJSON(w, r, &order)
	switch act := s.act(r, order.By, ""); {
	case err != nil:
		return err
	case order.Release != nil && order.Phase == "":
		err = s.Upgrades.Begin(rollout.Plan{Release: *order.Release, Bases: order.Bases, By: act.By, At: act.At})
	case order.Release == nil && (order.Phase == rollout.Hurrying || order.Phase == rollout.Cancelled):
		err = s.Upgrades.Move(order.Phase, act.By, act.At)
	default:
		return fail(http.StatusBadRequest, `give a "release", or the "phase" hurrying or cancelled; `+"`crest upgrade` does that")
	}
	if errors.As(err, new(rollout.Refusal)) {
		return fail(http.StatusBadRequest, "%v", err)
	} else if err != nil {
		return err
	}
	return s.getUpgrade(w, r)
}
