package events

import (
	"slices"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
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

func TestALongRankingOnDemandIsProved(t *testing.T) {
	s := newScene(t, 1)
	s.others(25, 200)
	for i := 25; i < 40; i++ {
		s.plain(i, 4)
	}
	for i := range 30_000 {
		need := []string{"need insulin", "roof torn off", "no power", "need drinking water"}[i*7/3%4]
		s.say(1, need, within(0, at(int64(i%200*2000-200_000), int64(-20_000-i/200*2000))))
	}
	s.rank()
	r := s.ask(ranking.Query{K: 30})
	unproved := slices.ContainsFunc(r.Unresolved, func(u ranking.Unresolved) bool { return u.Guard == "unexamined" })
	knownbug.Always(t, "long-ranking-unexamined", wrongIf(unproved, r))
}
