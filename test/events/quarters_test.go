package events

import (
	"math/rand/v2"
	"testing"
)

func TestTwoLandmarksPartNoFloodThatAllNameAlike(t *testing.T) {
	floods := func(mentions ...string) error {
		for seed := range uint64(8) {
			s := newScene(t, 2)
			s.random = rand.New(rand.NewPCG(seed, 53))
			for i, mention := range mentions {
				quarter := around(260, at(0, int64(1300*i)))
				s.say(110, "Flooding in Belleville", quarter)
				s.say(10, "Flooding "+mention+"in Belleville", quarter)
			}
			for range 60 {
				s.say(1, "Flooding in Belleville", within(260, at(0, s.random.Int64N(1300))))
			}
			if r := s.after(2); len(r.Events) != 1 {
				return wrongIf(true, r)
			}
		}
		return nil
	}
	if err := floods("", ""); err != nil {
		t.Fatal(err)
	}
	if err := floods("near Lincoln School ", "near Grace Church "); err != nil {
		t.Error(err)
	}
}

func TestManyEvacueesWhoNameTheTownMakeNoSecondRow(t *testing.T) {
	fire := func(evacuees int) error {
		const text = "Fire at Zabriski Nursing Home in Belleville"
		s := newScene(t, 2)
		s.random = rand.New(rand.NewPCG(1, 53))
		s.tellAtTwoTowns(text, evacuees, text)
		r := s.after(2)
		return wrongIf(len(r.Events) != 1, r)
	}
	for _, evacuees := range []int{3, 20, 60} {
		if err := fire(evacuees); err != nil {
			t.Error(err)
		}
	}
}
