package rulings

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestACorrectionElsewhereLiftsNoClosingThoughItIsHeardLate(t *testing.T) {
	t.Parallel()
	s := newStory(t, 12)
	s.tell(school).next()
	s.rule(rules.Resolve, "E-1")
	s.next()
	correction := s.logs["p0"][0].Report
	correction.CorrectsID = "first"
	s.save("p1", correction)
	s.miss() // The hubs are down, so p0 hears only after their first ranking.
	s.next()
	s.save("p0", report.Report{Reporter: correction.Reporter, Corrects: 1, Withdraws: true, ReplacedBy: report.OriginID{Producer: "p1", Counter: 1}})
	var wrong error
	if b := s.next(); len(b.rows()) > 0 {
		wrong = fmt.Errorf("it is back: %v", b)
	}
	knownbug.Always(t, "delayed-correction-lifts-closing", wrong)
}
