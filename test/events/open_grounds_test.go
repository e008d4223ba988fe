package events

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
)

func TestGasLeaksOnTwoFarStreetsAreTwoRows(t *testing.T) {
	leaks := func(gapM int64) error {
		s := newScene(t, 2)
		s.random = rand.New(rand.NewPCG(1, 53))
		for range 150 {
			s.say(1, "Gas leak on Tremont Street", within(20, at(0, s.random.Int64N(2500))))
			s.say(1, "Gas leak on Kovalu Avenue", within(20, at(gapM, s.random.Int64N(2500))))
		}
		r := s.after(2)
		return wrongIf(len(r.Events) != 2, r)
	}
	if err := leaks(1500); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "leaks-on-far-streets-fuse", leaks(800))
}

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
	knownbug.Always(t, "two-landmarks-part-a-flood", floods("near Lincoln School ", "near Grace Church "))
}

func TestThreeEvacueesWhoNameTheTownMakeNoSecondRow(t *testing.T) {
	fire := func(evacuees int) error {
		s := newScene(t, 2)
		s.rules().Sites["p1"] = at(40_000, 0)
		for town, n := range []int{40, evacuees} {
			for i := range n {
				s.save(s.ids[town], report.Report{Reporter: fmt.Sprint(town, "-", i), Text: "Fire at Zabriski Nursing Home in Belleville"})
			}
		}
		r := s.after(2)
		return wrongIf(len(r.Events) != 1, r)
	}
	if err := fire(2); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "three-evacuees-double-an-event", fire(3))
}
