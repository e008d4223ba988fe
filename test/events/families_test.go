package events

import (
	"testing"

	"crest/internal/base/knownbug"
)

func TestAListedBridgeThatFamiliesTellOfFromHomeIsOneRow(t *testing.T) {
	const senders = 90
	tell := func(inEachHome int) error {
		s := newScene(t, 1, listed("Pelican Bridge", origin))
		for _, home := range spiral(senders/inEachHome, 3500) {
			s.say(inEachHome, "Pelican Bridge has collapsed", around(8, home))
		}
		s.say(2, "Fire at Egret School", around(15, at(0, 9000)))
		r := s.after(2)
		return wrongIf(len(r.Events) != 2 || len(ofKind(r, "fire")) != 1, r)
	}
	if err := tell(1); err != nil {
		t.Error(err)
	}
	if err := tell(3); err != nil {
		t.Error(err)
	}
}

func TestAnUnlistedBridgeThatFamiliesTellOfFromHomeIsOneRow(t *testing.T) {
	s := newScene(t, 1)
	for _, home := range spiral(30, 3500) {
		s.say(3, "Pelican Bridge has collapsed", around(8, home))
	}
	s.say(2, "Fire at Egret School", around(15, at(0, 9000)))
	r := s.after(2)
	knownbug.Always(t, "families-fill-ranking", wrongIf(len(r.Events) != 2 || len(ofKind(r, "fire")) != 1, r))
}
