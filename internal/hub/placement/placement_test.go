package placement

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
	r, fleet := &Placement{port: new(link.Port)}, []ledger.Member{{Enrolled: config.Enrolled{ID: "a"}}}
	heard, _ := r.heardHere(fleet, map[string]api.LinkState{"a": {SilentFor: time.Second}})
	if gain := heard.gain(earshot{Searching: map[string]time.Duration{"a": 12 * time.Second}}); gain != 0 {
		t.Errorf("the gain is %d", gain)
	}
}

func TestOneCloudletOfManyMovesTheLeadOnlyIfItStaysWithoutALink(t *testing.T) {
	follower := []answer{{"h1", earshot{Searching: map[string]time.Duration{"a": 12 * time.Second}}}}
	for name, c := range map[string]struct {
		fleet      int
		forwarded  bool
		strandedBy time.Duration
		moves      bool
	}{
		"one of three":                  {3, true, time.Second, true},
		"one that a follower passes on": {1000, true, time.Hour, false},
		"one that stalls":               {1000, false, 2 * time.Minute, false},
		"one that only a follower gets": {1000, false, 6 * time.Minute, true},
	} {
		var lacking linkless
		moved, start := false, time.Unix(0, 0)
		for at := time.Duration(0); at < c.strandedBy; at += reachCheck {
			lacking = lacking.follow(map[string]api.LinkState{"a": {Up: c.forwarded}}, silences{"a": {length: time.Minute + at}}, follower, start.Add(at))
			moved = moved || worthHandingOver(1, c.fleet, lacking, start.Add(at))
		}
		if moved != c.moves {
			t.Errorf("%s: the lead moves: %t", name, moved)
		}
	}
}
