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

// tellLimited keeps the hub told of how many reports have lately met the limit on
// new reporters, for the board. While that is none, it sends nothing.
func (h *health) tellLimited(ctx context.Context) {
	var over *link.Conn
	var told int64
	for pause := time.Second; sleep.For(ctx, pause); {
		if conn := h.conn.Load(); conn != over {
			over, told = conn, 0
		}
		pause = time.Second
		if now := h.limiter.Lately(); over != nil && now != told {
			// A send fails only if the link has ended, and the next is told afresh.
			_ = over.SendMemo(link.MemoLimited, binary.AppendVarint(nil, now))
			told, pause = now, min(limitedEvery, h.rules.Load().Settings.Epoch())
		}
	}
}
