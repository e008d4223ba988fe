package importer

import (
	"testing"

	"crest/internal/model/report"
)

func TestOnlyAColumnForItGivesTheHalfOfTheDay(t *testing.T) {
	readsAs(t, "Time,Shift,Text\n2027-01-14 01:30,PM,Fire", report.Report{Text: "Fire", Time: "2027-01-14T01:30:00Z"})
	readsAs(t, "Date,Time,Taken by,Text\n1/14/2027,08:15,PM,Fire", report.Report{Text: "Fire", Time: "2027-01-14T08:15:00Z"})
}

func TestADangerInAGroupsNameOrARemarksIsNoQuestionOfOne(t *testing.T) {
	for _, column := range []string{
		"danger_assessment/photo_taken", "life_safety-smoke_alarm", "Danger assessment/Photo taken", "hazards/dangerous_tree", "Dangerous dog on property?", "Danger notes",
	} {
		readsAs(t, "Text,"+column+"\nTree on fence,yes", report.Report{Text: "Tree on fence"})
	}
	for _, column := range []string{"needs/rescue", "People trapped/injured", "life-threatening", "triage_group-in_danger", "Trapped (yes/no answer)"} {
		readsAs(t, "Text,"+column+"\nTree on fence,yes", report.Report{Text: "Tree on fence", Danger: true})
	}
}

func TestThePartsOfAnAddressAddOnlyWhatItLacks(t *testing.T) {
	for file, want := range map[string]string{
		"Text,street_address,street_number,street_direction,street_name,street_type\nFire,7900 S Western AVE,7900,S,Western,AVE": "7900 S Western AVE",
		"Text,street_number,street_direction,street_name,street_type\nFire,7900,S,Western,AVE":                                   "7900 S Western AVE",
		"Texto,Calle,Número exterior\nFire,5 de Mayo,12":                                                                         "12 5 de Mayo",
		"Text,House number,Street\nFire,12,12 Elm St":                                                                            "12 Elm St",
		"Text,Address,Unit\nFire,12 Elm St,E12":                                                                                  "12 Elm St",
		"Text,Address,Unit\nFire,12 Elm St,kg":                                                                                   "12 Elm St",
		"Text,Address,Unit\nFire,12 Elm St,3B":                                                                                   "12 Elm St, apt 3B",
		"Text,Address,Apt\nFire,12 Elm St,no":                                                                                    "12 Elm St",
		"Text,Address,Room\nFire,12 Elm St,Attic":                                                                                "12 Elm St, Attic",
	} {
		readsAs(t, file, report.Report{Text: "Fire", Place: want})
	}
}

func TestADescriptionThatBeginsWithANumberIsNoSecondHouse(t *testing.T) {
	for _, file := range []string{
		"Text,Address,Landmark\nFire,12 Elm St,2 blocks north of the church", "Text,Address,Location Description\nFire,12 Elm St,2 story blue house", "Text,Location Name,Address\nFire,7 Eleven,12 Elm St",
	} {
		if got, log, err := preview(t, file, Options{}); err != nil || len(got) != 1 {
			t.Errorf("%q gives %+v, %s%v", file, got, log, err)
		}
	}
}
