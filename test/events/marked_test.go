package events

import (
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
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

func TestAnAliasThatComesAndGoesLeavesEachFireItsID(t *testing.T) {
	s := newScene(t, 2)
	s.rules().Settings.Window = 4
	burn := func(epochs int) (r *ranking.Ranking) {
		for range epochs {
			s.say(6, "Fire at Heron Market", unpinned)
			s.say(3, "Fire at Pelican Depot", unpinned)
			r = s.rank()
		}
		return r
	}
	before := s.want(burn(2), "fire", 12, 6)
	s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Heron Market", origin, "Pelican Depot")} })
	burn(4)
	s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Heron Market", origin)} })
	r := burn(5)
	knownbug.Always(t, "dropped-alias-swaps-id", wrongIf(s.want(r, "fire", 24, 12)[0].ID == before[1].ID, r))
}
