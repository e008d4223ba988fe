package rounds

import (
	"slices"
	"testing"
	"time"

	"crest/internal/step/tally"
)

// p1 is away while it saves a report. The revision that must count it needs an answer of the liar's that the hub can never read.
func TestAnAnswerThatIsNeverReadableHoldsUpNoRevisionForEver(t *testing.T) {
	f := newIdleFleet(t, 3)
	f.reportAt("p1", 25*time.Second)
	f.runUntil(15 * time.Second)
	f.hangUp("p1")
	f.runUntil(205 * time.Second)
	f.succeed(206 * time.Second)
	honest, bad := f.reply, 0
	f.reply = func(id string, t *Task, window *tally.Window) []byte {
		answer := honest(id, t, window)
		if id == liar && t.Epoch == f.epoch(2) {
			bad++
			f.later(100*time.Millisecond, func() { f.call(liar) })
			return answer[:len(answer)-1]
		}
		return answer
	}
	for _, id := range []string{liar, "p1", "p2"} {
		f.call(id)
	}
	f.runUntil(605 * time.Second)
	if !slices.Contains(f.revised(), 2) || bad == 0 || bad > 10 {
		t.Errorf("after %d unreadable answers, the epochs %v are revised", bad, f.revised())
	}
	if !f.newest(59).Complete {
		t.Errorf("the latest ranking lacks %v", f.newest(59).Missing)
	}
}
