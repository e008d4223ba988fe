package events

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
)

func TestAThinWideEventAmongHouseholdsIsRankedOrUnresolved(t *testing.T) {
	for kind, text := range map[string]string{"power": "Power is out, no electricity", "flood": "Street is flooded"} {
		for _, households := range []int{30, 60, 240} {
			for _, others := range []string{"Roof is gone|Need insulin|Tree on the car|Need food", "Roof is gone"} {
				eachSeed(t, fmt.Sprint(kind, households, len(others)), 3, nil, func(s *scene) {
					s.others(26, 40)
					s.say(60, text, within(4000, origin))
					s.say(households, others, within(4000, origin))
					r := s.after(2)
					// Each of its reporters has five epochs left.
					listed := slices.ContainsFunc(r.Unresolved, func(u ranking.Unresolved) bool { return u.Score == 5*60 })
					if len(ofKind(r, kind)) == 0 && !listed {
						s.t.Fatalf("%s", brief(r))
					}
				})
			}
		}
	}
}

const homeTroubles = "Roof is gone|Need insulin|Tree on the car|Need food"

// hidesOutage ranks a town in which n people tell of a power cut among others' troubles, and some
// more towns with as many households. It fails if the cut is in no row, and no group is listed at most of its weight.
func hidesOutage(s *scene, n, households, towns int, troubles string) error {
	return hidesOutageWithin(4000, s, n, households, towns, troubles)
}

func hidesOutageWithin(metres int64, s *scene, n, households, towns int, troubles string) error {
	s.others(26, n/2)
	centre := at(s.random.Int64N(9000), -20_000-s.random.Int64N(9000))
	s.say(n, "Power is out, no electricity", within(metres, centre))
	for i := range int64(towns + 1) {
		s.say(households, troubles, within(metres, centre.Move(i%3*20_000, -i/3*20_000)))
	}
	r := s.after(2)
	listed := slices.ContainsFunc(r.Unresolved, func(u ranking.Unresolved) bool { return 3*u.Score >= 2*5*uint64(n) })
	return wrongIf(len(ofKind(r, "power")) == 0 && !listed, r)
}

func TestAThinWideEventIsNotHiddenWhereReportsAreSampled(t *testing.T) {
	for _, c := range []struct {
		households, towns int
		troubles          string
	}{
		{600, 0, homeTroubles}, {3000, 0, homeTroubles}, {3000, 1, homeTroubles},
		{900, 8, homeTroubles + "|" + homeTroubles + "|The power is out"},
	} {
		eachSeed(t, fmt.Sprint(c.households, c.towns), 2, nil, func(s *scene) {
			if err := hidesOutage(s, 300, c.households, c.towns, c.troubles); err != nil {
				s.t.Fatalf("%v", err)
			}
		})
	}
}

func TestTownsWithTheSameTroublesLeaveNothingUnresolved(t *testing.T) {
	eachSeed(t, "", 2, nil, func(s *scene) {
		s.others(26, 40)
		for i := range int64(6) {
			s.say(600, homeTroubles+"|The power is out", within(4000, at(i%3*20_000, -20_000-i/3*20_000)))
		}
		if r := s.after(2); len(r.Unresolved) > 0 {
			s.t.Fatalf("%s", brief(r))
		}
	})
}

func TestAnOutageIsNotHiddenAmongAsManyHomesWithoutPower(t *testing.T) {
	t.Parallel()
	if err := hidesOutage(newScene(t, 2), 60, 600, 8, homeTroubles+"|The power is out"); err != nil {
		t.Error(err)
	}
}

func TestNoOutageOfATownIsHidden(t *testing.T) {
	for seed := range uint64(90) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newScene(t, 2)
			s.random = rand.New(rand.NewPCG(seed, 7))
			pick := func(from ...int) int { return from[s.random.IntN(len(from))] }
			n, troubles := pick(8, 12, 20, 40), []string{homeTroubles, homeTroubles + "|The power is out"}[pick(0, 1)]
			if err := hidesOutageWithin(int64(pick(1500, 4000, 8000)), s, n, n*pick(0, 1, 2, 4, 10), pick(0, 1, 3, 8), troubles); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAnOutageThatIsWiderThanATownIsNotHidden(t *testing.T) {
	t.Parallel()
	if err := hidesOutageWithin(15_000, newScene(t, 2), 60, 1200, 0, homeTroubles); err != nil {
		t.Error(err)
	}
}

func TestAWideOutageIsNotHiddenFromASampleThatHasAnotherCounty(t *testing.T) {
	t.Parallel()
	s := newScene(t, 2)
	s.say(3000, homeTroubles, within(15_000, at(-45_000, -60_000)))
	if err := hidesOutageWithin(15_000, s, 300, 3000, 0, homeTroubles); err != nil {
		t.Error(err)
	}
}

func TestAnOutageAcrossTownsWhoseHomesAlsoLosePowerIsNotHidden(t *testing.T) {
	t.Parallel()
	hides := func(seed uint64) error {
		s := newScene(t, 2)
		s.random = rand.New(rand.NewPCG(seed, 7))
		return hidesOutageWithin(15_000, s, 12, 48, 8, homeTroubles+"|The power is out")
	}
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 61} {
		if err := hides(seed); err != nil {
			t.Errorf("with seed %d, %v", seed, err)
		}
	}
}

// amongHouseholds has 40 events, of which the last 15 are far too light for the guards.
func amongHouseholds(t *testing.T, budget int64) *scene {
	s := newScene(t, 1)
	s.budget = budget
	s.others(25, 200)
	for i := 25; i < 40; i++ {
		s.plain(i, 4)
	}
	for i := range 30_000 {
		need := []string{"need insulin", "roof torn off", "no power", "need drinking water"}[i*7/3%4]
		s.say(1, need, within(0, at(int64(i%200*2000-200_000), int64(-20_000-i/200*2000))))
	}
	s.rank()
	return s
}

func isUnexamined(u ranking.Unresolved) bool { return u.Guard == "unexamined" }

func TestALongRankingOnDemandIsProved(t *testing.T) {
	t.Parallel()
	r := amongHouseholds(t, 0).ask(ranking.Query{K: 40})
	if slices.ContainsFunc(r.Unresolved, isUnexamined) || len(r.Events) != 40 || r.Events[39].Reporters != 4 {
		t.Error(brief(r))
	}
}

func TestALongRankingSaysWhatItsLinksCouldNotCarry(t *testing.T) {
	t.Parallel()
	r := amongHouseholds(t, 100_000).ask(ranking.Query{K: 40})
	// An event of four reporters has a score of 24.
	unproved := slices.ContainsFunc(r.Unresolved, func(u ranking.Unresolved) bool { return isUnexamined(u) && u.Score >= 24 })
	if !unproved && len(r.Events) != 40 {
		t.Error(brief(r))
	}
	knownbug.Always(t, "long-ranking-unexamined", wrongIf(unproved, r))
}

// So many homes that each lose power would send the same reports.
func TestASampledOutageAcrossTheOnlyCountyIsNotHidden(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, "thin-event-among-households", hidesOutageWithin(15_000, newScene(t, 2), 100, 6000, 0, homeTroubles))
}
