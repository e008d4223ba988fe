package importer

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/xuri/excelize/v2"

	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

func refuses(t *testing.T, file, flag string) {
	t.Helper()
	if got, log, err := preview(t, file, Options{}); err == nil || !strings.Contains(err.Error()+log, flag) {
		t.Errorf("%q gives %+v, %s%v", file, got, log, err)
	}
}

// sent returns the reports as a cloudlet gets them.
func sent(t *testing.T, file string, o reportfile.Options) ([]report.Report, string, error) {
	var log strings.Builder
	s := newStation(t, "p0")
	_, err := Import(t.Context(), strings.NewReader(file), Options{Options: o, To: []Cloudlet{s.Cloudlet}, Log: &log})
	return s.reports(t), log.String(), err
}

func TestAYesToADangerInAnyWordsIsACall(t *testing.T) {
	for _, column := range []string{
		"¿Vida en peligro?", "¿Hay vidas en riesgo?", "Is anyone in immediate danger?", "Life-threatening emergency", "Lives at risk (Y/N)", "Risk to life",
		"triage/life_in_danger", "inDanger", "People trapped?", "Needs rescue", "Vie en danger", "Personas atrapadas",
	} {
		readsAs(t, "Text,"+column+"\nWater in the house,Sí\nTree down,no", report.Report{Text: "Water in the house", Danger: true}, report.Report{Text: "Tree down"})
	}
	if got, _, err := preview(t, `{"text": "Water", "vida_en_peligro": true}`, Options{}); err != nil || !got[0].Danger {
		t.Errorf("JSON gives %+v, %v", got, err)
	}
	if got, _, err := preview(t, `{"text": "Water", "id": 1, "people": [{"in_danger": "no"}, {"in_danger": "yes"}]}`, Options{}); err != nil || !got[0].Danger {
		t.Errorf("a repeated group gives %+v, %v", got, err)
	}
	readsAs(t, "Text,Danger level\nTree down,low", report.Report{Text: "Tree down"})
	for _, column := range []string{"Out of danger?", "Fuera de peligro", "No immediate danger"} {
		refuses(t, "Text,"+column+"\nWater,yes", "--column danger=")
	}
	got, _, err := preview(t, "Text,Out of danger?,Trapped\nWater,yes,yes", Options{Options: reportfile.Options{Columns: []string{"danger="}}})
	if err != nil || got[0].Danger {
		t.Errorf("without a column for it there is %+v, %v", got, err)
	}
}

func TestAnAddressInPartsIsPutTogether(t *testing.T) {
	for file, want := range map[string]string{
		"Text,Street\nFire,12 Elm St":                              "12 Elm St",
		"Texto,Calle,Número exterior,Ciudad\nFire,Hidalgo,12,León": "12 Hidalgo, León",
		"Text,House number,Street name,Apt\nFire,12,Elm St,3B":     "12 Elm St, apt 3B",
		"Text,Address,Street,Unit\nFire,12 Elm St,Elm,Engine 44":   "12 Elm St",
		"Text,Landmark,Street\nFire,the mill,Elm St":               "Elm St, the mill",
		"Text,Road\nFire,yes":                                      "",
		"Text,caller/street,City\nFire,Elm St,Houma":               "",
	} {
		readsAs(t, file, report.Report{Text: "Fire", Place: want})
	}
}

func TestTheCallersPlaceIsNotTheScenes(t *testing.T) {
	refuses(t, "Name,Address,Incident Location,Text\nAna,5 Ash Lane,Pelican Bridge,Fire", "--column place=")
	refuses(t, "Address,Incident Location,Text\n5 Ash Lane,40 Oak Street,Fire", "--column place=")
	refuses(t, "Caller,,Incident,\nName,Address,Address,Description\nAna,5 Ash Lane,Pelican Bridge,Fire", "--column place=")
	refuses(t, "Phone,Address,Where did it happen?,Text\n5045550142,Ash Lane,Pelican Bridge,Fire", "--column place=")
	readsAs(t, "Name,Street,Apt,City,Incident Location,Text\nAna,Ash Lane,3,Houma,Pelican Bridge,Fire", report.Report{Text: "Fire", Place: "Pelican Bridge"})
	readsAs(t, "Caller Address,Apt,Incident Address,Text\n5 Ash Lane,3,40 Oak Street,Fire", report.Report{Text: "Fire", Place: "40 Oak Street"})
	readsAs(t, "Caller Latitude,Caller Longitude,Incident Address,Text\n29.5,-89.8,40 Oak Street,Fire", report.Report{Text: "Fire", Place: "40 Oak Street"})
	readsAs(t, "Caller Latitude,Caller Longitude,Text\n29.5,-89.8,Fire", report.Report{Text: "Fire", Location: &report.Location{Lat: 29.5, Lon: -89.8}})
}

