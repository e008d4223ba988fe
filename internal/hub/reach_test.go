package hub

import (
	"testing"
	"time"
)

func TestTheLeadGoesOnlyToAHubThatHearsMore(t *testing.T) {
	const now, long = time.Second, time.Minute
	for name, c := range map[string]struct {
		leader   silences
		follower earshot
		gain     int
	}{
		"the leader is cut off":         {silences{"a": {long, true}}, earshot{Searching: map[string]time.Duration{"a": now, "b": now}}, 2},
		"it has lost one of two":        {silences{"a": {now, true}}, earshot{map[string]time.Duration{"b": now}, []string{"a"}}, 1},
		"each hears one":                {silences{"a": {now, true}}, earshot{Searching: map[string]time.Duration{"b": now}}, 0},
		"both hear one that is deaf":    {silences{"a": {now, false}}, earshot{Searching: map[string]time.Duration{"a": now}}, 0},
		"one went silent for both":      {silences{"a": {20 * time.Second, true}}, earshot{Searching: map[string]time.Duration{"a": 19 * time.Second}}, 0},
		"the follower is the worse off": {silences{"a": {now, true}, "b": {now, true}}, earshot{Others: []string{"a"}}, -1},
	} {
		if got := c.leader.gain(c.follower); got != c.gain {
			t.Errorf("%s: the gain is %d, want %d", name, got, c.gain)
		}
	}
}
