package feature

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestBackIsReadByWhatComesBack(t *testing.T) {
	reader := ExtractorOf(rules.Default().Vocabulary())
	for _, c := range []struct {
		bug, text string
		want      Stance
	}{
		{"returning-water-is-an-all-clear", "the water came back up", Happening},
		{"named-trouble-hides-an-all-clear", "Power from the outage is back", Disputing},
	} {
		var wrong error
		if got := reader.Extract(&report.Report{Text: c.text}, nil).Stance; got != c.want {
			wrong = fmt.Errorf("%q is %v", c.text, got)
		}
		knownbug.Always(t, c.bug, wrong)
	}
}
