package alarm

import (
	"slices"
	"strings"
	"testing"
	"time"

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

func TestACallIsAsGraveAsItsGravestCell(t *testing.T) {
	for remarks, isDying := range map[string]bool{
		"Gate: 4471; Medical needs: My father is not breathing": true, "Condition: father is breathing again": false,
		"Asked whether a life is in danger, and did not say no": false,
	} {
		rows := newBoard(newBench(t)).saveEach(report.Report{Reporter: "ana", Text: trapped, Relayed: true, Remarks: remarks})
		if len(rows) != 1 {
			t.Fatalf("%q gives %s", remarks, summary(rows))
		}
		if rows[0].Weigh(time.Now()); slices.Contains(rows[0].Reasons, "may be dying") != isDying {
			t.Errorf("%q gives %q", remarks, rows[0].Reasons)
		}
	}
}
