package importer

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

func TestAYesUnderAnyQuestionOfHarmIsACall(t *testing.T) {
	for _, column := range []string{
		"Anyone hurt?", "Emergency?", "Is this an emergency? (Y/N)", "Injuries", "triage/anyone_injured", "¿Hay heridos?", "Y a-t-il des blessés ?", "Ambulance needed", "Urgent", "Not breathing",
	} {
		readsAs(t, "Text,"+column+"\nWater in the house,yes\nTree down,no", report.Report{Text: "Water in the house", Danger: true}, report.Report{Text: "Tree down"})
	}
	for _, column := range []string{"Are you safe?", "Everyone accounted for", "¿Están todos bien?", "Is the patient breathing?"} {
		readsAs(t, "Text,"+column+"\nWater in the house,no\nTree down,yes\nWire down,", report.Report{Text: "Water in the house", Danger: true}, report.Report{Text: "Tree down"}, report.Report{Text: "Wire down"})
	}
	for _, column := range []string{"Emergency contact", "No injuries", "Injured animal", "injury_report/photo_taken", "Emergency kit at home?", "Safe drinking water"} {
		readsAs(t, "Text,"+column+"\nTree down,yes\nWire down,no", report.Report{Text: "Tree down"}, report.Report{Text: "Wire down"})
	}
	for cell, text := range map[string]string{"3": "Crash. Injured: 3", "not breathing": "Crash. Injured: not breathing"} {
		readsAs(t, "Text,Injured\nCrash,"+cell, report.Report{Text: text, Danger: true})
	}
	readsAs(t, "Text,Are you safe?\nWater,Not really", report.Report{Text: "Water. Not really", Danger: true})
	for _, cell := range []string{"0", "unknown", "None reported", "no injuries", "don't know"} {
		readsAs(t, "Text,Injured\nCrash,"+cell, report.Report{Text: "Crash"})
	}
}

func TestAHarmlessAnswerKeepsItsRowsID(t *testing.T) {
	asked, _, err := preview(t, "Address,Type,Anyone hurt?\n12 Elm St,Tree,no", Options{})
	must(t, err)
	ignored, _, err := preview(t, "Address,Type,Has a dog?\n12 Elm St,Tree,no", Options{})
	if err != nil || asked[0].ID != ignored[0].ID {
		t.Errorf("%+v is not %+v: %v", asked, ignored, err)
	}
}

func TestABareClockThatMayBeAfternoonIsNotTakenForMorning(t *testing.T) {
	readsAs(t, "Date,Time,Text\n1/13/2027,1:15,Fire", report.Report{Text: "Fire", Time: "Jan 13 2027 1:15:00 Z (AM or PM)"})
	readsAs(t, "Date,Time,Text\n1/13/2027,1:15,Fire\n1/13/2027,13:15,Gas", report.Report{Text: "Fire", Time: "2027-01-13T01:15:00Z"}, report.Report{Text: "Gas", Time: "2027-01-13T13:15:00Z"})
}

func TestNoTwelveHourClockHasAnOlderFilesAllClearEndAPlea(t *testing.T) {
	random := rand.New(rand.NewPCG(27, 4))
	for range 12 {
		older := time.Date(2027, 1, 13, 0, random.IntN(12*60), 0, 0, time.UTC)
		newer := older.Add(time.Duration(1+random.IntN(12*60-1)) * time.Minute)
		row := func(at time.Time, text string) string {
			return smsHeader + "504-555-0100," + at.Format([]string{"1/2/2006 3:04", "1/2/2006 3:04 PM"}[random.IntN(2)]) + "," + text
		}
		s := newStation(t, "p0")
		expect(t, row(newer, plea), Options{}, Counts{Saved: 1}, s)
		expect(t, row(older, safe), Options{}, Counts{Saved: 1}, s)
		must(t, lastWord(t, s))
	}
}

func TestARowIsKnownWhetherOrNotItsFileShowsTwentyFourHours(t *testing.T) {
	for _, id := range []string{"", "7"} {
		short := "ID,Date,Time,Text\n" + id + ",1/13/2027,9:30,Fire\n"
		long := short + "8,1/13/2027,13:15,Gas\n"
		s := newStation(t, "p0")
		expect(t, short, Options{}, Counts{Saved: 1}, s)
		expect(t, long, Options{}, Counts{Saved: 1, Repeated: 1}, s)
		s = newStation(t, "p0")
		expect(t, long, Options{}, Counts{Saved: 2}, s)
		expect(t, short, Options{}, Counts{Repeated: 1}, s)
	}
}

