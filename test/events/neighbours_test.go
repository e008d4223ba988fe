package events

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// Each draw has three buildings 300 to 400 m apart, whose few witnesses give a name, a nickname or neither.
func TestLightNeighboursHaveARowEach(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		s := newScene(t, 2)
		s.random = rand.New(rand.NewPCG(seed, 5))
		trouble := [][2]string{{"fire", "Fire"}, {"power", "Power out"}, {"water", "No drinking water"}, {"gas", "Gas leak"}}[seed%4]
		kind, text := trouble[0], trouble[1]
		gapM := 300 + s.random.Int64N(100)
		for i, n := range []int{5, 3, 2} {
			named := fmt.Sprint(text, " at ", landmark(i), []string{" Clinic", " Motel", " School"}[i])
			s.say(n, fmt.Sprint(named, "|", text, "|", text, " at ", landmark(10+i)), within(35, at(int64(i)*gapM, 0)))
			s.say(1, named, unpinned)
		}
		s.want(s.after(2), kind, 6, 4, 3)
		if changes := s.reshaped(); len(changes) > 0 {
			t.Errorf("with seed %d, the changes are %+v", seed, changes)
		}
	}
}

func TestAFloodWithSomeNamedBuildingsStaysOneRow(t *testing.T) {
	s := newScene(t, 2)
	s.say(20, "Flooding in Heron Flats", within(600, origin))
	s.say(1, "Flooding at Oak School, Heron Flats", within(0, at(-300, 200)))
	s.say(1, "Flooding at Birch Market, Heron Flats", within(0, at(350, -100)))
	s.want(s.after(2), "flood", 22)
}

func TestABlockedRoadDoesNotHideTheSickAtItsCorner(t *testing.T) {
	for _, sick := range []int{1, 2, 4} {
		s := newScene(t, 2)
		s.say(8, "Road blocked at Gull Bridge", within(30, origin))
		s.say(sick, "Out of insulin at Gull Bridge", within(30, origin))
		r := s.after(2)
		s.want(r, "road", 8)
		s.want(r, "medical", uint64(sick))
	}
}

func TestADefaultPointIsNoSceneWithOnlyThreeSenders(t *testing.T) {
	s := newScene(t, 3)
	for i, text := range []string{"Fire at Oak Market", "Gas leak at Birch School", "Looting at Elm Pharmacy"} {
		s.say(1, text, within(0, at(137, 411)))
		s.say(1, text, within(20, at(int64(2000*i-2000), 2500)))
	}
	r := s.after(2)
	for i, kind := range []string{"fire", "gas", "security"} {
		s.wantAt(s.want(r, kind, 2)[0], 50, at(int64(2000*i-2000), 2500))
	}
}
