package ledger

import (
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// BoundAt bounds how far a ledger can have come, for a hub whose witness is lost
// too. No cluster gives out a thousand IDs, announcements or facts a second.
func BoundAt(now time.Time, s rules.Settings) Reach {
	bound := uint64(max(now.UnixMilli(), 0))
	return Reach{Facts: bound, Guessed: max(now.UnixMilli(), 1), Incarnation: ranking.Incarnation{Epoch: s.EpochOf(now) - 1, LastID: bound, LastChange: bound}}
}
