package calls

import (
	"context"
	"errors"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/cloudlet/outbox"
	"crest/internal/model/call"
	"crest/internal/model/homeward"
)

// ownerAfterARestore gives a call to boat 3 and then to boat 7, after the backup. Its site hears so many of the two decisions.
func ownerAfterARestore(t *testing.T, heard int) string {
	lost, restored, box := newDesk(t), newDesk(t), check(outbox.Open(t.TempDir()))
	lost.deliver(lost.from("ana", 0))
	restored.deliver(restored.from("ana", 0))
	var made []call.Decision
	for _, owner := range []string{"boat 3", "boat 7"} {
		made = append(made, lost.journalled(call.Decision{State: call.Acknowledged, Owner: &owner, Seen: lost.read(1).Version}))
	}
	must(box.Hear(homeward.Question{Decisions: made[:heard]}))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	answer := check(box.Answer(1<<20, 0)(ended, new(homeward.Question{Restored: 1}).Encode()))
	for _, it := range check(homeward.DecodeAnswer(answer)).Items {
		must(restored.Adopt(t.Context(), []call.Decision{*it.Decision}))
	}
	row := restored.read(1)
	if row.State != call.Open {
		t.Errorf("the board is %s", restored.board())
	}
	return row.Owner
}

func TestARestoreNamesNoOwnerWhoWasReplaced(t *testing.T) {
	if owner := ownerAfterARestore(t, 2); owner != "boat 7" {
		t.Fatalf("the site heard both decisions, and the owner is %q", owner)
	}
	var wrong error
	if ownerAfterARestore(t, 1) == "boat 3" {
		wrong = errors.New("the row names boat 3 again")
	}
	knownbug.Always(t, "restore-names-replaced-owner", wrong)
}
