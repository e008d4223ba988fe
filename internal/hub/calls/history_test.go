package calls

import (
	"testing"

	"crest/internal/model/call"
)

func TestAHistoryCostsNothingForEachOtherRowOfItsSender(t *testing.T) {
	const houses = 400
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	var pleas []call.Call
	for n := range int64(houses) {
		pleas = append(pleas, d.from("hotline", 1000*n))
	}
	d.deliver(pleas...)
	rows := d.rows()
	var history []Past
	allocations := testing.AllocsPerRun(3, func() { history = check(d.History(rows[0].ID)) })
	if len(rows) != houses || len(history) == 0 || allocations > houses {
		t.Errorf("among %d rows, a history of %d takes %.0f allocations", len(rows), len(history), allocations)
	}
}
