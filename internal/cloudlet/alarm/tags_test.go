package alarm

import (
	"strings"
	"testing"

	"crest/internal/model/report"
)

func TestAPlaceLeavesACallItsTags(t *testing.T) {
	text := textOf(&report.Report{Place: "12 Elm St", Tags: []string{"trapped", "injured"}})
	if !strings.HasPrefix(text, "12 Elm St") || !strings.HasSuffix(text, "trapped, injured") {
		t.Error("the call says", text)
	}
}
