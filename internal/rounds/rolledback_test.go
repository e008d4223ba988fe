package rounds

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// The log that is kept is the start of the one that was counted, so a revision has nothing to add.
func TestARolledBackLogBringsNoRevision(t *testing.T) {
	const early, late = 5 * time.Second, 55 * time.Second
	f := newIdleFleet(t, 2)
	f.reply = func(id string, t *Task, window *tally.Window) []byte {
		return f.responders[id].Answer(t, window, window.Cuts.Cut)
	}
	f.reportAt("p0", early, late, late)
	f.runUntil(201 * time.Second)
	f.hangUp("p0")
	f.reportAt("p0", early, late)
	f.SetMarks(map[string]ranking.Mark{"p1": *f.byID["p1"].mark})
	f.responders["p0"].ForgetLog()
	f.must(f.Receive("p0", f.responders["p0"].Hello(message.Hello{Log: 1}), f.clock))
	f.runUntil(251 * time.Second)
	var wrong error
	if revised := f.revised(); len(revised) > 0 {
		wrong = fmt.Errorf("epochs %v are revised, without a report that they had counted", revised)
	}
	knownbug.Always(t, "rollback-revises-downwards", wrong)
}
