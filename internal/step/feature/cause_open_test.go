package feature

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestAnAllClearMayNameItsPastCause(t *testing.T) {
	reader := ExtractorOf(rules.Default().Vocabulary())
	var wrong error
	for _, text := range []string{"Power from the outage is back", "Power that went out in the flood is back on", "The road closed by the fire is back open"} {
		if got := reader.Extract(&report.Report{Text: text}, nil).Stance; got != Disputing {
			wrong = fmt.Errorf("%q is %v", text, got)
		}
	}
	knownbug.Always(t, "named-trouble-hides-an-all-clear", wrong)
}
