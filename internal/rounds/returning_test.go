package rounds

import (
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step"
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

func TestNoRankingIsCompleteWhileCarriedReportsAreInTransit(t *testing.T) {
	r := *rules.Default()
	r.Moving = report.Runs{{First: report.OriginID{Producer: "p0", Counter: 1}, Count: 3}}
	if got := new(step.Result).Publish(&ranking.Step{}, step.Input{Rules: &r}); got.Complete || got.InTransit != 3 {
		t.Errorf("got %+v", got)
	}
}
