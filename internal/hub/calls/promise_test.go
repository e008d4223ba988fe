package calls

import (
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

func TestOnlyAnUnseenPromiseBeatsAClosing(t *testing.T) {
	withReceipt := func(c *call.Call) { c.Origin = report.OriginID{Producer: "p1", Boot: 1, Counter: 1} }
	for _, promise := range []call.Decision{{Owner: new("boat 3")}, {State: call.Acknowledged, Owner: new("boat 3")}, {Answer: &call.Answer{Text: "a boat is coming"}}} {
		for seen, want := range map[bool]call.State{true: call.Closed, false: call.Acknowledged} {
			centre, shelter := newDesk(t), newDesk(t)
			shelter.Site = "p1"
			centre.deliver(centre.from("ana", 0, withReceipt))
			shelter.deliver(shelter.from("ana", 0, withReceipt))
			made := []call.Decision{shelter.journalled(promise), shelter.journalled(call.Decision{State: call.Acknowledged})}
			if seen {
				must(centre.Adopt(t.Context(), made[:1]))
			}
			centre.journalled(call.Decision{State: call.Closed})
			must(centre.Adopt(t.Context(), made))
			if got := centre.read(1).State; got != want {
				t.Errorf("%+v, seen %v, leaves the row %s", promise, seen, got)
			}
		}
	}
}
