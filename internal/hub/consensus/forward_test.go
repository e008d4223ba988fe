package consensus

import (
	"errors"
	"testing"
	"time"
)

// A commander's decision would otherwise wait out its whole timeout, long after the other hubs could have taken it.
func TestAFollowerStopsWaitingForALeaderThatHasBeenReplaced(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	links := newMesh(t, hubs)
	nodes := startAll(t, hubs)
	i := publish(t, nodes, 10)
	follower, leader := nodes[(i+1)%3], nodes[i].Network.Self
	links.hold(i, time.Hour)
	until(t, "another hub leads", func() bool { now := follower.leader(); return now != "" && now != leader })
	if _, err := follower.forward(t.Context(), leader, []byte{noopEntry}); !errors.Is(err, errReplaced) {
		t.Errorf("it gave %v", err)
	}
}
