package importer

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

// losesPlea is nil if the file is refused, or its first row reaches a commander.
func losesPlea(t *testing.T, file string) error {
	if got, _, err := previewWhole(t, file, Options{}); err == nil && !sense(&got[0]).Travels() {
		return fmt.Errorf("%q makes no call", file)
	}
	return nil
}

func TestAShortPleaUnderAnUnknownNameMakesACall(t *testing.T) {
	const row = "Address,Message,Update\n9 Fir St,Power is out,"
	for _, plea := range []string{"Mom cannot breathe", "Au secours", "我们被困在屋顶上", "Помогите", "النجدة", "救命"} {
		must(t, losesPlea(t, row+plea))
	}
}

func TestACountOfVictimsUnderAnUnknownNameMakesACall(t *testing.T) {
	const rest = ",Message\n77 Pecan Dr,2,Fence is down\n25 Bayou Rd,0,Power is out"
	for _, name := range []string{"Nombre de blessés", "Persons in water", "# inj", "No. trpd", "num_cas", "Fatal."} {
		must(t, losesPlea(t, "Address,"+name+rest))
	}
}

func TestAShortPleaInASheetThatGivesNoRowsStopsTheImport(t *testing.T) {
	file := workbook(nil, sheet{"Log", [][]any{{"Address", "Message"}, {"77 Pecan Dr", "We are trapped"}}},
		sheet{"EMS", [][]any{{"Loc", "Chief complaint"}, {"25 Bayou Rd", "Man having a heart attack"}}})
	var wrong error
	if got, _, err := preview(t, file, Options{}); err == nil && len(got) < 2 {
		wrong = fmt.Errorf("got only %q", inBrief(got))
	}
	must(t, wrong)
}

func TestATownUnderCityAndStateTellsHouseholdsApart(t *testing.T) {
	s, wrong := newStation(t, "p0"), error(nil)
	for _, town := range []string{"Dunlow, LA", "Ostend, LA"} {
		file := csvOf([][]string{{"Address", "City, State", "Message"}, {"12 Elm St", town, "Family trapped"}})
		counts, err := Import(t.Context(), strings.NewReader(file), Options{To: []Cloudlet{s.Cloudlet}, Log: io.Discard})
		if must(t, err); counts.Saved != 1 {
			wrong = fmt.Errorf("%s gives %+v", town, counts)
		}
	}
	must(t, wrong)
}

func TestAPositionFromANetworkAddressDoesNotBeatATypedAddress(t *testing.T) {
	got, _, err := preview(t, "IPAddress,ResponseId,LocationLatitude,LocationLongitude,What is your address?,What is happening?\n"+
		"192.0.2.4,R_1aB2cD3eF4gH5iJ,29.9546,-90.0751,25 Bayou Rd,We are trapped on the roof", Options{})
	var wrong error
	if err == nil && got[0].Location != nil {
		wrong = fmt.Errorf("the report is at %+v", got[0].Location)
	}
	must(t, wrong)
}

func TestEachHouseholdOfASurveyOrABatchHasItsOwnCall(t *testing.T) {
	const change = `{"field": "messages", "value": {"messages": [{"from": "1504555027%d", "id": "m%[1]d", "text": {"body": "We are trapped at %[1]d4 Oak St"}}]}}`
	for _, file := range []string{
		"StartDate,EndDate,IPAddress,ResponseId,Q1,Q2\nStart Date,End Date,IP Address,Response ID,What help do you need?,Your address\n" +
			"2027-01-08 19:01:00,2027-01-08 19:03:00,192.0.2.4,R_1,We are trapped,14 Oak St\n2027-01-08 19:11:00,2027-01-08 19:13:00,192.0.2.9,R_2,Dad is not breathing,24 Oak St",
		"Respondent ID,Collector ID,Start Date,End Date,IP Address,Contact information,,,What do you need?,,Tell us more\n,,,,,Name,Address,City/Town,Food,Rescue,Open-Ended Response\n" +
			"11801,4401,2027-01-08 20:01,2027-01-08 20:04,192.0.2.1,Jo Kerr,14 Oak St,Ostend,,Rescue,We are trapped\n" +
			"11802,4401,2027-01-08 20:11,2027-01-08 20:14,192.0.2.2,Li Moss,24 Oak St,Pellam,Food,,Dad is not breathing",
		`{"entry": [{"id": "1022", "changes": [` + fmt.Sprintf(change, 1) + ", " + fmt.Sprintf(change, 2) + `]}]}`,
	} {
		got, log, err := previewWhole(t, file, Options{})
		if err != nil || len(got) != 2 {
			t.Errorf("%q gives %q: %s%v", file, inBrief(got), log, err)
			continue
		}
		for i, r := range got {
			if !isCall(&r) || !strings.Contains(r.Typed(), fmt.Sprint(i+1, "4 Oak St")) {
				t.Errorf("%q gives %q", file, inBrief(got))
			}
		}
	}
}
