package cloudlet

import (
	"context"
	"errors"
	"maps"
	"time"

	"crest/internal/base/build"
	"crest/internal/base/recent"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet/remote"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/dispatch"
	"crest/internal/model/lifeline"
)

// Run runs a cloudlet that dials the given hubs, until ctx ends. It takes
// reports whether or not a hub is in reach.
func Run(ctx context.Context, file *config.Cloudlet, hubs []string, following link.Following, newDesk func(*Site) Desk) error {
	for {
		if err := run(ctx, remote.Amend(file), hubs, following, newDesk); !errors.Is(err, remote.ErrAmended) {
			return err
		}
	}
}

// withLifeline adds the handlers of the base protocol.
func (h *health) withLifeline(handlers map[dispatch.Topic]dispatch.Handler) map[dispatch.Topic]dispatch.Handler {
	all := map[dispatch.Topic]dispatch.Handler{dispatch.Amend: lifeline.Handle(h.amended.Take), dispatch.Examine: lifeline.Handle(h.examine)}
	maps.Copy(all, handlers)
	return all
}

func (h *health) examine(context.Context, struct{}) (lifeline.Examination, error) {
	e := lifeline.Examination{Findings: []lifeline.Finding{{Name: "version", Level: "ok", Text: build.Version() + ", " + build.Platform}}}
	for _, line := range h.describe().Lines() {
		e.Findings = append(e.Findings, lifeline.Finding{Name: line.Name, Level: string(line.Level), Text: line.Text})
	}
	e.Errors = recent.Process.Within(24 * time.Hour)
	return e, nil
}

// stopOnceAmended ends the cloudlet between two cuts, if its link must be made anew.
func (h *health) stopOnceAmended(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-h.amended.Outdated():
	}
	if !h.awaitLull(ctx) {
		return nil
	}
	return remote.ErrAmended
}

// awaitLull returns true when a restart would cost no ranking, or false once ctx has ended.
func (h *health) awaitLull(ctx context.Context) bool {
	epoch := h.rules.Load().Settings.Epoch()
	for sleep.For(ctx, min(epoch/16, time.Second)) {
		if now, known := h.log.Now(); !known || lifeline.BetweenCuts(now, epoch) {
			return true
		}
	}
	return false
}
