package rulings

import (
	"testing"

	"crest/internal/model/rules"
)

func TestAStrangersMuteAddsNoEarlierReportersToAFalseEvent(t *testing.T) {
	t.Parallel()
	for _, mutes := range []bool{false, true} {
		s, alarm := newStory(t, 12), school.named("alarm", 100)
		s.tell(alarm).next()
		alarm.text = "False alarm, there is no fire"
		s.tell(alarm).next()
		if s.rule(rules.MarkFalse, "E-1"); mutes {
			s.make(rules.Ruling{Action: rules.Mute, Reporter: "a stranger"})
		}
		s.next()
		if b := s.tell(school.named("witness", 50)).next(); len(b.rows()) != 1 {
			t.Errorf("50 new reporters do not outnumber none: %v", b)
		}
	}
}

func TestAFalseEventStaysOutAfterItsMergeWithAResolvedOneIsUndone(t *testing.T) {
	t.Parallel()
	s, market := newStory(t, 12), crowd{name: "market", people: 5, text: "Fire at Heron Market", northM: 2000, spreadM: 20}
	b := s.tell(school.named("hoax", 30), market).next()
	hoax, over := b.id("School"), b.id("Market")
	s.rule(rules.MarkFalse, hoax)
	s.rule(rules.Resolve, over)
	s.next()
	merge := s.rule(rules.Merge, hoax, over)
	s.next()
	s.tell(market.named("again", 2)).next()
	s.undo(merge)
	s.next().want(rows{over: 2})
	if b := s.tell(school.named("echo", 2)).next(); len(b.rows()) != 1 {
		t.Errorf("2 reporters outnumber 30: %v", b)
	}
}
