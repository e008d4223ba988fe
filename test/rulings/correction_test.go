package rulings

import (
	"testing"

	"crest/internal/model/report"
)

func TestAWithdrawalOfAnOriginalEndsItsNewestCorrection(t *testing.T) {
	s := newStory(t, 2)
	s.tell(school.named("ann", 1))
	correct := func(seq uint64) report.Report {
		r := s.logs["p0"][0].Report
		r.Corrects = seq
		return r
	}
	s.save("p0", correct(1))
	for range 3 {
		s.next()
	}
	s.save("p0", correct(2))
	s.save("p0", report.Report{Reporter: "ann-0", Corrects: 1, Withdraws: true})
	if b := s.next(); len(b.rows()) > 0 {
		t.Errorf("it was taken back: %v", b)
	}
}
