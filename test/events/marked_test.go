package events

import (
	"testing"

	"crest/internal/base/knownbug"
)

func TestARankedEventGetsItsIDBackAfterThousandsOfOthers(t *testing.T) {
	s := newScene(t, 1)
	s.rules().Settings.K, s.rules().Settings.Window = 200, 1
	s.say(3, "Pelican Bridge has collapsed", within(20, origin))
	was := s.want(s.rank(), "bridge", 3)[0]
	for i := range 3000 {
		s.say(3, "Fire at "+landmark(i)+" Market", within(20, at(int64(i%55*1000), int64(5000+i/55*1000))))
		if i%200 == 199 {
			s.rank()
		}
	}
	s.rank()
	s.say(3, "Pelican Bridge has collapsed", within(20, origin))
	r := s.rank()
	knownbug.Always(t, "long-faded-new-id", wrongIf(s.want(r, "bridge", 3)[0].ID != was.ID, r))
}
