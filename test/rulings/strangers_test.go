package rulings

import (
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// repeated returns a story whose closed event has been repeated by its five people until their closed reports are gone.
func repeated(t *testing.T, action rules.Action) (s *story, same crowd) {
	s, same = newStory(t, 2), school.named("same", 5)
	s.tell(same).next().want(rows{"E-1": 5})
	s.rule(action, "E-1")
	for range 3 {
		s.tell(same).next().want(rows{})
	}
	return s, same
}

// takeBack has the senders of the last n reports follow each with a message.
func (s *story) takeBack(n int, message func(seq uint64) report.Report) *story {
	log := s.logs["p0"]
	for i := len(log) - n; i < len(log); i++ {
		r := message(uint64(i + 1))
		r.Reporter = log[i].Reporter
		s.save("p0", r)
	}
	return s
}

func withdrawal(seq uint64) report.Report { return report.Report{Corrects: seq, Withdraws: true} }

func TestPeopleWhoTakeTheirReportsBackLiftNoClosing(t *testing.T) {
	eachClosing(t, func(t *testing.T, action rules.Action) {
		for _, message := range []func(uint64) report.Report{
			withdrawal,
			func(uint64) report.Report { return report.Report{Text: "There is no fire at Cypress School"} },
			func(uint64) report.Report { return report.Report{Text: "False alarm, sorry"} },
			func(seq uint64) report.Report {
				return report.Report{Corrects: seq, Text: "I only wanted to ask the way"}
			},
		} {
			s, same := repeated(t, action)
			if action == rules.MarkFalse {
				s.tell(school.named("one", 1))
			}
			s.tell(same, school.named("new", 6)).takeBack(6, message).next().want(rows{})
			s.tell(same).next().want(rows{})
			s.wantNoNote()
		}
	})
}

func TestPeopleWhoTakeBackOnlyOneOfTwoReportsAreNew(t *testing.T) {
	eachClosing(t, func(t *testing.T, action rules.Action) {
		s, same := repeated(t, action)
		s.tell(same, school.named("new", 6), school.named("new", 6)).takeBack(6, withdrawal).next().want(rows{"E-1": 11})
	})
}

func TestPeopleWhoReportAgainAfterADenialAreNew(t *testing.T) {
	eachClosing(t, func(t *testing.T, action rules.Action) {
		s, same := repeated(t, action)
		s.tell(same, school.named("new", 6)).takeBack(6, func(uint64) report.Report { return report.Report{Text: "False alarm, sorry"} })
		s.tell(school.named("new", 6)).next().want(rows{"E-1": 11})
	})
}

func TestTheForwardsOfOneTextOutnumberNobody(t *testing.T) {
	s, same := repeated(t, rules.MarkFalse)
	forwarders := school.named("forwarder", 8)
	forwarders.text = "Fwd: " + school.text + ", everybody must leave right now and tell the others"
	s.tell(same, forwarders).next().want(rows{})
}
