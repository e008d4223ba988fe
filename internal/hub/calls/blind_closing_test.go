package calls

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
)

func TestAClosingWithoutSeenLeavesAnUnreadMessageOpen(t *testing.T) {
	closes := func(seen int) bool {
		d := newDesk(t)
		d.deliver(d.says("ana", call.Danger, "we are trapped", "12 elm"))
		check(d.rule(1, call.Decision{State: call.Acknowledged}))
		d.deliver(d.says("ana", call.FollowUp, "my father is in the shed", ""))
		_, err := d.rule(1, call.Decision{State: call.Closed, Seen: seen})
		return !errors.Is(err, ErrMissed)
	}
	if closes(2) {
		t.Fatal("a stale version closes the row")
	}
	var wrong error
	if closes(0) {
		wrong = errors.New("the unread message is closed")
	}
	knownbug.Always(t, "closing-without-seen", wrong)
}
