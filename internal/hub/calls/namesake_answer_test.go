package calls

import (
	"errors"
	"slices"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

func TestAnAnswerGoesToNoStrangerWhoSendsAsTheCaller(t *testing.T) {
	isAnswered := func(strangersName string) bool {
		d := newDesk(t)
		plea, word := d.says("ana", call.Danger, "we are trapped", "12 elm"), d.says(strangersName, call.FollowUp, "any news", "")
		plea.Origin, word.Origin = report.OriginID{Producer: "p1", Boot: 1, Counter: 1}, report.OriginID{Producer: "p1", Boot: 1, Counter: 2}
		d.deliver(plea, word)
		entry := check(d.rule(1, call.Decision{State: call.Acknowledged, Answer: &call.Answer{Text: "a boat is on its way"}})).Undo
		var counters []uint64
		for _, to := range check(d.book.CallEntry(entry)).Decision.Answer.To["p1"] {
			counters = append(counters, to.Counter)
		}
		if !slices.Contains(counters, 1) {
			t.Fatalf("the answer goes only to %v", counters)
		}
		return slices.Contains(counters, 2)
	}
	if isAnswered("bob") {
		t.Fatal("the answer goes to another reporter")
	}
	var wrong error
	if isAnswered("ana") {
		wrong = errors.New("the answer goes to the stranger's receipt")
	}
	knownbug.Always(t, "answer-read-by-namesake", wrong)
}
