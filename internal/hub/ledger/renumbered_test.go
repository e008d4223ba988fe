package ledger_test

import (
	"testing"
	"time"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/rules"
)

// Ana's ruling 1 was lost in a restore, and Ben's has its number.
func TestAnUndoOfALostRulingTakesBackNoOther(t *testing.T) {
	l, at, seen := lt.Open(t, t.TempDir()), lt.During(11), ledger.Conditions{Seen: new(uint64(1))}
	lt.Commit(t, l, lt.Next(l, 10, "a"))
	if err := l.Reincarnate(l.Reach(), at); err != nil {
		t.Fatal(err)
	}
	if _, _, err := l.Rule(rules.Ruling{Action: rules.Mute, Reporter: "spammer", By: "Ben"}, "", at.Add(time.Second)); err != nil {
		t.Fatal(err)
	}
	undo := rules.Ruling{Action: rules.Undo, Undoes: 1, By: "Ana"}
	_, _, err := l.RuleIf(undo, "first", at.Add(2*time.Second), seen)
	wantError(t, err, "the hubs were restored")
	if _, _, err := l.RuleIf(undo, "again", at.Add(3*time.Second), seen); err != nil {
		t.Errorf("after another look: %v", err)
	}
}
