package calls

import (
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

func TestAnAnswerGoesToNoMessageOfARowsKin(t *testing.T) {
	d := newDesk(t)
	for _, c := range []call.Call{d.says("tablet", call.Danger, "my sister is trapped", "12 elm"), d.says("tablet", call.Danger, "my father is not breathing", "")} {
		c.Origin = report.OriginID{Producer: "p1", Boot: 1, Counter: c.Seq}
		d.deliver(c)
	}
	for id := 1; id <= 2; id++ {
		entry := check(d.rule(id, call.Decision{State: call.Acknowledged, Answer: &call.Answer{Text: "a boat is on its way"}})).Undo
		if to := check(d.book.CallEntry(entry)).Decision.Answer.To["p1"]; len(to) != 1 || to[0].Counter != uint64(id) {
			t.Errorf("the answer on row %d goes to %v", id, to)
		}
	}
}
