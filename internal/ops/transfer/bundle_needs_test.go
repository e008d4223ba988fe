package transfer

import (
	"testing"

	"crest/internal/cloudlet/carrier"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// The hubs may have only a stub of a possible plea, and an address or a number may belong to a call at another cloudlet.
func TestABundleLeavesOutOnlyTheFadedReportsThatNoCallCanNeed(t *testing.T) {
	reader := feature.NewExtractor(rules.Default())
	for _, c := range []struct {
		report.Report
		isLeftOut bool
	}{
		{report.Report{Text: "Pelican Bridge is down"}, true},
		{report.Report{Text: "Pelican Bridge is down", Contact: "504 555 0101"}, false},
		{report.Report{Text: "There is smoke in the hallway"}, false},
		{report.Report{Text: "Flooding at 12 Elm Street"}, false},
	} {
		var line carrier.Line
		line.Report, line.Lapsed = c.Report, true
		if got := needOf(reader, &line); (got == allLapsed) != c.isLeftOut {
			t.Errorf("%q with the contact %q has the need %d", c.Text, c.Contact, got)
		}
	}
}
