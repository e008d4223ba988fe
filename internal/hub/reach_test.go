package hub

import (
	"testing"
	"time"

	"crest/internal/hub/api"
	"crest/internal/hub/ledger"
	"crest/internal/link"
	"crest/internal/model/config"
)

func TestTheLeadGoesOnlyToAHubThatHearsMore(t *testing.T) {
	const now, search, long = time.Second, 12 * time.Second, time.Minute
	for name, c := range map[string]struct {
		leader   silences
		follower earshot
		gain     int
	}{
		"the leader is cut off":         {silences{"a": {long, true}}, earshot{Searching: map[string]time.Duration{"a": search, "b": search}}, 2},
		"it has lost one of two":        {silences{"a": {now, true}}, earshot{map[string]time.Duration{"b": search}, []string{"a"}}, 1},
		"each hears one":                {silences{"a": {now, true}}, earshot{Searching: map[string]time.Duration{"b": search}}, 0},
		"both hear one that is deaf":    {silences{"a": {now, false}}, earshot{Searching: map[string]time.Duration{"a": search}}, 0},
		"one went silent for both":      {silences{"a": {20 * time.Second, true}}, earshot{Searching: map[string]time.Duration{"a": 19*time.Second + search}}, 0},
		"the leader lost a few hellos":  {silences{"a": {20 * time.Second, true}}, earshot{Searching: map[string]time.Duration{"a": 26 * time.Second}}, 0},
		"one of two links is doubted":   {silences{"a": {long, true}, "b": {now, true}}, earshot{map[string]time.Duration{"a": search}, []string{"b"}}, 0},
		"the follower is the worse off": {silences{"a": {now, true}, "b": {now, true}}, earshot{Others: []string{"a"}}, -1},
	} {
		if got := c.leader.gain(c.follower); got != c.gain {
			t.Errorf("%s: the gain is %d, want %d", name, got, c.gain)
		}
	}
}

// A cloudlet that cannot receive goes on probing its link, until that ends at the leader.
func TestALinkThatHasJustEndedIsNoSilence(t *testing.T) {
	r, fleet := &reach{port: new(link.Port)}, []ledger.Member{{Enrolled: config.Enrolled{ID: "a"}}}
	heard, _ := r.heardHere(fleet, map[string]api.LinkState{"a": {SilentFor: time.Second}})
	if gain := heard.gain(earshot{Searching: map[string]time.Duration{"a": 12 * time.Second}}); gain != 0 {
		t.Errorf("the gain is %d", gain)
	}
}
