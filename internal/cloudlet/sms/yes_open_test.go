package sms

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/step/feature/featuretest"
)

// A yes to the earlier question on danger is the same text, and must make a call.
func TestAYesToACommandersQuestionMakesNoCall(t *testing.T) {
	next := newPhones(t)
	makesCall := func(answer string) error {
		p := next()
		_, saved, err := p.say(t.Context(), featuretest.Doubtful()[0])
		if err != nil {
			t.Fatal(err)
		}
		p.answers = append(p.answers, call.Reply{To: []report.OriginID{saved[0].Origin.ID}, Text: "Can you get out?", Key: 1})
		p.newTexter().textAll(t.Context(), p.answers, time.Now())
		if _, saved, err = p.say(t.Context(), answer); err != nil {
			t.Fatal(err)
		}
		if saved[0].Danger {
			return fmt.Errorf("%q makes a call", answer)
		}
		return nil
	}
	if err := makesCall("We can"); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "yes-fits-two-questions", makesCall("Yes"))
}
