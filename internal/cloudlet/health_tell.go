package cloudlet

import (
	"context"
	"time"

	"crest/internal/base/build"
	"crest/internal/base/recent"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/link"
	vitals "crest/internal/model/health"
)

const (
	// tellEvery keeps the news of a flood to ten small messages in a 5-minute epoch.
	tellEvery = 30 * time.Second
	// gaugeEpochs is how long a change of the gauges alone waits.
	gaugeEpochs = 12
	// stuckAfter is for how long there may always be some call that waits for the link.
	stuckAfter = 2 * time.Minute
)

// tellHub keeps the hub told of the cloudlet's health. While all is well, it sends a few bytes an hour. It uses
// the ranking's lane, which still has room when the calls have spent their part of the budget.
func (h *health) tellHub(ctx context.Context) {
	var over *link.Conn
	var told vitals.Report
	var quietUntil, gaugedAt time.Time
	for noneWaitedAt := time.Now(); h.awaitLook(ctx, over != nil && told.WaitingCalls == 0); {
		if conn := h.conn.Load(); conn != over {
			over, told, quietUntil, gaugedAt = conn, vitals.Report{}, time.Time{}, time.Time{}
		}
		now := h.report(time.Since(noneWaitedAt))
		if now.WaitingCalls == 0 {
			noneWaitedAt = time.Now()
		}
		epoch := h.rules.Load().Settings.Epoch()
		if now.Gauges = told.Gauges; time.Since(gaugedAt) >= gaugeEpochs*epoch {
			now.Gauges = h.gauges()
		}
		if over == nil || now.Equal(told) {
			continue
		}
		drained := told.WaitingCalls > 0 && now.WaitingCalls == 0
		turnedGrave := now.Grave() && !told.Grave()
		if drained || turnedGrave || now.Settings != told.Settings || now.Release != told.Release || !time.Now().Before(quietUntil) {
			now.Gauges, gaugedAt = h.gauges(), time.Now()
			// A send fails only if the link has ended, and the next is told afresh.
			_ = over.SendMemo(link.MemoHealth, now.Encode())
			told, quietUntil = now, time.Now().Add(min(tellEvery, epoch))
		}
	}
}

// awaitLook waits a second. While no call waits and no report comes, it waits up to one part in idleShare of an epoch.
func (h *health) awaitLook(ctx context.Context, isCalm bool) bool {
	const idleShare, longest = 30, 10 * time.Second
	if idle := min(h.rules.Load().Settings.Epoch()/idleShare, longest); isCalm && h.waitingCalls() == 0 && idle > time.Second {
		_, moved := h.log.Position()
		sleep.TickOr(ctx, idle, moved)
	}
	return sleep.Tick(ctx, time.Second)
}

// report describes a cloudlet at which calls have been waiting for some time, if any wait.
func (h *health) report(waited time.Duration) vitals.Report {
	r := vitals.Report{Limited: int(h.limiter.Lately()), WaitingCalls: h.waitingCalls()}
	h.amended.Describe(&r)
	_, r.Release = h.stage.InForce()
	if r.Version = build.Version(); h.keeper != nil {
		r.Mirror = h.keeper.Status().State
	}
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
	note(vitals.MirrorBehind, h.keeper != nil && h.keeper.Behind())
	note(vitals.ReportsHeld, mode == store.Holding)
	note(vitals.MirrorDown, r.Mirror == "down")
	note(vitals.Unwitnessed, log.Unwitnessed)
	note(vitals.DecisionLost, h.outbox.HasLost())
	return r
}

func (h *health) gauges() vitals.Gauges {
	return vitals.Gauges{FreeMB: int(status.Of(h.log).Disk.FreeBytes / 1e6), Errors: len(recent.Process.Within(time.Hour))}
}

func (h *health) waitingCalls() int {
	if calls := h.alarm.Load(); calls != nil {
		return calls.Waiting()
	}
	return 0
}
