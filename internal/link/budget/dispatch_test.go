package budget

import (
	"testing"
	"time"
)

func leasedAccount(limits Limits) *Account {
	a := newAccount(limits, time.Minute, func(bool) {})
	a.leased = 1 << 40
	return a
}

func TestABusyRankingLeavesRoomForACall(t *testing.T) {
	a := leasedAccount(Limits{Epoch: 12_000})
	if !a.Spend(Ranking, 9000) || !a.Spend(Dispatch, 1500) {
		t.Error("a call has no room beside a ranking of 9,000 bytes")
	}
	if a.Spend(Dispatch, 100) || a.Spend(Photo, 100) || !a.Spend(Ranking, 700) {
		t.Error("calls or photos take the rest from the ranking")
	}
}

func TestCallsGiveWayLastButForTheRankingOnADailyCap(t *testing.T) {
	a := leasedAccount(Limits{Epoch: 1 << 20, Day: 200_000})
	if a.DayLow() || !a.Spend(Ranking, 160_000) || !a.DayLow() || !a.Spend(Dispatch, 20_000) {
		t.Error("calls stop at three quarters")
	}
	if a.Spend(Dispatch, 2000) || !a.Spend(Ranking, 4000) {
		t.Error("calls take the ranking's last bytes")
	}
}
