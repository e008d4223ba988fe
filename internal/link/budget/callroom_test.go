package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPhotosLeaveTheRoomThatCallsWaitFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := leasedAccount(Limits{Epoch: 12_000})
		a.Spend(Ranking, 6000)
		if room := a.CallRoom(1000); room != 2000 || !a.Spend(Photo, 100) {
			t.Errorf("photos wait though calls have %d bytes", room)
		}
		if a.CallRoom(3000); a.Spend(Photo, 100) {
			t.Error("a photo takes the room")
		}
		if time.Sleep(photosYieldFor); !a.Spend(Photo, 100) {
			t.Error("photos wait for calls that have gone")
		}
	})
}
