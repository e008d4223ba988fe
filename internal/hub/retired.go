package hub

import (
	"context"
	"log/slog"

	"crest/internal/model/ranking"
)

// fetchFromRetired has each cloudlet that was lately retired send its possible pleas, since its link stays only until they have come.
func (h *hub) fetchFromRetired(ctx context.Context) {
	var seen *ranking.Ranking
	for ctx.Err() == nil {
		changed := h.ledger.Changed()
		if latest := h.ledger.Latest(); latest != seen {
			seen = latest
			for _, m := range h.ledger.Fleet() {
				if !m.IsLatelyRetired(h.clock.Now()) {
					continue
				}
				if err := h.calls.FetchAllAt(m.ID, h.clock.Now()); err != nil {
					slog.Warn("cannot yet ask a retired cloudlet for its possible pleas", "cloudlet", m.ID, "error", err)
				}
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
