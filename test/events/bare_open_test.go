package events

import (
	"slices"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
)

// markBeside wants the control's outcome to be right, and marks the other.
func markBeside(t *testing.T, bug string, control, shows error) {
	t.Helper()
	if control != nil {
		t.Fatal(control)
	}
	knownbug.Always(t, bug, shows)
}

func TestAFewReportsWithoutAPlaceCount(t *testing.T) {
	t.Parallel()
	uncounted := func(n int, besides ...string) error {
		s := newScene(t, 1)
		s.say(n, "Big fire, lots of smoke", unpinned)
		for _, text := range besides {
			s.say(n, text, unpinned)
		}
		r := s.after(2)
		return wrongIf(reportersOf(ofKind(r, "fire")) < n, r)
	}
	markBeside(t, "few-bare-reports-count-for-nothing", uncounted(8), uncounted(7))
	markBeside(t, "few-bare-reports-count-for-nothing", uncounted(20, "No power at home"), uncounted(20, "No power at home", "Our street is flooded", "No drinking water"))
}

func TestReportsWithoutAPlaceInAnEpochsLastSecondsAreShown(t *testing.T) {
	t.Parallel()
	unseen := func(late bool) error {
		s := newScene(t, 1)
		s.late = late
		s.say(40, "Big fire, lots of smoke", unpinned)
		r := s.rank()
		return wrongIf(len(r.Events)+len(r.Unresolved) == 0, r)
	}
	markBeside(t, "late-bare-reports-are-unseen", unseen(false), unseen(true))
}

// People who tell of one fire from their homes, by its nicknames, look like lone reports of several.
func TestALightEventUnderSeveralNamesHasARow(t *testing.T) {
	t.Parallel()
	absent := func(where pins) error {
		s := newScene(t, 1)
		s.others(25, 3)
		s.say(6, "Fire at Heron Market|Fire at Tupelo Grocery|Fire at Zabriski Store|Fire at Kovalu Foods|Fire at Lamarre Shop|Fire at Thibault Mart", where)
		r := s.after(2)
		return wrongIf(!slices.ContainsFunc(r.Events, func(e ranking.Event) bool { return pointOf(*e.Location).Distance(origin) < 5000 }), r)
	}
	markBeside(t, "light-leader-is-absent", absent(within(20, origin)), absent(within(2000, origin)))
}

// toldOnlyFrom has people pin an event, and then only those at one cloudlet tell of it. p1 is 24 km away.
func toldOnlyFrom(t *testing.T, cloudlet, text string) (keepsID bool, r *ranking.Ranking) {
	s := newScene(t, 2)
	s.rules().Sites["p1"] = at(24_000, 0)
	s.sayAt("p0", 20, text, within(20, origin))
	first := s.rank().Events[0]
	for range 9 {
		s.sayAt(cloudlet, 10, text, unpinned)
		r = s.rank()
	}
	return r.Events[0].ID == first.ID, r
}

func TestEvacueesAndTheWitnessesOfANamesakeAreToldApart(t *testing.T) {
	t.Parallel()
	const fire = "Fire at Mount Zion Church"
	losesID := func(keepsID bool, r *ranking.Ranking) error { return wrongIf(!keepsID, r) }
	markBeside(t, "evacuees-look-like-a-namesake", losesID(toldOnlyFrom(t, "p0", fire)), losesID(toldOnlyFrom(t, "p1", fire)))
	// Here those at p1 see another bridge of that name.
	markBeside(t, "evacuees-look-like-a-namesake", wrongIf(toldOnlyFrom(t, "p1", "Mill Creek Bridge has collapsed")), wrongIf(toldOnlyFrom(t, "p1", "Tupelo Bridge has collapsed")))
}

func TestBareReportsOfAnotherFireHaveTheirOwnRow(t *testing.T) {
	t.Parallel()
	joins := func(pinned int, first string, epochsLater int, second string) error {
		s := newScene(t, 1)
		s.say(pinned, first, within(20, origin))
		s.after(epochsLater)
		s.say(20, second, unpinned)
		r := s.after(1)
		return wrongIf(len(r.Events) != 2, r)
	}
	const market, shelter = "Fire at Heron Market", "The shelter is on fire"
	markBeside(t, "bare-reports-join-another-fire", joins(30, market, 4, bareFire), joins(30, market, 1, bareFire))
	markBeside(t, "bare-reports-join-another-fire", joins(10, shelter, 0, shelter), joins(30, shelter, 0, shelter))
}

func TestAShelterThatFewPinBurnsOnce(t *testing.T) {
	t.Parallel()
	burnsTwice := func(pinned int) error {
		s := newScene(t, 1)
		s.say(pinned, "The shelter is on fire", within(20, origin))
		s.say(20, "The shelter is on fire", unpinned)
		r := s.after(2)
		return wrongIf(len(r.Events) != 1, r)
	}
	markBeside(t, "one-incident-looks-like-two", burnsTwice(30), burnsTwice(10))
}

func TestACrashAndItsFireAreOneRowWithoutAName(t *testing.T) {
	t.Parallel()
	isParted := func(crash, fire string) error {
		s := newScene(t, 1)
		s.say(20, crash, within(20, origin))
		s.say(20, fire, within(20, origin))
		r := s.after(2)
		return wrongIf(len(r.Events) != 1, r)
	}
	markBeside(t, "one-incident-looks-like-two", isParted("A truck crashed on Tupelo Bridge", "Big fire on Tupelo Bridge"), isParted("A truck crashed", "Big fire, lots of smoke"))
}
