package cloudlet

import (
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestTheLastOfADiskIsForPleasAndWhatMayBelongToOne(t *testing.T) {
	builtIn := rules.Default()
	sorter := pleaSorter{rules: func() *rules.Rules { return builtIn }}
	for _, c := range []struct {
		report.Report
		want bool
	}{
		{report.Report{Reporter: "a", Text: "The blue house on Oak Street"}, false},
		{report.Report{Reporter: "a", Text: "We are trapped in the attic"}, true},
		{report.Report{Reporter: "a", Text: "The blue house on Oak Street"}, true},
		{report.Report{Text: "Come", Danger: true}, true},
		{report.Report{Text: "Pelican Bridge is down"}, false},
		{report.Report{Text: "Ring me", Contact: "504 555 0100"}, true},
		{report.Report{Text: "The power is out on our street", Contact: "504 555 0100"}, false},
		{report.Report{Text: "快来人，孩子在水里"}, true},
		{report.Report{Reporter: "b", Text: "It is number 14", CorrectsID: "1"}, true},
	} {
		if got := sorter.isPlea(&c.Report); got != c.want {
			t.Errorf("%q is picked: %t", c.Text, got)
		}
	}
}
