package alarm

import (
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

func TestAnEarlierReleasesWordsFollowACallAndNeverLeadUpToOne(t *testing.T) {
	called := time.Unix(1_800_000_000, 900e6)
	var v visitors
	v.byKey = map[uint64]span{1: spanOf(called.Truncate(time.Second))}
	for after, want := range map[time.Duration]bool{-time.Minute: false, -time.Second: false, -time.Millisecond: false, time.Second: true} {
		saved := store.Saved{Received: called.Add(after)}
		saved.Report.Origin.ID = report.OriginID{Producer: "p0", Boot: report.UpgradedBoot | 1, Counter: 1}
		if got := v.wrote(1, leadTime(&saved)); got != want {
			t.Errorf("a report of %v after the call goes with it: %v", after, got)
		}
	}
}
