package rulings

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

func (s *story) hasAnnounced(sort ranking.ChangeType) bool {
	return slices.ContainsFunc(s.said, func(c ranking.Change) bool { return c.Type == sort })
}

// The model: reports that came and faded while no ranking was made are announced, and those that a ranking had counted are not.
func TestWhatCameAndWentInAnOutageIsAnnouncedAsLate(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		window := rapid.IntRange(2, 4).Draw(t, "window")
		s := newStory(t, window)
		s.tell(school.named("tail", rapid.IntRange(0, 3).Draw(t, "before"))).next()
		comes, lull := rapid.Bool().Draw(t, "a second fire comes"), rapid.IntRange(0, 5).Draw(t, "lull")
		var missed []int64
		for n := range lull + window {
			if n == lull && comes {
				s.tell(school)
			}
			missed = append(missed, s.miss())
		}
		s.next().want(rows{})
		for _, epoch := range slices.Backward(missed) {
			s.rank(epoch)
		}
		if s.hasAnnounced(ranking.Belated) != comes {
			t.Fatalf("announced %+v", s.said)
		}
	})
}

func TestAMoveOfAQuarterOfWhatIsLeftOfAnEventIsAnnounced(t *testing.T) {
	t.Parallel()
	for _, gone := range []int{0, 40, 100, 400} {
		s := newStory(t, 6)
		s.rules.Settings.K, s.rules.Sites = 1, map[string]geo.Point{"p0": origin}
		s.tell(school.named("gone", gone))
		for range 4 {
			s.next()
		}
		s.tell(school.named("left", 14), crowd{name: "vague", people: 6, text: "There is a big fire"}).next().want(rows{"E-1": uint64(gone + 20)})
		s.tell(crowd{name: "leak", people: 50, text: "Gas leak at Birch Market", northM: 9000, spreadM: 20}).next()
		s.next()
		b := s.tell(crowd{name: "hotel", people: 90, text: hotel.text, northM: -1000, eastM: -1000, spreadM: 20}).next()
		if len(b.Ranking.Moved) != 1 || b.Ranking.Moved[0].Reports != 6 || !s.hasAnnounced(ranking.Split) {
			t.Errorf("after %d have left the window, the moves are %v: %v", gone, b.Ranking.Moved, b)
		}
	}
}

// The model is the same story without the later ruling.
func TestARevisionIgnoresALaterSplit(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		s, people := newStory(t, 3), rapid.IntRange(10, 40).Draw(t, "people")
		halves := func(name string, people, at int) *story {
			return s.tell(crowd{name + "-south", people, school.text, 0, 0, 10, at}, crowd{name + "-north", people, school.text, 100, 0, 10, at})
		}
		halves("early", rapid.SampledFrom([]int{0, 5}).Draw(t, "earlier"), 0)
		s.cut["p1"] = true
		for range 4 {
			s.next()
		}
		epoch := halves("cut-off", people, 1).next().Ranking.Epoch
		for range 4 {
			s.next()
		}
		halves("later", 20, 0).next()
		split := s.splitAt(100, 0)
		s.next().want(rows{"E-1": 20, "E-2": 20})
		switch rapid.SampledFrom([]string{"nothing", "undo", "resolve"}).Draw(t, "then") {
		case "undo":
			s.undo(split)
		case "resolve":
			s.rule(rules.Resolve, "E-2")
		}
		s.next()
		s.cut["p1"] = false
		s.rank(epoch).want(rows{"E-1": uint64(2 * people)})
	})
}

func TestAMarkFalseHoldsBackNothingOnceItsReportsAreGone(t *testing.T) {
	t.Parallel()
	for n := range 10 {
		s, delay := newStory(t, 6), n/2
		for s.tell(school.named("hoax", 50)).next(); s.epoch < 6_000_006; s.next() {
			if s.epoch == 6_000_001+int64(delay) {
				s.rule(rules.MarkFalse, "E-1")
			}
		}
		s.cut["p1"] = n%2 == 1
		s.tell(school).next().want(rows{"E-1": 30})
	}
}

func TestAPartThatWasMarkedFalseMustOutnumberOnlyItsOwnReporters(t *testing.T) {
	t.Parallel()
	s := newStory(t, 20)
	b := s.tell(school, market).next()
	merge := s.rule(rules.Merge, b.id("Cypress"), b.id("Heron"))
	s.next()
	s.rule(rules.MarkFalse, b.id("Cypress"))
	s.next()
	s.undo(merge)
	s.tell(market.named("as many", market.people)).next().want(rows{})
	s.tell(market.named("one more", 1)).next().want(rows{b.id("Heron"): 11})
}

func TestAnEventWhoseClosingIsUndoneWhileItsCloudletIsMissingIsLastKnown(t *testing.T) {
	t.Parallel()
	s := newStory(t, 20)
	s.tell(school).next()
	closing := s.rule(rules.Resolve, "E-1")
	s.next()
	s.cut["p0"] = true
	s.next()
	s.undo(closing)
	if b := s.next(); len(b.Ranking.LastKnown) != 1 {
		t.Errorf("it is not last known: %v", b)
	}
}

func TestAFadedEventWithoutAPinStaysInItsDistrict(t *testing.T) {
	t.Parallel()
	s, named := newStory(t, 2).withDistricts(2, 4, 2), crowd{name: "named", people: 5, text: school.text}
	s.rules.Sites = map[string]geo.Point{"p0": origin.Move(stripM, 0), "p1": origin}
	wantHome := func(district int) {
		t.Helper()
		if c := s.fold.State().Catalog; len(c.Events) > 0 || c.Describer(&s.rules).Home(1) != district {
			t.Fatalf("want a faded event of district %d in %+v", district, c)
		}
	}
	fade := func() {
		for range 4 {
			s.next()
		}
	}
	s.tell(named).next().wantIn(1, rows{"E-1": 5})
	fade()
	wantHome(1)

	s.cut["p0"] = true
	epoch := s.tell(named.named("again", 80)).next().Ranking.Epoch
	fade()
	s.cut["p0"] = false
	s.rank(epoch).wantIn(1, rows{"E-1": 80})
	wantHome(1)
}
