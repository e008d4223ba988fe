package rounds

import (
	"testing"
	"time"
)

func TestAFailoverInABlackoutHoldsNoRankingForTenSeconds(t *testing.T) {
	for _, linked := range [][]string{nil, {"p0", "p1"}} {
		for _, elected := range []time.Duration{28 * time.Second, 31 * time.Second, 33 * time.Second} {
			f := newIdleFleet(t, 5)
			f.runUntil(27 * time.Second)
			f.succeed(elected)
			for _, id := range linked {
				f.call(id)
			}
			f.runUntil(60 * time.Second)
			for _, r := range f.published {
				if late := r.PublishedAt.Sub(r.EndsAt); r.Revision == 1 && late > 9*time.Second {
					t.Errorf("elected at %v, with %d links: a ranking came after %v", elected, len(linked), late)
				}
			}
			if f.newest(2).Epoch == 0 {
				t.Errorf("elected at %v, with %d links: the epoch has no ranking", elected, len(linked))
			}
		}
	}
}
