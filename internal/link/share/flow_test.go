package share

import (
	"testing"
	"time"

	"crest/internal/link/lane"
)

func TestAHiccupIsNoCrowd(t *testing.T) {
	const ms = time.Millisecond
	now := time.Unix(1_000_000, 0)
	after := func(f *Flow, late ...time.Duration) time.Duration {
		for _, d := range late {
			now = now.Add(time.Minute)
			f.Arrived(now, lane.Sample{SentAt: now, RoundTrip: 600*ms + d})
		}
		return f.Crowd(now).Queue
	}
	if queue := after(AtCloudlet(20), 0, 500*ms); queue != 500*ms {
		t.Errorf("behind a terminal the queue is %v", queue)
	}
	f := AtCloudlet(1)
	if queue := after(f, 0, 400*ms, 800*ms, 0, 2000*ms, 0); queue != 0 {
		t.Errorf("after hiccups the queue is %v", queue)
	}
	if queue := after(f, 1200*ms, 1100*ms, 0, 0, 400*ms, 0, 0, 0, 400*ms, 0, 0, 0); queue != 400*ms {
		t.Errorf("a crowd that keeps forming has a queue of %v", queue)
	}
	if queue := after(f, 0, 0, 0, 0, 0, 400*ms); queue != 0 {
		t.Errorf("a crowd that has gone has a queue of %v", queue)
	}
}
