package calls

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/call"
)

func TestAPossiblePleaIsAmongTheCallsOnlyWhileADecisionOnItIsInForce(t *testing.T) {
	decisions := []call.Decision{
		{State: call.Acknowledged}, {State: call.Closed}, {State: call.Acknowledged, Owner: new("Boat 3")}, {Owner: new("Boat 5")},
		{State: call.Acknowledged, Answer: &call.Answer{Text: "Go to the roof"}},
	}
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	rapid.Check(t, func(draws *rapid.T) {
		before, _ := d.Counts()
		d.deliver(d.from(fmt.Sprint("phone-", d.seq), 1000*int64(d.seq), func(c *call.Call) {
			c.Says, c.Kind, c.PleaChance, c.Origin.Counter = call.FollowUp, call.DoubtfulKind, 8, c.Seq
		}))
		want := func(isPossiblePlea bool) {
			counts, _ := d.Counts()
			if counts.Doubtful-before.Doubtful != oneIf(isPossiblePlea) || counts.Doubtful+counts.Open+counts.Acknowledged+counts.Closed != int(d.seq) {
				draws.Fatalf("it should be a possible plea: %t, and the counts are %+v", isPossiblePlea, counts)
			}
		}
		isUntouched := true
		for range rapid.IntRange(1, 3).Draw(draws, "decisions") {
			decision := rapid.SampledFrom(decisions).Draw(draws, "decision")
			last, undos := check(d.rule(int(d.seq), decision)), rapid.IntRange(0, 3).Draw(draws, "undos")
			isUntouched = isUntouched && decision.Answer == nil
			want(false)
			for n := range undos { // Every other one takes an undo back.
				last = check(d.rule(int(d.seq), call.Decision{Undo: last.Undo}))
				want(isUntouched && n%2 == 0)
			}
			if undos%2 == 0 {
				return
			}
		}
	})
}
