package events

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestATownsNameBringsNoChatterAndNoOtherTrouble(t *testing.T) {
	s := newScene(t, 2, listed("Garza", at(2000, 0)))
	s.say(3, "Bridge is down in Garza", within(20, origin))
	s.say(4, "Garza", unpinned)
	s.say(1, "Road closed at Heron Market in Garza", unpinned)
	s.want(s.rank(), "bridge", 3)
}

// Each event has few reports, and each report gives only some of its names, or a pin that may be its sender's home.
func TestAFewReportsAreOneEventByAllThatTheySay(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := newScene(t, 2)
		s.random = rand.New(rand.NewPCG(seed, 5))
		for i, trouble := range []string{"Fire", "Gas leak", "Looting", "Sinkhole"} {
			scene, home := within(30, at(int64(i)*1500, 0)), within(1500, at(2000, -4000))
			name, nickname := landmark(2*i)+" Market", landmark(2*i+1)
			s.say(2, trouble+" here", scene)
			s.say(1, fmt.Sprintf("%s at %s", trouble, name), scene)
			s.say(1, fmt.Sprintf("%s at %s #%s", trouble, name, nickname), home)
			s.say(1, fmt.Sprintf("%s at %s", trouble, nickname), home)
			s.say(1, fmt.Sprintf("%s at %s", trouble, nickname), unpinned)
		}
		r := s.rank()
		for _, kind := range []string{"fire", "gas", "security", "sinkhole"} {
			s.want(r, kind, 6)
		}
	}
}

func TestNearnessJoinsNoTwoBuildings(t *testing.T) {
	s := newScene(t, 2)
	for i := range 3 {
		s.say(1+i%2, "No drinking water at "+landmark(i)+" Church", within(10, at(int64(i)*800, 0)))
	}
	s.want(s.rank(), "water", 2, 1, 1)
}
