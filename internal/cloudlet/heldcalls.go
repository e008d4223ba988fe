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

// sendHeldCalls keeps a link open for calls alone, while the log holds reports for its mirror.
// It says no hello, so the hub asks for no ranking and never hears of a log that is about to be replaced.
// While none of those may be a word for the commanders, it stays only for the log's own calls: this may be a copy, whose original needs the link.
func (h *health) sendHeldCalls(ctx context.Context, cfg *config.Cloudlet) error {
	calls := alarm.NewHeld(ctx, alarm.Options{Producer: cfg.ID, Log: h.log, Uplink: cfg.Uplink, Rules: h.rulesForSenders, Scheme: func() *tally.Scheme { return nil }})
	if calls == nil {
		return nil
	}
	calls.DayLow, calls.Room = h.dialer.DayLow, h.dialer.CallRoom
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
			linked, unlink := context.WithCancel(ctx)
			watching.Go(func() { _ = exchangeMemos(linked, conn) }) // The dispatches end with the link too.
			idle := make(chan bool, 1)
			go func() {
				isIdle := calls.AwaitIdle(linked)
				if idle <- isIdle; isIdle {
					unlink()
				}
			}()
			h.serveDispatches(linked, conn, calls.Stream, map[dispatch.Topic]dispatch.Handler{dispatch.ReportTimes: held, dispatch.Reports: held, dispatch.Replies: h.replies.Take})
			unlink()
			conn.Close()
			if <-idle {
				select {
				case <-calls.HeldWords():
				case <-ctx.Done():
				}
			}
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