func TestAHotlinesMessageWithACodeForItsDirectionIsNotItsCallers(t *testing.T) {
	for header, codes := range map[string][2]string{
		"Phone,Direction,Text": {"1", "2"}, "address,type,body": {"1", "2"}, "Phone,is_from_me,Text": {"0", "1"}, "From,Direction,Text": {"MO", "MT"}, "Phone,Outgoing,Text": {"false", "true"},
	} {
		file := fmt.Sprintf("%s\n+15045550101,%s,We are trapped\n+15045550101,%s,A boat is on its way", header, codes[0], codes[1])
		refuses(t, file, "--incoming")
		if got, log, err := sent(t, file, reportfile.Options{}); err == nil || len(got) != 0 {
			t.Errorf("%q is sent as %+v: %s%v", file, got, log, err)
		}
		if got, log, err := sent(t, file, reportfile.Options{Incoming: codes[0]}); err == nil || len(got) != 1 || got[0].Text != "We are trapped" {
			t.Errorf("with the flag, %q is sent as %+v: %s%v", file, got, log, err)
		}
		if got, log, err := sent(t, file, reportfile.Options{Incoming: reportfile.AnyIncoming}); err != nil || len(got) != 2 {
			t.Errorf("with no direction, %q is sent as %+v: %s%v", file, got, log, err)
		}
	}
	for _, file := range []string{"Phone,Address,Type,Text\n5045550101,12 Elm St,2,Fire", "Phone,Direction,Text\n5045550101,270,Smoke", "Type,Text\n2,Fire"} {
		if got, log, err := preview(t, file, Options{}); err != nil || len(got) != 1 {
			t.Errorf("%q gives %+v: %s%v", file, got, log, err)
		}
	}
}

func TestAClockThatASpreadsheetMadeANumberIsNotSavedAgain(t *testing.T) {
	for _, who := range []string{",", ",555-0101", "#,"} {
		typed, resaved := "ID,Phone,Date,Time,Text\n", "ID,Phone,Date,Time,Text\n"
		clocks := []string{"0010", "0010", "0001", "0024", "0025", "0000", "0930", "9.00", "11.00", "23.00", "11.30"}
		for i, clock := range clocks {
			number, _ := strconv.ParseFloat(clock, 64)
			start := strings.Replace(who, "#", strconv.Itoa(i+1), 1)
			typed += fmt.Sprintf("%s,1/13/2027,%s,Fire\n", start, clock)
			resaved += fmt.Sprintf("%s,1/13/2027,%v,Fire\n", start, number)
		}
		for _, files := range [][2]string{{typed, resaved}, {resaved, typed}} {
			all := []*station{newStation(t, "a"), newStation(t, "b"), newStation(t, "c")}
			expect(t, files[0], Options{}, Counts{Saved: len(clocks)}, all...)
			expect(t, files[1], Options{}, Counts{Repeated: len(clocks)}, all...)
		}
	}
}

func TestAnotherHouseholdsRowIsNotTakenForAnOldOne(t *testing.T) {
	s := newStation(t, "p0")
	saveFormerly(t, `{"id":"row-a1e1e82d3f7df36e07511026","time":"2027-01-13T00:00:00Z","text":"We are trapped"}`, s) // Ana's
	const header = "Date,Name,Street,City,Message\n"
	ana, luis := header+"1/13/2027,Ana,12 Elm St,Houma,We are trapped", header+"1/13/2027,Luis,40 Oak St,Dulac,We are trapped"
	if log := expect(t, luis, Options{}, Counts{Unsent: 1}, s); !strings.Contains(log, "--twins") {
		t.Errorf("the flag is not named in %s", log)
	}
	expect(t, ana, Options{Twins: TwinsSaved}, Counts{Repeated: 1}, s)
	expect(t, luis, Options{Twins: TwinsNew}, Counts{Saved: 1}, s)
	expect(t, luis, Options{Twins: TwinsNew}, Counts{Repeated: 1}, s)
	expect(t, luis, Options{}, Counts{Repeated: 1}, s)
}
