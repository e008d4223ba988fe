package rounds

import (
	"testing"
	"time"
)

func TestAReturningCloudletCountsOnlyOnceItsCarriedReportsAreItsOwn(t *testing.T) {
	for _, everSettled := range []bool{true, false} {
		f, returning := newIdleFleet(t, 2), []string(nil)
		f.config.Returning = func() []string { return returning }
		f.runUntil(5 * time.Second)
		f.hangUp("p1")
		f.runUntil(28 * time.Second)
		returning = []string{"p1"}
		f.call("p1")
		if f.runUntil(35 * time.Second); counts(f.newest(2), "p1") {
			t.Error("it counts beside the copies of its reports")
		}
		epoch, by := int64(8), 95*time.Second
		if everSettled {
			returning, epoch, by = nil, 2, 39*time.Second
		}
		if f.runUntil(by); !f.newest(epoch).Complete {
			t.Errorf("epoch %d is still without it", epoch)
		}
	}
}

func TestACloudletThatNeverLostItsLinkIsHeldBackToo(t *testing.T) {
	f, returning := newIdleFleet(t, 2), []string(nil)
	f.config.Returning = func() []string { return returning }
	f.runUntil(198 * time.Second)
	returning = []string{"p1"}
	if f.runUntil(205 * time.Second); counts(f.newest(19), "p1") {
		t.Error("it counts beside the copies of its reports")
	}
}
