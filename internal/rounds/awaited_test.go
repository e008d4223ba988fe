package rounds

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

func TestHeldUpReportsCountAlthoughAnEarlierProducerIsLinkedAndOfNoUse(t *testing.T) {
	for name, fail := range map[string]func(*idleFleet){
		"it has lost its reports": func(f *idleFleet) {
			f.responders["p2"] = NewResponder("p2", f.library, f.rules, Sets{}, nil)
			f.must(f.Receive("p2", f.responders["p2"].Hello(message.Hello{Log: 2}), f.clock))
		},
		"it never answers": func(f *idleFleet) {
			f.deaf = func(id string, _ int64) bool { return id == "p2" }
			f.call("p2")
		},
		"it cannot read its log": func(f *idleFleet) {
			answer, asked := f.reply, 0
			f.reply = func(id string, t *Task, window *tally.Window) []byte {
				if id == "p2" {
					if asked++; asked > 1 {
						return f.responders[id].Refuse(t, ranking.DataLost)
					}
				}
				return answer(id, t, window)
			}
			f.call("p2")
		},
	} {
		f := newIdleFleet(t, 3)
		f.reportAt("p1", 25*time.Second)
		f.votes["p2"] = f.votes["p1"]
		f.runUntil(15 * time.Second)
		f.hangUp("p1")
		f.runUntil(201 * time.Second)
		f.hangUp("p2")
		fail(f)
		f.runUntil(251 * time.Second)
		f.call("p1")
		if f.runUntil(401 * time.Second); len(f.sizes(2)) != 1 {
			t.Errorf("%s: it was not waited for", name)
		}
		if f.runUntil(501 * time.Second); !counts(f.newest(2), "p1") {
			t.Errorf("%s: the revisions have %v producers and missing", name, f.sizes(2))
		}
	}
}

// In a large fleet some producer is always away, and none for long.
func TestHeldUpReportsCountAlthoughEarlierProducersAreAwayByTurns(t *testing.T) {
	f := newIdleFleet(t, 5)
	f.reportAt("p1", 25*time.Second)
	f.votes["p2"], f.votes["p3"] = f.votes["p1"], f.votes["p1"]
	f.runUntil(15 * time.Second)
	f.hangUp("p1")
	f.runUntil(201 * time.Second)
	f.succeed(202 * time.Second)
	for _, id := range []string{"p0", "p1", "p4"} {
		f.call(id)
	}
	for turn := range 10 {
		if turn == 7 && len(f.sizes(2)) != 1 {
			t.Errorf("they were not waited for: %v", f.sizes(2))
		}
		f.hangUp(fmt.Sprint("p", 2+turn%2))
		f.call(fmt.Sprint("p", 3-turn%2))
		f.runUntil(time.Duration(232+30*turn) * time.Second)
	}
	if !counts(f.newest(2), "p1") {
		t.Errorf("after 30 epochs the revisions have %v producers and missing", f.sizes(2))
	}
}
