package rulings

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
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

// closeInAnOutage closes an event while its cloudlet is missing for so many epochs. It returns the ruling's epoch, which is yet to be revised.
func closeInAnOutage(t *testing.T, action rules.Action, outage int) (s *story, ruled int64) {
	s = newStory(t, 4)
	s.tell(school).next()
	s.next()
	s.rule(action, "E-1")
	ruled, s.cut["p0"] = s.epoch, true
	for range outage {
		s.next()
	}
	s.cut["p0"] = false
	s.next().want(rows{})
	return s, ruled
}

func TestPeopleWhoseReportsAgeOutDuringAnOutageAreNotNew(t *testing.T) {
	eachClosing(t, func(t *testing.T, action rules.Action) {
		for outage := 1; outage < 7; outage++ {
			s, ruled := closeInAnOutage(t, action, outage)
			s.rank(ruled).want(rows{})
			for range 6 {
				s.tell(school).next().want(rows{})
			}
			s.wantNoNote()
			s.tell(school.named("new", 40)).next().want(rows{"E-1": 70})
		}
	})
}

func TestNorAreTheyNewBeforeTheOutageIsRevised(t *testing.T) {
	eachClosing(t, func(t *testing.T, action rules.Action) {
		for outage := 1; outage < 7; outage++ {
			s, _ := closeInAnOutage(t, action, outage)
			for range 6 {
				s.tell(school).next().want(rows{})
			}
			s.wantNoNote()
			s.tell(school.named("new", 40)).next().want(rows{"E-1": 70})
		}
	})
}

func TestNorAreThoseWhoForwardedAMessage(t *testing.T) {
	var forwarders []crowd
	for i := range 12 {
		c := school.named(fmt.Sprint("forwarder", i), 1)
		c.text = fmt.Sprintf("Fwd: %s, everybody in block %d must leave right now and tell the others", c.text, i)
		forwarders = append(forwarders, c)
	}
	s := newStory(t, 4)
	s.tell(forwarders...).next().want(rows{"E-1": 12})
	s.next()
	s.rule(rules.Resolve, "E-1")
	s.cut["p0"] = true
	for range 5 {
		s.next()
	}
	s.cut["p0"] = false
	s.next().want(rows{})
	for range 3 {
		s.tell(forwarders...).next().want(rows{})
	}
}

func TestNorAreTheyNewInACrowdThatIsLargerThanTheTrail(t *testing.T) {
	s, many := newStory(t, 4), school.named("earlier", 3000)
	s.tell(many).next()
	s.next()
	s.rule(rules.Resolve, "E-1")
	s.cut["p0"] = true
	s.next()
	s.next()
	s.cut["p0"] = false
	s.next().want(rows{})
	if b := s.tell(many).next(); len(b.rows()) > 0 {
		t.Errorf("nobody is new: %v", b)
	}
}

func TestARevisionThatLacksTheNewPeopleEndsNoTrial(t *testing.T) {
	for _, undone := range []bool{true, false} {
		s := newStory(t, 4)
		s.tell(school).next()
		closing := s.rule(rules.Resolve, "E-1")
		s.next()
		back := s.epoch
		s.cut["p1"] = true
		s.tell(school.named("new", 40)).next().want(rows{"E-1": 40})
		if undone {
			s.undo(closing)
		}
		s.next()
		s.cut["p0"], s.cut["p1"] = true, false
		s.rank(back).want(rows{})
		if got := s.notes(); len(got) != 1 {
			t.Errorf("announced %q", got)
		}
	}
}

func TestARevisionReopensNoTrialThatHasEnded(t *testing.T) {
	s := newStory(t, 1)
	s.tell(school).next()
	s.rule(rules.Resolve, "E-1")
	back := s.epoch
	s.cut["p1"] = true
	s.tell(school.named("new", 40)).next().want(rows{"E-1": 40})
	s.next().want(rows{})
	s.rank(back).want(rows{"E-1": 40})
	s.next().want(rows{})
	if got := s.notes(); len(got) != 2 {
		t.Errorf("announced %q", got)
	}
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

// The hubs lost the rankings of some epochs, the first of which showed the event, and were then down for the next.
func TestAnEventIsLateAfterARestoreUnlessTheLastLostRankingShowedIt(t *testing.T) {
	for lostAfter := range int64(2) {
		s := newStory(t, 3)
		s.next()
		shown := s.tell(school).miss()
		s.miss()
		s.miss()
		s.next().want(rows{})
		lost := step.Remembered{RankedUntil: map[catalog.ID]int64{1: shown}, LastLost: shown + lostAfter}
		s.fold.Resume(step.Remember(s.fold.State(), lost))
		if changes := s.rank(lost.LastLost + 1).want(rows{"E-1": 30}).Ranking.Changes; len(changes) != int(lostAfter) {
			t.Errorf("%d lost rankings lacked it, and it announces %+v", lostAfter, changes)
		}
	}
}
