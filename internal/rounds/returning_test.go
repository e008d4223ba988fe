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

func TestACloudletIsMissingFromJustTheEpochsWhoseRulesSpanItsReports(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.runUntil(15 * time.Second)
	f.amend(func(r *rules.Rules) {
		r.Carried = []rules.Carried{{Run: report.Run{First: report.OriginID{Producer: "p1", Counter: 1}, Count: 5}, CountedBy: "p0", Spans: true}}
	})
	f.runUntil(125 * time.Second)
	f.amend(func(r *rules.Rules) { r.Carried = nil })
	f.runUntil(155 * time.Second)
	first, withheld := f.settings.EpochOf(benchStart), 0
	for epoch := range int64(15) {
		isSpanned := len(f.ledger.RulesFor(first+epoch).Carried) > 0
		if counts(f.newest(epoch), "p1") == isSpanned {
			t.Errorf("epoch %d has %+v", epoch, f.newest(epoch))
		}
		if isSpanned {
			withheld++
		}
	}
	if withheld < 10 {
		t.Errorf("only %d epochs span it", withheld)
	}
}
