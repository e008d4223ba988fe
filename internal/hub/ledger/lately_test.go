package ledger

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACacheKeepsOnlyWhatIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLately[int, int](16)
		for epoch := range 10 {
			c.Get(2)
			c.Add(epoch, epoch)
			time.Sleep(5 * time.Minute)
		}
		for epoch := range 10 {
			if _, found := c.Get(epoch); found != (epoch == 2 || epoch >= 8) {
				t.Errorf("epoch %d is there: %t", epoch, found)
			}
		}
	})
}
