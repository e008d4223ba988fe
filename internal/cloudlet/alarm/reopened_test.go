package alarm

import (
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/model/call"
)

func TestACallerIsFollowedElsewhereAgainOnceHerOwnWordHasReopenedHerRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const address, later = "12 Oak Street", call.FollowFor + time.Hour
		f := newSmallFleet(t, 0, 2)
		f.writeAfter(0, 0, says("ana", trapped, ""))
		time.Sleep(time.Minute)
		f.decide(call.Closed)
		f.writeAfter(time.Hour, 0, says("ana", "Nobody has come", ""))
		f.writeAfter(later, 1, says("ana", address, ""))
		if time.Sleep(10 * time.Minute); f.texts()[address] == "" {
			t.Error("her address is in no open row")
		}
	})
}
