package events

import (
	"testing"
)

func TestATownsNameBringsNoChatterAndNoOtherTrouble(t *testing.T) {
	s := newScene(t, 2, listed("Garza", at(2000, 0)))
	s.say(3, "Bridge is down in Garza", within(20, origin))
	s.say(4, "Garza", unpinned)
	s.say(1, "Road closed at Heron Market in Garza", unpinned)
	s.want(s.rank(), "bridge", 3)
}
