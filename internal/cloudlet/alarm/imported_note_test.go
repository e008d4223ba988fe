package alarm

import (
	"strings"
	"testing"
	"time"

	"crest/internal/model/report"
)

// Staff import Ana's plea, she takes it back or says that she is safe at another cloudlet, and they import the plea again with a note.
func TestAnImportedNoteLeavesItsSendersLastWordAtAnotherCloudlet(t *testing.T) {
	const safe = "We are safe now"
	for _, c := range []struct {
		last   report.Report
		note   string
		clear  bool
		latest string
	}{
		{report.Report{CorrectsID: "plea", Withdraws: true}, "Passed to ops", true, ""},
		{report.Report{CorrectsID: "plea", Text: safe}, "Passed to ops", false, safe},
		{report.Report{CorrectsID: "plea", Withdraws: true}, "He went back in and is trapped in the attic", false, ""},
	} {
		d := newBoard(newBench(t))
		other, plea := d.neighbour(), report.Report{Reporter: "ana", ID: "plea", Text: trapped, Relayed: true}
		d.setClock(0)
		d.saveEach(plea)
		other.setClock(time.Minute)
		c.last.Reporter = "ana"
		other.saveEach(c.last)
		d.setClock(time.Hour)
		plea.ID, plea.CorrectsID, plea.Remarks = "noted", "plea", "Action: "+c.note
		rows := d.saveEach(plea)
		if len(rows) != 1 || rows[0].AllClear != c.clear || rows[0].LatestText != c.latest || !strings.Contains(summary(rows), "|3") {
			t.Errorf("%+v leaves %s: %q", c, summary(rows), rows[0].LatestText)
		}
	}
}
