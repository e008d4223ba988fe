package clock

import (
	"fmt"
	"testing"
	"time"
)

func TestThousandsOfBootsWithoutAHubTakeLittleRoomAndDateNothingEarly(t *testing.T) {
	const boots, each = 4000, time.Minute
	var line Timeline
	for n := range uint64(boots) {
		line.Resume(fmt.Sprint(n), time.Second, n)
		line.Recover(Reading(each/2), n+1)
	}
	line.Resume("last", time.Second, boots)
	line.Observe(sample(time.Second, boots*each, 0), time.Second, boots)
	if len(line.Spans) > 2*maxUnheard {
		t.Errorf("it keeps %d spans", len(line.Spans))
	}
	for n := range uint64(boots) {
		if saved := start + Stamp(time.Duration(n)*each+each/2); line.SavedBy(n+1, Reading(each/2)) < saved {
			t.Fatalf("report %d is dated before it was saved", n+1)
		}
	}
}
