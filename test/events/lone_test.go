package events

import (
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/district/districttest"
	"crest/internal/model/geo"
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

// loneInADistrict ranks a busy fleet with one district whose only report has no pin, and returns that district's rows.
func loneInADistrict(t *testing.T, text string) (int, *ranking.Ranking) {
	s := sceneWithSites(t, []geo.Point{origin, at(55_000, 0)})
	s.rules().Districts, s.rules().DistrictK = districttest.Strips(2, 29, -90.75, 2, 0.5), 10
	s.sayAt("p0", 400, "Fire at Cypress School", within(20, origin))
	s.sayAt("p1", 1, text, unpinned)
	r := s.rank()
	return len(s.last.Districts[1].Events), r
}

func TestALoneReportWithoutAPinGetsARowForItsAddressWhereThereIsRoom(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]int{"House on fire at 12 Oak Street": 1, "Gas leak at 4410 Highway 23": 1, "I live at 12 Oak Street": 0, "Huge fire, says Abc Thirteen": 0} {
		if rows, r := loneInADistrict(t, text); rows != want {
			t.Errorf("%q: want %d rows in its district, but %s", text, want, brief(r))
		}
	}
}

func TestALoneReportWithoutAPinGetsARowForItsLandmarkWhereThereIsRoom(t *testing.T) {
	t.Parallel()
	rows, r := loneInADistrict(t, "Gas leak at Kovalu Market")
	knownbug.Always(t, "lone-landmark-gets-no-row", wrongIf(rows != 1, r))
}
