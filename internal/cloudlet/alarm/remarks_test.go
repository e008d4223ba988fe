package alarm

import (
	"strings"
	"testing"

	"crest/internal/model/report"
)

func TestRemarksTravelAndCrowdOutNoAddress(t *testing.T) {
	for _, more := range []int{0, 500} {
		text := textOf(&report.Report{Text: "Help" + strings.Repeat(" now", more), Place: "12 Elm St", Marks: "m", Tags: []string{"boat"}, Remarks: "Gate: 4471" + strings.Repeat("; Pets: 2", 500)})
		if !strings.Contains(text, "12 Elm St"+report.RemarksFollow+"boat; Gate: 4471") || len(text) > maxTextBytes+len(" … ") {
			t.Errorf("the call says %q", text)
		}
	}
}
