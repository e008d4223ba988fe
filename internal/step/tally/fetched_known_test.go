package tally

import (
	"errors"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/ranking"
)

// A text from Twilio's webhook has no time, and one from its log has.
func TestAFetchedDenialEndsNoReportThatWasSavedAfterItWasSent(t *testing.T) {
	sent := time.Date(2027, 1, 9, 10, 0, 0, 0, time.UTC)
	told := spot(0)
	told.Reporter, told.Relayed, told.Origin.Latest = call.TextPrefix+"ann", true, sent.Add(time.Minute)
	denial := told
	denial.Time, denial.Text, denial.Origin.Latest = sent.Format(time.RFC3339), "There is no "+told.Text, sent.Add(3*time.Minute)
	first, _ := reader.Vote("p", nil, 1, &told)
	second, _ := reader.Vote("p", nil, 2, &denial)
	w := &Window{Cuts: ranking.Cuts{Cut: 2}, Votes: []Vote{first, second}}
	var wrong error
	if len(w.Members(twoEvents(t))) == 0 {
		wrong = errors.New("the older denial ends the report")
	}
	knownbug.Always(t, "fetched-all-clear-ends-later-plea", wrong)
}
