package budget

import (
	"testing"
	"time"
)

// Old bytes have left the window since the grace was spent, so a few are free again. The price of a stretch takes those.
func TestAStretchedGraceHasRoomForItsPacket(t *testing.T) {
	const welcome = 134
	for free := range int64(welcome) {
		a := newAccount(Limits{Epoch: 12_000}.Leading(), 5*time.Minute, func(bool) {})
		a.grant(12_000)
		a.Answered(true, time.Time{})
		a.epoch.count(a.claim.free-free, 0)
		a.claim.graceUsed.count(a.claim.grace, 0)
		if a.StretchGrace(welcome); !a.Spend(Control, welcome) {
			t.Fatalf("with %d bytes free, there is room for %d", free, a.Room(Control))
		}
	}
}
