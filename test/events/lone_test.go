package events

import (
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestALoneEventOnDemandHearsADenialOfItsName(t *testing.T) {
	for _, places := range [][]rules.Place{nil, {listed("Heron Market", origin)}} {
		s := newScene(t, 1, places...)
		s.others(40, 30)
		s.say(1, "Fire at Heron Market", within(10, origin))
		s.say(1, "There is no fire at Heron Market", unpinned)
		s.rank()
		r := s.ask(ranking.Query{K: 70, Kind: "fire"})
		if last := r.Events[len(r.Events)-1]; last.Reporters != 1 || last.Disputed != 1 {
			t.Errorf("the last row is %+v", last)
		}
	}
}

func TestALoneReportBesideACrowdIsEndedByItsName(t *testing.T) {
	s := newScene(t, 1)
	s.say(400, "Pelican Bridge has collapsed", within(40, at(9000, 0)))
	sent := s.say(1, "Fire at Heron Market", within(10, origin))
	s.want(s.rank(), "fire", 1)
	s.save("p0", report.Report{Reporter: sent[0].reporter, Text: "The fire at Heron Market is out"})
	s.want(s.rank(), "fire")
}
