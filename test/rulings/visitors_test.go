package rulings

import (
	"errors"
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// visit sends a report of p0 to p1 as a correction.
func (s *story) visit(seq int) {
	correction := s.logs["p0"][seq-1].Report
	correction.CorrectsID = "first"
	s.save("p1", correction)
}

// depart has p0 hear that one of its reports was corrected or withdrawn elsewhere.
func (s *story) depart(seq int) {
	winner := report.OriginID{Producer: "p1", Counter: 1}
	s.save("p0", report.Report{Reporter: s.logs["p0"][seq-1].Reporter, Corrects: uint64(seq), Withdraws: true, ReplacedBy: winner})
}

// strangerVisits has someone who never reported the school correct a report to that, at p1.
func (s *story) strangerVisits(name string) {
	correction := s.logs["p0"][0].Report
	correction.Reporter, correction.CorrectsID = name, "first"
	s.save("p1", correction)
}

func resolvedSchool(t *testing.T, window int) *story {
	s := newStory(t, window)
	s.tell(school).next()
	s.rule(rules.Resolve, "E-1")
	s.next()
	return s
}

func TestACorrectionElsewhereLiftsNoClosingThoughItIsHeardLate(t *testing.T) {
	t.Parallel()
	for _, out := range []string{"the hubs", "p0", "p1"} {
		for _, isNew := range []bool{false, true} {
			s := resolvedSchool(t, 12)
			if s.visit(1); isNew {
				s.strangerVisits("stranger")
			}
			if s.cut[out] = true; out == "the hubs" {
				s.miss()
			} else {
				s.next()
				s.next()
			}
			s.cut[out] = false
			s.next() // p0 hears only after the first ranking.
			s.depart(1)
			if b := s.next(); len(b.rows()) > 0 && !isNew {
				t.Errorf("after an outage of %s it is back: %v", out, b)
			}
			if b := s.next(); len(b.rows()) > 0 != isNew {
				t.Errorf("after an outage of %s, with a new reporter (%t): %v", out, isNew, b)
			}
		}
	}
}

func TestThoseWhoWithdrawElsewhereCancelNoNewReporters(t *testing.T) {
	t.Parallel()
	s := resolvedSchool(t, 12)
	for seq := 1; seq <= 3; seq++ {
		s.depart(seq)
		s.strangerVisits(fmt.Sprint("stranger", seq))
	}
	s.next()
	s.next().want(rows{"E-1": 3})
}

func TestASecondCorrectionElsewhereLiftsNoClosing(t *testing.T) {
	t.Parallel()
	isBack := func(first string) bool {
		s := resolvedSchool(t, 4)
		second := s.logs["p0"][0].Report
		if first == "" {
			s.visit(1)
			s.depart(1)
		} else {
			second.Reporter = "stranger"
			s.save("p1", report.Report{Reporter: second.Reporter, Text: first, CorrectsID: "first"})
		}
		for range 4 {
			s.next()
		}
		second.Corrects = uint64(len(s.logs["p1"]))
		s.save("p1", second)
		s.next()
		return len(s.next().rows()) > 0
	}
	if !isBack("A tree is down on Elm Street") {
		t.Fatal("a new reporter's second correction does not bring it back")
	}
	var wrong error
	if isBack("") {
		wrong = errors.New("an earlier reporter's second correction brings it back")
	}
	knownbug.Always(t, "second-correction-lifts-closing", wrong)
}

func TestEpochsThatTheHubsCatchUpOnLiftNoClosing(t *testing.T) {
	t.Parallel()
	s := resolvedSchool(t, 12)
	s.visit(1)
	for range 3 {
		record := s.record(s.miss())
		record.Overdue = true
		if outcome, err := s.fold.Next(record); err != nil || len(outcome.Ranking.Events) > 0 {
			t.Fatalf("it is back in epoch %d: %v", record.Epoch, err)
		}
	}
}

func TestMoreVisitorsThanAClosingHadReportersBringItBackAfterAnOutage(t *testing.T) {
	t.Parallel()
	isBack := func(outage bool) bool {
		s := resolvedSchool(t, 12)
		s.cut["p1"] = outage
		s.next()
		s.cut["p1"] = false
		for i := range 60 {
			s.strangerVisits(fmt.Sprint("stranger", i))
		}
		s.next()
		return len(s.next().rows()) > 0
	}
	if !isBack(false) {
		t.Fatal("new reporters do not bring it back")
	}
	if !isBack(true) {
		t.Error("an outage from before their corrections keeps it out")
	}
}

func TestAllEarlierReportersTogetherLiftNoClosingAfterAnOutage(t *testing.T) {
	t.Parallel()
	s := resolvedSchool(t, 12)
	for seq := range len(s.logs["p0"]) {
		s.visit(seq + 1)
	}
	s.cut["p1"] = true
	s.next()
	s.next()
	if s.cut["p1"] = false; len(s.next().rows()) > 0 {
		t.Error("it is back")
	}
}
