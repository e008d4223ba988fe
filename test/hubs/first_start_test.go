package hubs

import (
	"fmt"
	"testing"
	"time"
)

func TestHubsThatFirstStartYearsAheadTakeTheCloudletsDate(t *testing.T) {
	t.Parallel()
	for _, hubs := range []int{1, 3} {
		t.Run(fmt.Sprint(hubs), func(t *testing.T) {
			t.Parallel()
			r := startAhead(t, buildSettable(t), hubs, 15*365*24*time.Hour)
			r.report(0, "Pelican Bridge is down")
			if ended := r.await(0, complete).EndsAt; time.Since(ended).Abs() > time.Hour {
				t.Errorf("the ranking ends at %v", ended)
			}
			r.shows("/v1/status", "ahead of the fleet's")
		})
	}
}