func TestAClockInAnyFormKeepsItsDate(t *testing.T) {
	readsAs(t, "Date,Time,Text\n1/13/2027,9:30:00-06:00,Fire", report.Report{Time: "2027-01-13T09:30:00-06:00", Text: "Fire"})
	evening := report.Report{Text: "Gas", Time: "2027-01-13T23:00:00Z"} // which shows a count of 24 hours
	for clock, want := range map[string]string{
		"0930": "09:30", "930": "09:30", "1500 hrs": "15:00", "9.30": "09:30", "21h15": "21:15", "9am": "09:00", "9.30 p.m.": "21:30", "12am": "00:00",
		"4.1666666666666664E-2": "01:00", "morning": "00:00", "9:30-10:00": "00:00", "maybe 9": "00:00", "00.30": "00:30", "09.30": "09:30", "9:30p": "21:30", "9:30 UTC": "09:30",
		"9.3": "09:30", "9.3000000000000007": "09:30", "30": "00:30", "9h": "09:00", "0.0625": "01:30",
	} {
		readsAs(t, "Date,Time,Text\n1/13/2027,"+clock+",Fire\n1/13/2027,23:00,Gas", report.Report{Text: "Fire", Time: "2027-01-13T" + want + ":00Z"}, evening)
	}
	for _, file := range []string{"Time,Text\n1/13/2027 0930", "Time,Text\n1/13/2027 9.30", "Date,Text\n1/13/2027 9h30", "Date,Time,Text\n1/13/2027 0:00,9:30", "Date,Time,Text\n2027-01-13T00:00:00Z,9:30"} {
		row := file[strings.IndexByte(file, '\n'):]
		later := strings.NewReplacer("0930", "2300", "9.30", "23.00", "9h30", "23h00", "9:30", "23:00").Replace(row)
		readsAs(t, file+",Fire"+later+",Gas", report.Report{Text: "Fire", Time: "2027-01-13T09:30:00Z"}, evening)
	}
	readsAs(t, "Date,Time,AM/PM,Text\n1/13/2027,1:15,PM,Fire", report.Report{Text: "Fire", Time: "2027-01-13T13:15:00Z"})
}

// A sender's rows are typed in any order, with their clocks in one form. The last that is sent must be the newest, unless the file
// is refused. A log on a 12-hour clock is kept in order, or nothing could show what was meant.
func TestNoFormOfClockHasAnOlderAllClearEndAPlea(t *testing.T) {
	forms := map[string]func(time.Time) string{
		"0930":   func(at time.Time) string { return at.Format("1504") },
		"9h30":   func(at time.Time) string { return at.Format("15h04") },
		"9.30pm": func(at time.Time) string { return at.Format("3.04pm") },
		"AM/PM":  func(at time.Time) string { return at.Format("3:04,PM") },
		"Access": func(at time.Time) string { return "12/30/1899 " + at.Format("15:04:05") },
		"Excel": func(at time.Time) string {
			return strconv.FormatFloat(float64(60*at.Hour()+at.Minute())/(24*60), 'E', 16, 64)
		},
		"words":  func(at time.Time) string { return "about " + at.Format("3") },
		"twelve": func(at time.Time) string { return at.Format("3:04") },
	}
	random := rand.New(rand.NewPCG(27, 3))
	accepted := map[string]int{}
	for _, form := range slices.Sorted(maps.Keys(forms)) {
		for range 20 {
			var rows []string
			at, newest := time.Date(2027, 1, 13, 0, 0, 0, 0, time.UTC), ""
			for range 2 + random.IntN(3) {
				at = at.Add(time.Duration(1+random.IntN(600)) * time.Minute)
				newest = []string{"We are trapped", "We are safe now"}[random.IntN(2)]
				clock := forms[form](at)
				if form != "AM/PM" {
					clock += ","
				}
				rows = append(rows, fmt.Sprintf("%s,%s,5045550142,%s", at.Format("1/2/2006"), clock, newest))
			}
			if form != "twelve" && form != "words" {
				random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
			}
			file := "No.,Date,Time,Half,Phone,Text"
			for i, row := range rows {
				file += fmt.Sprintf("\n%d,%s", i+1, row)
			}
			got, log, err := sent(t, file, reportfile.Options{})
			if err != nil && strings.Contains(err.Error(), "--order") {
				continue
			}
			if accepted[form]++; err != nil || got[len(got)-1].Text != newest && newest == "We are trapped" {
				t.Fatalf("%s\ngoes as %+v: %s%v", file, got, log, err)
			}
		}
		if least := map[bool]int{true: 5, false: 16}[form == "twelve" || form == "words"]; accepted[form] < least {
			t.Errorf("only %d files of 20 with clocks such as %s are taken", accepted[form], form)
		}
	}
}

