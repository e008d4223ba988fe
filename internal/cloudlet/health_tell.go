package cloudlet

import (
	"context"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/link"
	vitals "crest/internal/model/health"
)

const (
	// tellEvery keeps the news of a flood to ten small messages in a 5-minute epoch.
	tellEvery = 30 * time.Second
	// stuckAfter is for how long there may always be some call that waits for the link.
	stuckAfter = 2 * time.Minute
)

// tellHub keeps the hub told of the cloudlet's health. While all is well, it sends nothing. It uses
// the ranking's lane, which still has room when the calls have spent their part of the budget.
func (h *health) tellHub(ctx context.Context) {
	var over *link.Conn
	var told vitals.Report
	var quietUntil time.Time
	for noneWaitedAt := time.Now(); sleep.For(ctx, time.Second); {
		if conn := h.conn.Load(); conn != over {
			over, told, quietUntil = conn, vitals.Report{}, time.Time{}
		}
		now := h.report(time.Since(noneWaitedAt))
		if now.WaitingCalls == 0 {
			noneWaitedAt = time.Now()
		}
		if over == nil || now.Equal(told) {
			continue
		}
		drained := told.WaitingCalls > 0 && now.WaitingCalls == 0
		turnedGrave := now.Grave() && !told.Grave()
		if drained || turnedGrave || !time.Now().Before(quietUntil) {
			// A send fails only if the link has ended, and the next is told afresh.
			_ = over.SendMemo(link.MemoHealth, now.Encode())
			told, quietUntil = now, time.Now().Add(min(tellEvery, h.rules.Load().Settings.Epoch()))
		}
	}
}

// report describes a cloudlet at which calls have been waiting for some time, if any wait.
func (h *health) report(waited time.Duration) vitals.Report {
	r := vitals.Report{Limited: int(h.limiter.Lately()), WaitingCalls: h.waitingCalls()}
	note := func(kind vitals.Kind, holds bool) {
		if holds {
			r.Kinds = append(r.Kinds, kind)
		}
	}
	log := status.Of(h.log)
	mode, _ := h.log.Mode()
	note(log.Disk.Trouble())
	note(vitals.CallsStuck, r.WaitingCalls > 0 && waited >= stuckAfter)
	note(vitals.CallsWaiting, r.WaitingCalls > 0 && waited < stuckAfter)
	note(vitals.ReportsHeld, mode == store.Holding)
	note(vitals.MirrorDown, h.keeper != nil && h.keeper.Status().State == "down")
	note(vitals.Unwitnessed, log.Unwitnessed)
	return r
}

func (h *health) waitingCalls() int {
	if calls := h.alarm.Load(); calls != nil {
		return calls.Waiting()
	}
	return 0
}
