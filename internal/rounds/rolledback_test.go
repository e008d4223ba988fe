package rounds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// revisedAfter accepts the loss of the last of three reports, and returns the epochs that are revised.
func revisedAfter(t *testing.T, hello message.Hello) []int64 {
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
	f.must(f.Receive("p0", f.responders["p0"].Hello(hello), f.clock))
	f.runUntil(251 * time.Second)
	return f.revised()
}

// The log that is kept is the start of the one that was counted, so a revision has nothing to add.
// It came back with an image of its disk's blocks, and does not know that.
func TestARolledBackLogBringsNoRevision(t *testing.T) {
	var wrong error
	if revised := revisedAfter(t, message.Hello{Log: 1}); len(revised) > 0 {
		wrong = fmt.Errorf("epochs %v are revised, without a report that they had counted", revised)
	}
	knownbug.Always(t, "rollback-revises-downwards", wrong)
}

func TestACopyIsBelievedOnlyForWhatItInherited(t *testing.T) {
	for inherited, want := range map[uint64][]int64{2: nil, 1: {5}} {
		if got := revisedAfter(t, message.Hello{Log: 1, Damaged: true, Inherited: inherited}); !slices.Equal(got, want) {
			t.Errorf("with %d of its 2 reports inherited, epochs %v are revised", inherited, got)
		}
	}
}

func TestALogThatLostItsWitnessInARollbackBringsNoRevision(t *testing.T) {
	if got := revisedAfter(t, message.Hello{Log: 1, Inherited: 2}); len(got) > 0 {
		t.Errorf("epochs %v are revised", got)
	}
}

type unreadableLedger struct{ Ledger }

func (unreadableLedger) Revisable(int64) (*ranking.Ranking, error) { return nil, ranking.ErrUnreadable }

func TestADebtInAnUnreadableEpochStopsNoRanking(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.reportAt("p1", time.Second)
	f.runUntil(101 * time.Second)
	owed := []ranking.Gap{{After: 0, Through: 1, Epoch: 2}}
	f.byID["p1"].mark.Gaps, f.config.Ledger = owed, unreadableLedger{f.ledger}
	if f.runUntil(151 * time.Second); !slices.Equal(f.ledger.Marks()["p1"].Gaps, owed) || f.ledger.Latest().Epoch < 14 {
		t.Errorf("%v is owed after epoch %d", f.ledger.Marks()["p1"].Gaps, f.ledger.Latest().Epoch)
	}
}
