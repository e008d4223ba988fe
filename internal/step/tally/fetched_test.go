package tally

import (
	"testing"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/ranking"
)

// Earlier releases gave no time to a text from Twilio's webhook, and one from its log has one.
func TestAFetchedDenialEndsNoReportThatWasSavedAfterItWasSent(t *testing.T) {
	sent := time.Date(2027, 1, 9, 10, 0, 0, 0, time.UTC)
	told := spot(0)
	told.Reporter, told.Relayed, told.Origin.Latest = call.TextPrefix+"ann", true, sent.Add(time.Minute)
	denial := told
	denial.Time, denial.Text, denial.Origin.Latest = sent.Format(time.RFC3339), "There is no "+told.Text, sent.Add(3*time.Minute)
	first, _ := reader.Vote("p", nil, 1, &told)
	second, _ := reader.Vote("p", nil, 2, &denial)
	w := &Window{Cuts: ranking.Cuts{Cut: 2}, Votes: []Vote{first, second}}
	if len(w.Members(twoEvents(t))) == 0 {
		t.Error("the older denial ends the report")
	}
	denial.Time = ""
	if w.Votes[1], _ = reader.Vote("p", nil, 2, &denial); len(w.Members(twoEvents(t))) > 0 {
		t.Error("texts without times do not count in the order of their arrival")
	}
}
