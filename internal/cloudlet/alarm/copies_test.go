package alarm

import (
	"strings"
	"testing"

	"crest/internal/model/report"
)

func TestOnlyItsOriginMakesACallACopy(t *testing.T) {
	const morning, noon, day = "2027-01-06T09:10:00Z", "2027-01-07T11:45:00Z", "2027-01-06T00:00:00Z"
	row := func(id, reporter, at string) report.Report {
		return report.Report{ID: id, Reporter: reporter, Time: at, Text: "Chest pain, needs ambulance", Danger: true, Relayed: true}
	}
	at := func(place string) report.Report { r := row("1", "", ""); r.Place = place; return r }
	derived, random := report.RowPrefix+"a1e1e82d3f7df36e07511026", "5f0c2a9e-77b1-4c0e"
	for name, alike := range map[string][2]report.Report{
		"two times":       {row("1", "desk", morning), row("1", "desk", noon)},
		"no time":         {row("1", "", ""), row("1", "", "")},
		"only a day":      {row("1", "", day), row("1", "", day)},
		"no id":           {row(derived, "", ""), row(derived, "", "")},
		"a room":          {at("Gym 2"), at("Gym 2")},
		"an address":      {at("14 Elm St"), at("14 Elm St")},
		"the same minute": {row("1", "", morning), row("1", "", morning)},
		"the same sender": {row("1", "ana", ""), row("1", "ana", "")},
		"a long id":       {row(random, "", ""), row(random, "", "")},
	} {
		d := newBoard(newBench(t))
		other := d.neighbour()
		d.saveEach(alike[0])
		if rows := other.saveEach(alike[1]); len(rows) != 2 || summary(other.saveEach(d.export(1)...)) != summary(rows) {
			t.Errorf("%s: the rows were %s, and with a carried copy are %s", name, summary(rows), summary(d.rows()))
		}
	}
}

func TestAPleaThatOvertookWhatItCorrectsEndsNothing(t *testing.T) {
	worse := withID("m1", "m0", ticks("a", onTheRoof, ""))
	moved := worse
	moved.Place = "21 Elm Street"
	for place, correction := range map[string]report.Report{"12 Elm Street": worse, "21 Elm Street": moved} {
		d := newBoard(newBench(t))
		d.saveEach(correction)
		rows, found := d.saveEach(withID("m0", "", ticks("a", atElm, "555 0101"))), false
		for _, row := range rows {
			if found = found || row.Name == place && row.Contact == "555 0101" && strings.HasPrefix(row.Text, onTheRoof); row.AllClear {
				t.Error("the rows are", summary(rows))
			}
		}
		if !found || len(rows) > 1 {
			t.Errorf("no row has %s, the contact and the plea: %s", place, summary(rows))
		}
	}
	d := newBoard(newBench(t))
	d.saveEach(worse)
	if rows := d.saveEach(withID("m0", "", says("a", "Power is out", ""))); words(rows) != onTheRoof+"|" {
		t.Error("after a harmless original the rows are", words(rows))
	}
}
