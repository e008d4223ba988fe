package importer

import (
	"fmt"
	"strings"
	"testing"

	"crest/internal/model/reportfile"
)

// addsNothing returns an error if an import saves a row.
func addsNothing(t *testing.T, file string, o Options, to ...*station) error {
	o.Log = &strings.Builder{}
	for _, s := range to {
		o.To = append(o.To, s.Cloudlet)
	}
	counts, err := Import(t.Context(), strings.NewReader(file), o)
	if must(t, err); counts.Saved > 0 {
		return fmt.Errorf("rows are saved again: %+v", counts)
	}
	return nil
}

const slashedDate = "ID,Time,Text\n1,05/01/2027 10:00,Fire\n"

func TestAnotherOrderOfDatesSavesNoRowTwice(t *testing.T) {
	s := newStation(t, "p0")
	expect(t, slashedDate, withFlags(reportfile.Options{Dates: reportfile.DayFirst}), Counts{Saved: 1}, s)
	must(t, addsNothing(t, slashedDate, withFlags(reportfile.Options{Dates: reportfile.MonthFirst}), s))
	must(t, addsNothing(t, slashedDate, withFlags(reportfile.Options{Dates: reportfile.MonthFirst, Zone: "America/Chicago"}), s))
}

func TestAnotherZoneSavesNoRowTwice(t *testing.T) {
	s := newStation(t, "p0")
	expect(t, slashedDate, withFlags(reportfile.Options{Dates: reportfile.DayFirst, Zone: "America/Chicago"}), Counts{Saved: 1}, s)
	must(t, addsNothing(t, slashedDate, withFlags(reportfile.Options{Dates: reportfile.DayFirst, Zone: "America/New_York"}), s))
}

func TestANewFileJoinsTheSendersThatAnEarlierReleaseSent(t *testing.T) {
	all := northAndSouth(t)
	saveLogFormerly(t, all...)
	expect(t, logHeader+logRows(21, "Gas"), Options{}, Counts{Saved: 20}, all...)
	must(t, splitSenders(t, all...))
}

func TestARetiredCloudletThatIsEnrolledAgainGetsNoRowTwice(t *testing.T) {
	all, file := northAndSouth(t), logHeader+logRows(1, "Fire")
	all[0].Retired = true
	expect(t, file, Options{}, Counts{Saved: 20}, all...)
	all[0].Retired = false
	must(t, addsNothing(t, file, Options{}, all...))
}
