package scene

import (
	"math"
	"testing"

	"crest/internal/model/call"
)

func TestNoRestoreHidesAReopening(t *testing.T) {
	closing := Mark{Stamp: Stamp{1, 1}, State: call.Closed}
	reopening := func(lapsed bool) Mark {
		return Mark{Stamp: Stamp{2, 2}, After: 1, State: call.Acknowledged, Intent: call.Insists, Lapsed: lapsed}
	}
	for name, marks := range map[string][]Mark{
		"a lapsed undo of one that the backup has": {closing, reopening(false), {Stamp: Stamp{3, 3}, After: 2, State: call.Closed, Intent: call.Passive, Undoes: 2, Lapsed: true}},
		"a closing before a lapsed one is back":    {closing, reopening(true), {Stamp: Stamp{4, 4}, After: 4, State: call.Closed, Restored: 3}},
	} {
		if m := (Message{Marks: marks}); m.standingMark(call.Filed, math.MaxUint64).State == call.Closed {
			t.Errorf("after %s, the call is closed", name)
		}
	}
}
