package alarm

import (
	"testing"

	"crest/internal/model/report"
)

func TestWhatTellsOneDevicesHouseholdsApart(t *testing.T) {
	at := func(place string, r report.Report) report.Report { r.Place = place; return r }
	for name, c := range map[string]struct {
		reports []report.Report
		rows    int
		cleared int
	}{
		"two flats": {[]report.Report{
			at("120 Magnolia St apt 3B", ticks("a", "Old man trapped", "")), at("120 Magnolia St apt 7A", ticks("a", "Woman and baby trapped", "")),
			at("120 Magnolia St apt 7A", says("a", "They have all been rescued", "")),
		}, 2, 0},
		"two lots and one phone": {[]report.Report{ticks("a", "Trapped at 500 Bayou Rd lot 12", "555 0101"), ticks("a", "Trapped at 500 Bayou Rd lot 47", "555 0101")}, 2, 0},
		"a house, then a flat":   {[]report.Report{ticks("a", "Trapped at 120 Magnolia St", ""), ticks("a", "Baby trapped at 120 Magnolia St apt 7A", "")}, 2, 0},
		"one flat twice":         {[]report.Report{ticks("a", "Trapped at 120 Magnolia St apt 3B", ""), ticks("a", "Water is rising at 120 Magnolia St #3b", "")}, 1, 0},
		"the flat comes later":   {[]report.Report{ticks("a", "Trapped at 120 Magnolia St", ""), says("a", "It is apt 3B", "")}, 1, 0},
		"no phone, twice":        {[]report.Report{ticks("a", "Old man trapped in his attic", "no phone"), ticks("a", "Woman stuck in a car", "no phone")}, 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, cleared := newBoard(newBench(t)), 0
			for _, r := range c.reports {
				d.save(r)
			}
			rows := d.settle()
			for _, row := range rows {
				if row.AllClear {
					cleared++
				}
			}
			if len(rows) != c.rows || cleared != c.cleared {
				t.Errorf("got %s", summary(rows))
			}
		})
	}
}

func TestACorrectionTakesBackThePositionThatItsSenderHadGiven(t *testing.T) {
	const plea = "We are trapped"
	for name, c := range map[string]struct {
		first report.Report
		stays bool
	}{
		"a landmark":       {near(ticks("a", plea, "")), false},
		"typed degrees":    {report.Report{Reporter: "a", Text: plea, Place: "29.3512, -89.9534", Danger: true}, false},
		"the device's pin": {pinned(ticks("a", plea, ""), 0, 5), true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newBoard(newBench(t))
			d.save(c.first)
			if rows := d.settle(); rows[0].Location == nil {
				t.Fatal("the call has no position")
			}
			d.save(correcting(1, report.Report{Reporter: "a", Text: plea, Place: "5 Cedar Street", Danger: true}))
			if rows := d.settle(); len(rows) != 1 || rows[0].Name != "5 Cedar Street" || rows[0].Location != nil != c.stays {
				t.Errorf("got %s at %v", summary(rows), rows[0].Location)
			}
		})
	}
}