func TestAClockInDoubtOrdersNoRows(t *testing.T) {
	file := func(clocks ...any) string {
		return fmt.Sprintf("ID,Date,Time,Phone,Text\n1,1/13/2027,%s,5045550142,We are trapped\n2,1/13/2027,%s,5045550142,We are safe now\n3,1/13/2027,%s,5045550142,We are trapped on the roof", clocks...)
	}
	for _, doubted := range []string{file("9:10", "11:30", "1:15"), file("9:10", "11:30", "10:15"), file("910", "1130", "715"), file("noon", "morning", "evening")} {
		refuses(t, doubted, "--order")
		got, log, err := sent(t, doubted, reportfile.Options{Order: reportfile.OldestFirst})
		if err != nil || got[2].ID != "3" {
			t.Errorf("the rows go as %+v: %s%v", got, log, err)
		}
	}
	if got, log, err := sent(t, file("09:10", "11:30", "01:15"), reportfile.Options{}); err != nil || got[0].ID != "3" {
		t.Errorf("on a clock of 24 hours the rows go as %+v: %s%v", got, log, err)
	}
}

func TestARowWithNoSenderIsToldApartByAnyLastingCell(t *testing.T) {
	id := func(column, cell string) string {
		got, _, err := preview(t, "Address,Type,Danger,"+column+"\n400 Gulf Road,Rescue,yes,"+cell, Options{})
		if err != nil {
			t.Fatal(err)
		}
		return got[0].ID
	}
	for column, cells := range map[string][2]string{"Head of household": {"Diaz", "Lee"}, "Trailer": {"12", "14"}, "Reported by": {"Ana", "Bo"}} {
		if id(column, cells[0]) == id(column, cells[1]) {
			t.Errorf("rows that differ in %s have one id", column)
		}
	}
	for column, cells := range map[string][2]string{"Status": {"open", "done"}, "Visited": {"2027-01-13", "1/13/27"}, "Trailer": {"012", "12"}, "Depth": {"1.50", "1.5"}} {
		if id(column, cells[0]) != id(column, cells[1]) {
			t.Errorf("a change of %s makes a new report", column)
		}
	}
}

func TestWhatIsAttachedToACellOrBesideAListIsNamed(t *testing.T) {
	book, err := excelize.OpenReader(strings.NewReader(workbook(nil, sheet{"Log", [][]any{{"Text", "Address"}, {"Fire", "map"}}})))
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(book.AddComment("Log", excelize.Comment{Cell: "A2", Text: "two inside"}), book.SetCellHyperLink("Log", "B2", "geo:29.5,-89.8", "External"))
	data, errWrite := book.WriteToBuffer()
	if err = errors.Join(err, errWrite); err != nil {
		t.Fatal(err)
	}
	for file, names := range map[string][]string{
		data.String(): {"A2", "two inside", "B2"},
		`{"location": {"latitude": 29.5, "longitude": -89.8}, "reports": [{"text": "Fire"}, {"text": "Gas"}]}`: {"location.latitude"},
	} {
		_, log, err := preview(t, file, Options{})
		if err != nil || slices.ContainsFunc(names, func(name string) bool { return !strings.Contains(log, name) }) {
			t.Errorf("%q are not all named in %s%v", names, log, err)
		}
	}
	refuses(t, `{"producer": "p0", "seq": 1, "text": "Fire", "location": {"latitude": 29.5, "longitude": -89.8}}`, "--column lat=")
	refuses(t, `{"producer": "p0", "seq": 1, "text": "Fire", "life_in_danger": true}`, "--column danger=")
}

func TestRowsThatDifferOnlyInAPersonOrAClockHaveTheirOwnIDs(t *testing.T) {
	ids := map[string]bool{}
	for _, row := range []string{"Ana Diaz,3B,morning", "Bo Lee,3B,morning", "Bo Lee,7C,morning", "Bo Lee,7C,evening"} {
		got, _, err := preview(t, "Name,Apt,Time,Date,Address,Type\n"+row+",1/13/2027,400 Gulf Road,Rescue", Options{})
		if err != nil || ids[got[0].ID] {
			t.Fatalf("%s gives %+v, %v", row, got, err)
		}
		ids[got[0].ID] = true
	}
}

func TestAHotlinesOwnMessagesAreNotItsCallers(t *testing.T) {
	for _, column := range []string{"Type", "Direction"} {
		got, log, err := preview(t, column+",Phone,Message\nReceived,5045550142,We are trapped\nSent,5045550142,You have been rescued", Options{})
		if err == nil || len(got) != 1 || !strings.Contains(log, "words to the citizen") {
			t.Errorf("it gives %+v: %s%v", got, log, err)
		}
	}
}
