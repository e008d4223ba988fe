package cloudlet

import (
	"context"
	"encoding/binary"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/link"
)

// limitedEvery keeps the news of a flood to ten small messages in a 5-minute epoch.
const limitedEvery = 30 * time.Second

// tellLimited keeps the hub told, for the board, of how many reports have lately met the limit on new
// reporters, and of how many calls wait for the link. While both are none, it sends nothing. It uses
// the ranking's lane, which still has room when the calls have spent their part of the budget.
func (h *health) tellLimited(ctx context.Context) {
	var over *link.Conn
	var told [2]int64
	var quietUntil time.Time
	for sleep.For(ctx, time.Second) {
		if conn := h.conn.Load(); conn != over {
			over, told, quietUntil = conn, [2]int64{}, time.Time{}
		}
		if over == nil {
			continue
		}
		now := [2]int64{h.limiter.Lately(), int64(h.alarm.Load().Waiting())}
		if drained := told[1] > 0 && now[1] == 0; drained || now != told && !time.Now().Before(quietUntil) {
			// A send fails only if the link has ended, and the next is told afresh.
			_ = over.SendMemo(link.MemoLimited, binary.AppendVarint(binary.AppendVarint(nil, now[0]), now[1]))
			told, quietUntil = now, time.Now().Add(min(limitedEvery, h.rules.Load().Settings.Epoch()))
		}
	}
}
