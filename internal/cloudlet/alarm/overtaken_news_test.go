package alarm

import (
	"testing"
	"time"

	"crest/internal/model/report"
)

func TestGoodNewsThatAPleaOvertookIsNotItsRowsLatestText(t *testing.T) {
	const safe = "We are safe now"
	sent := func(ago time.Duration, text string) report.Report {
		r := texts(text)
		r.Relayed, r.Time = true, time.Now().Add(-ago).UTC().Format(time.RFC3339)
		return r
	}
	for _, ago := range []time.Duration{time.Minute, 3 * time.Minute} {
		rows := newBoard(newBench(t)).saveEach(sent(4*time.Minute, atElm), sent(2*time.Minute, "We are trapped again"), sent(ago, safe))
		failIf(t, len(rows[0].History) != 3 || (rows[0].LatestText == safe) != (ago == time.Minute), rows)
	}
}
