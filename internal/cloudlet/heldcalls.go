package cloudlet

import (
	"context"
	"log/slog"
	"sync"

	"crest/internal/cloudlet/alarm"
	"crest/internal/cloudlet/store"
	"crest/internal/model/config"
	"crest/internal/model/dispatch"
	"crest/internal/step/tally"
)

// sendHeldCalls keeps a link open for calls alone, from the first that the log holds for its mirror until ctx ends.
// It says no hello, so the hub asks for no ranking and never hears of a log that is about to be replaced.
func (h *health) sendHeldCalls(ctx context.Context, cfg *config.Cloudlet) error {
	calls := alarm.NewHeld(ctx, alarm.Options{Producer: cfg.ID, Log: h.log, Uplink: cfg.Uplink, Rules: h.rules.Load, Scheme: func() *tally.Scheme { return nil }})
	if calls == nil {
		return nil
	}
	calls.DayLow = h.dialer.DayLow
	h.alarm.Store(calls)
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	watching.Go(func() { calls.WatchHeld(ctx) })
	held := func(context.Context, []byte) ([]byte, error) { return nil, store.ErrPaused }
	for {
		conn, err := h.dialer.Dial(ctx)
		if err == nil {
			h.conn.Store(conn)
			slog.Info("linked for calls, while reports are held", "hub", conn.Peer())
			dispatch.Serve(ctx, conn, map[dispatch.Topic]dispatch.Handler{dispatch.Calls: calls.Answer, dispatch.Callers: held, dispatch.ReportTimes: held, dispatch.Reports: held})
			conn.Close()
		}
		select {
		case <-ctx.Done():
			return nil
		default:
		}
		if err != nil {
			return err
		}
	}
}
