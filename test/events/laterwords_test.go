package events

import (
	"fmt"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// renamedLater ranks an epoch without p1, or misses it, and then loads a gazetteer that gives the fire's place a longer name.
// It returns the step that is owed. The fire has 306 reporters, of whom 6 have no pin: too few for a guard to notice.
func renamedLater(t T, missed bool, epochsBetween int) (*scene, *ranking.Step) {
	s := newScene(t, 2)
	s.rules().Settings.K = 3
	s.others(2, 400)
	s.say(300, "Fire at Fendakgul", within(20, origin))
	s.say(3, "Fire at Fendakgul", unpinned)
	lat, lon := origin.Degrees()
	for i := range 3 {
		s.save("p0", report.Report{Reporter: fmt.Sprint("form", i), Text: "Fire at Fendakgul", Landmark: &report.Landmark{Name: "Fendakgul", Lat: lat, Lon: lon}})
	}
	owed := s.step(ranking.Rank)
	if owed.Prepares = false; missed {
		s.epoch++
	} else {
		s.rank("p1")
		owed.Revision++
	}
	s.after(epochsBetween)
	s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Fendakgul Hall", origin, "Fendakgul")} })
	s.after(2)
	return s, owed
}

func TestAPastEpochCountsEveryReportAfterANewGazetteer(t *testing.T) {
	for _, missed := range []bool{false, true} {
		for _, between := range []int{0, 2, 12} {
			for newReaders := range 3 {
				t.Run(fmt.Sprintf("missed %v, %d between, %d new readers", missed, between, newReaders), func(t *testing.T) {
					t.Parallel()
					s, owed := renamedLater(t, missed, between)
					for i := range newReaders {
						owed.Producers[i].Vocabulary = s.version
					}
					outcome, err := s.fold.Next(owed)
					if err != nil {
						t.Fatal(err)
					}
					s.want(&outcome.Ranking, "fire", 400, 306)
				})
			}
		}
	}
}

func TestARevisionCountsEveryReportThatIsReadByAWithdrawnGazetteer(t *testing.T) {
	s, owed := renamedLater(t, false, 0)
	owed.Producers[0].Vocabulary = s.version
	s.load(func(r *rules.Rules) { r.Places = nil })
	s.after(2)
	outcome, err := s.fold.Next(owed)
	if err != nil {
		t.Fatal(err)
	}
	fires := ofKind(&outcome.Ranking, "fire")
	if len(fires) != 2 || fires[1].Reporters < 300 {
		t.Fatalf("even pinned reports are lost: %s", brief(&outcome.Ranking))
	}
	if fires[1].Reporters != 306 {
		t.Errorf("the fire has %d of its 306 reporters", fires[1].Reporters)
	}
}
