package rounds

import (
	"slices"
	"testing"
	"time"

	"crest/internal/model/fork"
	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
)

func TestANewLeaderKnowsWhatTheOldOneSawOfACopy(t *testing.T) {
	first := fork.Chain{{Number: 1, Nonce: 1}}
	original := message.Hello{Log: 1, Instance: 1, Starts: first}
	clone := message.Hello{Log: 1, Instance: 2, Starts: first.Then(fork.Start{Number: 2, Nonce: 2})}
	for name, c := range map[string]struct {
		before []message.Hello
		after  message.Hello
	}{
		"both called, and the copy stays":         {[]message.Hello{clone, original}, clone},
		"both called, and the original stays":     {[]message.Hello{clone, original}, original},
		"the copy called, and the original stays": {[]message.Hello{clone}, original},
	} {
		f := newIdleFleet(t, 1, epochsOf(time.Minute))
		f.callAs(original)
		f.runUntil(70 * time.Second)
		for _, hello := range c.before {
			f.callAs(hello)
			f.turn()
		}
		f.succeed(70100 * time.Millisecond)
		f.callAs(c.after)
		f.runUntil(130 * time.Second)
		isLost := func(m ranking.Missing) bool { return m.Reason == ranking.DataLost }
		if r := f.newest(1); !slices.ContainsFunc(r.Missing, isLost) {
			t.Errorf("%s: the next ranking lacks %+v", name, r.Missing)
		}
	}
}

// The copy is the last to call when the hub notices it. Then it stops, and the operator keeps the original.
func TestANewLeaderKnowsWhichLogAnAcceptanceWasOf(t *testing.T) {
	first := fork.Chain{{Number: 1, Nonce: 1}}
	original := message.Hello{Log: 1, Instance: 1, Starts: first}
	clone := message.Hello{Log: 1, Instance: 2, Starts: first.Then(fork.Start{Number: 2, Nonce: 2})}
	f := newIdleFleet(t, 1, epochsOf(time.Minute))
	f.runUntil(70 * time.Second)
	f.callAs(clone)
	f.Cloned("p0")
	for _, hello := range []message.Hello{clone, original} {
		f.callAs(hello)
		f.turn()
	}
	was := f.ledger.Marks()["p0"]
	f.config.Ledger = withMarks{f.ledger, map[string]ranking.Mark{"p0": {Log: 1, Refused: was.Refused, Accepted: true}}}
	f.succeed(71 * time.Second)
	f.callAs(original)
	if f.runUntil(130 * time.Second); !was.Forfeit || !f.newest(1).Complete {
		t.Errorf("the mark was %+v, and the next ranking lacks %+v", was, f.newest(1).Missing)
	}
}

// callAs has p0 call with a Hello.
func (f *idleFleet) callAs(hello message.Hello) {
	const id = "p0"
	f.hangUp(id)
	f.responders[id] = NewResponder(id, f.library, f.rules, Sets{}, nil)
	f.must(f.Receive(id, f.responders[id].Hello(hello), f.clock))
}
