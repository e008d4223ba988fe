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
		call := func(hello message.Hello) {
			f.hangUp("p0")
			f.responders["p0"] = NewResponder("p0", f.library, f.rules, Sets{}, nil)
			f.must(f.Receive("p0", f.responders["p0"].Hello(hello), f.clock))
		}
		call(original)
		f.runUntil(70 * time.Second)
		for _, hello := range c.before {
			call(hello)
			f.turn()
		}
		f.succeed(70100 * time.Millisecond)
		call(c.after)
		f.runUntil(130 * time.Second)
		isLost := func(m ranking.Missing) bool { return m.Reason == ranking.DataLost }
		if r := f.newest(1); !slices.ContainsFunc(r.Missing, isLost) {
			t.Errorf("%s: the next ranking lacks %+v", name, r.Missing)
		}
	}
}
