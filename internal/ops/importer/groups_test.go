package importer

import (
	"strings"
	"testing"

	"crest/internal/model/reportfile"
)

func sheetOf(name, file string) sheet {
	s := sheet{name: name}
	for line := range strings.Lines(file) {
		var row []any
		for cell := range strings.SplitSeq(strings.TrimSpace(line), ",") {
			row = append(row, cell)
		}
		s.rows = append(s.rows, row)
	}
	return s
}

func TestAGroupThatChangesWhatANameMeansIsRefused(t *testing.T) {
	for _, c := range [][3]string{
		{"Call taker,", "Name,Phone", "Jo,5045550281"}, {"Life in danger?,", "Yes,No", "x,"}, {"People trapped,", "Adults,Children", ",2"},
		{"Caller's location,", "Lat,Lon", "29.9,-90.1"}, {"Injured,Injured", "Minor,Severe", "0,1"},
	} {
		const names, row = "Time,Message,Address,", "\n,Water in the house,2 Oak St,"
		refuses(t, ",,,"+c[0]+"\n"+names+c[1]+row+c[2], "two rows")
		namesAbove := names + c[0] + "\n,,," + c[1] + row + c[2]
		refuses(t, namesAbove, "two rows")
		refuses(t, workbook(nil, sheetOf("Log", namesAbove)), "two rows")
		refuses(t, workbook([][2]string{{"A1", "A2"}, {"B1", "B2"}, {"C1", "C2"}}, sheetOf("Log", namesAbove)), "two rows")
	}
}

func TestOtherRowsAroundAHeaderNeedNoFlag(t *testing.T) {
	const header, row = "Name,Phone,Address,Message,Age", "\nAna,5045550101,2 Oak St,Tree down,70"
	for _, top := range []string{
		"People trapped\n", "Call taker log,,,,\n", "Operator:,Jo Staff,,,\n", "Caller,,,Incident,\n", "Caller information,,Incident details,,\n", "Call taker,Jo\n", "Dispatcher,,,,\n\n",
	} {
		for _, file := range []string{top + header + row, workbook(nil, sheetOf("Log", top+header+row))} {
			if got, log, err := preview(t, file, Options{}); err != nil || len(got) != 1 || got[0].Reporter != "5045550101" {
				t.Errorf("below %q, it gives %+v: %s%v", top, got, log, err)
			}
		}
	}
	for _, file := range []string{"Message,\nFire,urgent", "Address,Message,\n,Fire,phone", ",Message\nText,Fire"} {
		if got, log, err := preview(t, file, Options{}); err != nil || len(got) != 1 {
			t.Errorf("%q gives %+v: %s%v", file, got, log, err)
		}
	}
}

func TestASheetThatGoesOnWithoutAHeaderIsRefused(t *testing.T) {
	for first, more := range map[string]string{
		"Phone,Address,Message\n5045550101,2 Oak St,a gas leak in the hall": "5045550123,4 Bay St,we are trapped",
		"Address,Message\n2 Oak St,a gas leak in the hall":                  "4 Bay St,we are trapped\n5 Bay St,help",
		"Time,Address,Message\n09:30,2 Oak St,gas leak":                     "Tuesday\n\n10:15,4 Bay St,fire",
	} {
		file := workbook(nil, sheetOf("Day 1", first), sheetOf("Day 2", more))
		refuses(t, file, "no header")
		if got, log, err := preview(t, file, Options{Options: reportfile.Options{Sheet: "Day 1"}}); err != nil || len(got) != 1 {
			t.Errorf("with the flag, %q gives %+v: %s%v", first, got, log, err)
		}
		for _, other := range []string{"Fill in one row for each call.\nSend it at noon.", "Code,Meaning\nA,Seen by a crew", "Total,12\nOpen,3"} {
			if got, log, err := preview(t, workbook(nil, sheetOf("Day 1", first), sheetOf("Notes", other)), Options{}); err != nil || len(got) != 1 {
				t.Errorf("beside %q, it gives %+v: %s%v", other, got, log, err)
			}
		}
	}
}

func TestACallersPinYieldsToTheScenesStreet(t *testing.T) {
	for _, column := range []string{"Incident Street", "Street", "Incident Address"} {
		got, log, err := preview(t, "Message,Caller Latitude,Caller Longitude,"+column+"\nMother trapped,29.9,-90.1,90 Elm St\nWe are trapped,29.9,-90.1,", Options{})
		if err != nil || got[0].Location != nil || got[0].Place != "90 Elm St" || got[1].Location == nil {
			t.Errorf("%s gives %+v: %s%v", column, got, log, err)
		}
	}
	if got, log, err := preview(t, "Message,Latitude,Longitude,Street\nFire,29.9,-90.1,90 Elm St", Options{}); err != nil || got[0].Location == nil {
		t.Errorf("the scene's own pin gives %+v: %s%v", got, log, err)
	}
}

func TestATitleInAnyCellsIsNoGroup(t *testing.T) {
	for _, title := range []string{
		"Shelter 4 call log,,,Jan 7 2027", "Sheriff's Office,,,1/7/27", "Marisol Emergency Management Agency,,,Page 1", "Operator: Jo,,Shift: night", ",Sheriff's Office", ",SOS hotline", "Shelter North,,,,Night shift",
	} {
		file := title + "\nTime,Phone,Message,Address,Name\n,5045550101,Tree down,2 Oak St,Ana"
		for _, form := range []string{file, workbook(nil, sheetOf("Log", file))} {
			if got, log, err := preview(t, form, Options{}); err != nil || len(got) != 1 || got[0].Reporter != "5045550101" {
				t.Errorf("below %q, it gives %+v: %s%v", title, got, log, err)
			}
		}
	}
	refuses(t, ",Call taker,,,\nTime,Name,Phone,Message,Address\n,Jo,5045550281,Tree down,2 Oak St", "two rows")
}

func TestASheetWithAHeaderOfItsOwnIsOnlyNamed(t *testing.T) {
	for _, other := range []string{
		"Row Labels,Count of Message\nFlood,3", "Item,Quantity on hand\nWater,40", "Volunteer,Shift start,Shift end\nJo,09:00,17:00", "Status values,Priority values\nOpen,High", "Prepared by,Tidewater Relief",
		"Shelter,Main contact,Town\nNorth,Jo,Houma\nSouth,Al,Dulac",
	} {
		file := workbook(nil, sheetOf("Log", "Name,Message,Address\nAna,we are trapped in the attic,2 Oak St"), sheetOf("Other", other))
		if got, log, err := preview(t, file, Options{}); err != nil || len(got) != 1 {
			t.Errorf("beside %q, it gives %+v: %s%v", other, got, log, err)
		}
	}
}
