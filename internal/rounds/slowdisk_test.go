package rounds

import (
	"testing"
	"time"

	"crest/internal/model/rules"
)

// Revisions must get at least half of the disk's time that the regular rankings leave.
func TestHeldUpReportsCountAlthoughTheHubsDiskIsSlow(t *testing.T) {
	const owed = 36
	for _, ms := range []time.Duration{500, 700} {
		f := newIdleFleet(t, 3, epochsOf(time.Second), func(r *rules.Rules) { r.Settings.Window = 2 })
		var times []time.Duration
		for at := range time.Duration(owed) {
			times = append(times, (at+4)*time.Second)
		}
		f.reportAt("p1", times...)
		f.runUntil(3500 * time.Millisecond)
		f.hangUp("p1")
		f.runUntil(40 * time.Second)
		f.commitTakes, f.learnTakes = ms*time.Millisecond, ms*time.Millisecond
		f.call("p1")
		f.runUntil(40*time.Second + 2*owed*time.Second*ms/(1000-ms))
		if gaps := f.ledger.Marks()["p1"].Gaps; len(gaps) > 0 {
			t.Errorf("with commits of %d ms, the epochs %v are revised, and %+v are left", ms, f.revised(), gaps)
		}
	}
}
