package rulings

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// notes gives the first words of what was announced against each ruling.
func (s *story) notes() (notes []string) {
	for _, c := range s.said {
		if c.Type == ranking.Ruling && c.Note != "" {
			notes = append(notes, c.Note[:len("holds again")])
		}
	}
	return notes
}

func TestAnOutageLiftsNoClosingForGood(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		action := rapid.SampledFrom([]rules.Action{rules.Resolve, rules.MarkFalse}).Draw(t, "action")
		s, few := newStory(t, 2), school.named("few", 2)
		s.rules.Settings.K, few.at = 1, 1
		s.tell(school, market).next().want(rows{"E-1": 30})
		s.rule(action, "E-1")
		var want []string
		wasCut := false
		for epoch, cut := range rapid.SliceOfN(rapid.Bool(), 3, 10).Draw(t, "cuts") {
			// The crowd and the real event are at p0. Until a window has passed, the ruling's own count stands in for the crowd.
			s.cut["p0"] = cut && epoch >= 3
			b := s.tell(school, market, few).next()
			switch {
			case s.cut["p0"]:
				b.want(rows{"E-1": 2})
				if !wasCut {
					want = append(want, "no longer h")
				}
			case wasCut:
				want = append(want, "holds again")
				fallthrough
			default:
				b.want(rows{"E-2": 10})
			}
			wasCut = s.cut["p0"]
		}
		if !slices.Equal(s.notes(), want) {
			t.Fatalf("announced %q, want %q", s.notes(), want)
		}
	})
}

func TestAReturnIsForGoodOnceACompleteRankingOrALongRunOfPartialOnesHasIt(t *testing.T) {
	t.Parallel()
	for _, partial := range []int{1, 30} {
		s, others := newStory(t, 2), school.named("others", 40)
		s.tell(school).next()
		s.rule(rules.MarkFalse, "E-1")
		s.cut["p1"] = true
		for range partial {
			s.tell(others).next().want(rows{"E-1": 40})
		}
		s.cut["p1"] = partial > 1
		s.tell(others).next().want(rows{"E-1": 40})
		s.tell(school).next()
		s.tell(school).next().want(rows{"E-1": 30})
		if got := s.notes(); len(got) != 1 {
			t.Errorf("after %d partial rankings it announced %q", partial, got)
		}
	}
}

func TestAnEpochBeforeAReturnStillObeysItsClosing(t *testing.T) {
	eachClosing(t, func(t *testing.T, action rules.Action) {
		s := newStory(t, 2)
		s.tell(school).next()
		s.rule(action, "E-1")
		for range 3 {
			s.tell(school).next().want(rows{})
		}
		missed := s.tell(school).miss()
		s.tell(school, school.named("new", 40)).next().want(rows{"E-1": 70})
		s.rank(missed).want(rows{})
		s.rank(missed - 1).want(rows{})
	})
}

func TestPeopleWhoseReportsAgeOutDuringAnOutageAreNotNew(t *testing.T) {
	s := newStory(t, 4)
	s.tell(school).next()
	s.next()
	s.rule(rules.Resolve, "E-1")
	s.cut["p0"] = true
	s.next()
	s.next()
	s.cut["p0"] = false
	s.next()
	var wrong error
	if b := s.tell(school).next(); len(b.rows()) > 0 {
		wrong = fmt.Errorf("nobody is new: %v", b)
	}
	knownbug.Always(t, "earlier-reporters-forgotten", wrong)
}

func TestAClosedEventThatIsReportedAnewInAHubOutageIsLate(t *testing.T) {
	s := newStory(t, 2)
	s.tell(school).next().want(rows{"E-1": 30})
	s.rule(rules.Resolve, "E-1")
	missed := s.tell(school.named("new", 20)).miss()
	s.miss()
	s.next().want(rows{})
	changes := s.rank(missed).want(rows{"E-1": 20}).Ranking.Changes
	if !slices.ContainsFunc(changes, func(c ranking.Change) bool { return c.Type == ranking.Belated }) {
		t.Errorf("it announces %+v", changes)
	}
}

// The hubs lost the ranking of the first epoch, which showed the event, and were then down for the next.
func TestAnEventThatTheLastLostRankingShowedIsNotLate(t *testing.T) {
	s := newStory(t, 2)
	s.next()
	lost := s.tell(school).miss()
	s.miss()
	s.next().want(rows{})
	restored := *s.fold.State()
	restored.RankedUntil = map[catalog.ID]int64{1: lost}
	s.fold.Resume(&restored)
	var wrong error
	if changes := s.rank(lost + 1).want(rows{"E-1": 30}).Ranking.Changes; len(changes) > 0 {
		wrong = fmt.Errorf("it announces %+v", changes)
	}
	knownbug.Always(t, "shown-event-late-after-restore", wrong)
}
