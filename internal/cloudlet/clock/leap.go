package clock

import (
	"slices"
	"time"
)

const mostLeaps = 8

// Leap says that the timeline turned out to be behind the hub's clock, By so much, when it heard that At some time.
type Leap struct {
	At Stamp         `json:"at_ns"`
	By time.Duration `json:"by_ns"`
}

// noteLeap must come before a sample replaces the anchor. The oldest leap counts with the next, which only widens a doubt.
func (t *Timeline) noteLeap(sample Anchor) {
	if t.Anchor == nil || sample.Hub-t.Anchor.At(sample.Uptime) <= tolerance+Stamp(sample.Error+t.Anchor.Error) {
		return
	}
	t.Leaps = append(slices.Clone(t.Leaps), Leap{sample.Hub, t.Anchor.Distance(sample)})
	if len(t.Leaps) > mostLeaps {
		t.Leaps[1].By += t.Leaps[0].By
		t.Leaps = t.Leaps[1:]
	}
}

// BehindAt returns how much too early a report that was saved at some time may be stamped, by what the timeline has heard since.
func (t *Timeline) BehindAt(at Stamp) (behind time.Duration) {
	for _, leap := range t.Leaps {
		if leap.At >= at {
			behind += leap.By
		}
	}
	return behind
}
