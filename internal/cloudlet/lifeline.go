package cloudlet

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"crest/internal/base/build"
	"crest/internal/base/recent"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet/excerpt"
	"crest/internal/cloudlet/remote"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/dispatch"
	"crest/internal/model/lifeline"
	"crest/internal/upgrade/release"
	"crest/internal/upgrade/stage"
)

// Run runs a cloudlet that dials the given hubs, until ctx ends. It takes reports whether or not
// a hub is in reach. The process may become a release that the cloudlet has been sent.
func Run(ctx context.Context, file *config.Cloudlet, hubs []string, following link.Following, newDesk func(*Site) Desk) error {
	s := stage.Open(file.Dir, release.Trust{Cluster: config.ClusterID(file.Cluster, file.HubKeys), PublicKey: file.ReleaseKey})
	return s.Run(ctx, func(ctx context.Context) error {
		for {
			if err := run(ctx, remote.Amend(file), s, hubs, following, newDesk); !errors.Is(err, remote.ErrAmended) && !errors.Is(err, errNextOperation) {
				return err
			}
		}
	})
}

// serveDispatches answers the base protocol's questions and, unless the hub has another dialect, those of handlers too.
func (h *health) serveDispatches(ctx context.Context, conn *link.Conn, calls dispatch.Streamer, handlers map[dispatch.Topic]dispatch.Handler) {
	all := map[dispatch.Topic]dispatch.Handler{
		dispatch.Amend: lifeline.Handle(h.amended.Take), dispatch.Examine: lifeline.Handle(h.examine), dispatch.Offer: lifeline.Handle(h.upgrader.Take(conn)),
	}
	if conn.Foreign() {
		calls = remote.PlainCalls(calls)
	} else {
		maps.Copy(all, handlers)
		if all[dispatch.Operations] = lifeline.Handle(h.followOperations); h.forDesk != nil {
			all[dispatch.Operations] = lifeline.Handle(h.forDesk.hear)
		}
		all[dispatch.RawReports] = (&excerpt.Server{Log: h.log}).Answer
	}
	dispatch.Serve(ctx, conn, calls, all)
}

// speakBase keeps a link with a hub of another dialect, until that ends.
func (u *uplink) speakBase(ctx context.Context, conn *link.Conn, tasks *sync.WaitGroup) error {
	slog.Warn("the hub runs another release, so calls go to it, but no report is ranked until both run the same")
	tasks.Go(func() { u.health.serveDispatches(ctx, conn, u.streamCalls, nil) })
	return exchangeMemos(ctx, conn)
}

// exchangeMemos serves a link that carries no rounds, until it ends. After the first operation, a hub takes no calls before that exchange.
func exchangeMemos(ctx context.Context, conn *link.Conn) error {
	for {
		if _, err := conn.Receive(ctx); err != nil {
			return err
		}
	}
}

func (h *health) examine(context.Context, struct{}) (lifeline.Examination, error) {
	e := lifeline.Examination{Findings: []lifeline.Finding{{Name: "version", Level: "ok", Text: build.Version() + ", " + build.Platform}}}
	for _, line := range h.describe().Lines() {
		e.Findings = append(e.Findings, lifeline.Finding{Name: line.Name, Level: string(line.Level), Text: line.Text})
	}
	e.Errors = recent.Process.Within(24 * time.Hour)
	return e, nil
}

// stopWhenDue ends the cloudlet between two cuts, if its link must be made anew or it is to run another release.
func (h *health) stopWhenDue(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-h.amended.Outdated():
			if h.awaitLull(ctx) {
				return remote.ErrAmended
			}
		case signed := <-h.upgrader.Due():
			// One that cannot be ranked as it is has nothing to wait for.
			if !h.conn.Load().Foreign() && !h.awaitLull(ctx) {
				return nil
			}
			if err := h.stage.Switch(signed); err != nil {
				return err
			}
		}
	}
}

// proveRelease ends the cloudlet if a release that is on trial finds no hub of its own dialect.
func (h *health) proveRelease(ctx context.Context) error {
	const slack = 10 * time.Minute
	period := 2 * release.TrialPeriod(h.rules.Load().Settings.Epoch())
	return h.stage.Prove(ctx, period, period+slack, func() (bool, error) {
		conn := h.conn.Load()
		if conn != nil && conn.Foreign() {
			return false, errors.New("the hubs no longer run it")
		}
		return conn != nil, nil
	})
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
