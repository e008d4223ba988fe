package events

import (
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
)

func TestALaterFiresBareReportsCountForNoFireThatEndedHalfAWindowBefore(t *testing.T) {
	t.Parallel()
	_, market, r := laterFire(t, 7)
	top := r.Events[0]
	if err := wrongIf(top.ID == market.ID && top.Reporters > 16, r); err != nil {
		t.Error(err)
	}
}

func TestAShelterThatSomePinAndSomeDoNotBurnsOnce(t *testing.T) {
	t.Parallel()
	fire := func(text string) error {
		s := newScene(t, 1)
		s.say(30, text, within(20, origin))
		s.say(20, text, unpinned)
		r := s.after(2)
		return wrongIf(len(r.Events) != 1, r)
	}
	if err := fire("The building is on fire"); err != nil {
		t.Fatal(err)
	}
	if err := fire("The shelter is on fire"); err != nil {
		t.Error(err)
	}
}

func TestABridgeThatOnlyEvacueesStillTellOfKeepsItsID(t *testing.T) {
	t.Parallel()
	bridge := func(tellersAt string) error {
		const text = "Tupelo Bridge has collapsed"
		s := newScene(t, 2)
		s.rules().Sites["p1"] = at(24_000, 0)
		s.sayAt("p0", 20, text, within(20, origin))
		first := s.rank().Events[0]
		var r *ranking.Ranking
		for range 9 {
			s.sayAt(tellersAt, 10, text, unpinned)
			r = s.rank()
		}
		return wrongIf(r.Events[0].ID != first.ID, r)
	}
	if err := bridge("p0"); err != nil {
		t.Fatal(err)
	}
	if err := bridge("p1"); err != nil {
		t.Error(err)
	}
}

func TestOneChildWhomPeopleTellOfFromAroundTownIsOneRow(t *testing.T) {
	t.Parallel()
	child := func(fromM int64) error {
		s := newScene(t, 1)
		s.say(16, "A child is trapped in the storm drain behind Walmart|A boy is trapped in a drain at Walmart", within(fromM, origin))
		r := s.after(2)
		return wrongIf(len(r.Events) != 1, r)
	}
	if err := child(30); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "one-child-in-many-rows", child(1500))
}

func TestATankersCrashIsOneRow(t *testing.T) {
	t.Parallel()
	crash := func(texts string) error {
		s := newScene(t, 1)
		s.say(120, "Tanker on fire on Tupelo Bridge|People injured on Tupelo Bridge"+texts, within(40, origin))
		r := s.after(2)
		return wrongIf(len(r.Events) != 1, r)
	}
	if err := crash(""); err != nil {
		t.Fatal(err)
	}
	const more = "|A tanker truck crashed on Tupelo Bridge|Chlorine leaking from the tanker on Tupelo Bridge|Tupelo Bridge is blocked|Power lines down on Tupelo Bridge"
	if err := crash(more); err != nil {
		t.Error(err)
	}
}

func TestAnOutagesIDDoesNotTurnIntoLootingAtItsBuilding(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	const looting = "Looting at Tupelo Grocery|Looting at Tupelo Grocery and the power is out"
	var outage ranking.Event
	for range 3 {
		s.say(40, "Power out at Tupelo Grocery", within(20, origin))
		s.say(2, looting, within(20, origin))
		outage = ofKind(s.rank(), "power")[0]
	}
	s.say(80, looting, within(20, origin))
	r := s.rank()
	if err := wrongIf(r.Events[0].ID == outage.ID && r.Events[0].Kind != outage.Kind, r); err != nil {
		t.Error(err)
	}
}
