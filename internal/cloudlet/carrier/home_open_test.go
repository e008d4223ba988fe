package carrier

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/rules"
)

func TestACountedReportThatComesBackToANewDiskKeepsItsAge(t *testing.T) {
	log, r := openLog(t), rules.Default()
	line, err := ParseLine([]byte(`{"text": "Fire", "crest_origin": {"id": "p1:0000000000000007:1", "latest": "2027-01-05T10:03:00Z"}}`))
	must(t, err)
	s := r.Settings
	last := s.EpochOf(line.Origin.Latest) + int64(s.Window) - 1
	line.LapsesAt = s.End(last)
	must(t, log.SetClock(s.End(last-1).Add(time.Second), time.Now(), 0))
	_, _, err = log.Save(t.Context(), line.submissionTo(log).Report, nil)
	must(t, err)
	saved, err := log.Get(1)
	must(t, err)
	var wrong error
	if until := s.EpochOf(saved.Received) + int64(s.Window) - 1; until > last && r.Counts(log.Producer(), &saved.Report) {
		wrong = fmt.Errorf("it counts for %d epochs after it has lapsed", until-last)
	}
	knownbug.Always(t, "copies-passed-home-count-anew", wrong)
}
