package feature

import (
	"strings"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestTheTickForHereOverridesNoTypedAddress(t *testing.T) {
	reader, site := ExtractorOf(rules.Default().Vocabulary()), geo.FromDegrees(29.9, -90.1)
	check := func(r report.Report, isHere, isAddress bool) {
		r.Here = true
		read, placing := reader.Extract(&r, &site), reader.Placing(&r, Where{Site: &site})
		if got := read.Source == Pin && read.Place == site; got != isHere || placing.Elsewhere == isHere || placing.Address != isAddress {
			t.Errorf("%q in %q is at the station (%t), with %+v", r.Text, r.Place, got, placing)
		}
	}
	for _, address := range []string{
		"12 Elm Street", "Ri Lamarre nimewo 7", "Delmas 33 #12", "12/3 Nguyễn Trãi", "300/9 Điện Biên Phủ", "số 12 Hùng Vương", "Insurgentes 12", "Hauptstraße 12", "Kruisweg 7b",
	} {
		check(report.Report{Text: "We are trapped", Place: address}, false, true)
		check(report.Report{Text: "I am right here. My father is trapped at " + address}, false, true)
	}
	for _, box := range []string{"Elm Street", "Ri Lamarre", "the blue house behind Thibault bakery"} {
		check(report.Report{Text: "We are trapped", Place: box}, false, false)
	}
	for _, box := range []string{"", "here", "gym", "room 4", "second floor", "the cafeteria", "cot 12", "back door", "parking lot", "the school", "school gym", "Main Lobby", "in this shelter", "baño", "3rd floor bathroom"} {
		check(report.Report{Text: "A man is not breathing", Place: box}, true, false)
	}
	for _, room := range rooms {
		check(report.Report{Text: "A child is unconscious", Place: strings.ToUpper(room[:1]) + room[1:]}, true, false)
	}
	for _, box := range []string{"Cafeteria", "Classroom 204", "Cot 14", "Enfermería"} {
		check(report.Report{Text: "A child is unconscious", Place: box}, true, false)
	}
	for _, box := range []string{"Pellam", "Chapel Street", "Thibault Cafeteria", "Courtyard Motel", "Sanctuary Apartments", "Atrium Hotel", "The Sanctuary trailer park",
		"Courtyard", "Cafeteria Lolita", "Foyer Apartments", "Stage Coach", "Sanctuary Cove", "Courtyard Inn",
		"Ibis Elementary School", "Thibault School", "thibault", "Ninth Ward", "ninth ward", "Chapel Hill", "First Church", "North School", "the high school", "Shelter 2"} {
		check(report.Report{Text: "A child is unconscious", Place: box}, false, false)
	}
	for _, text := range []string{"A child is unconscious at Thibault School", "My son is trapped at the Ibis Motel"} {
		check(report.Report{Text: text}, false, false)
	}
	for _, text := range []string{"A child is unconscious in the gym", "We are trapped at Magnolia Care Home", "Maria has had no insulin for 3 days", "We have 40 people and 2 Haitian babies with no water", "My mother Odile, 84, has collapsed", "Fire in room 12"} {
		check(report.Report{Text: text}, true, false)
	}
}

func TestWhateverIsTypedAReportFromHereKeepsItsStation(t *testing.T) {
	reader, site := ExtractorOf(rules.Default().Vocabulary()), geo.FromDegrees(29.9, -90.1)
	for _, text := range []string{"A child is unconscious", "Baby Mia 3 months is not breathing", "Man overdosed, gave 2 Narcan", "Rosa Delgado 82 collapsed", "Ana of 12 Elm Street has collapsed"} {
		for _, box := range []string{"", "Cafeteria", "Cot 14, Row B", "classroom 204", "Red Cross table", "basketball court", "Delmas 33 #12"} {
			if read := reader.Extract(&report.Report{Text: text, Place: box, Here: true}, &site); read.Source == Nowhere || read.Place != site {
				t.Errorf("%q in %q is at %v, by %v", text, box, read.Place, read.Source)
			}
		}
	}
	if read := reader.Extract(&report.Report{Text: "A man has overdosed right here, we gave 2 Narcan"}, &site); read.Source == Nowhere {
		t.Error("a dose takes the position from a report that says right here")
	}
}

func TestANoThatAnswersAQuestionNegatesNothing(t *testing.T) {
	reader := ExtractorOf(rules.Default().Vocabulary())
	for text, isCall := range map[string]bool{
		"No, I'm safe": false, "No I am safe": false, "no we are safe": false, "Nope. We are fine": false, "No, she is safe now": false,
		"No, we are trapped": true, "No I can't breathe": true, "no, he is not breathing": true, "No, we are not safe, the water is at our necks": true,
	} {
		if read := reader.Extract(&report.Report{Text: text}, nil); read.Danger != isCall {
			t.Errorf("%q is a call: %t", text, read.Danger)
		}
	}
}

func TestATownThatAStoryOnlyMentionsMovesNoCallFromHere(t *testing.T) {
	e := twoTownReader()
	station := garzaSite.Move(40_000, 0)
	for text, moves := range map[string]bool{
		"My mother is trapped in Garza":                                             true,
		"Please help, my mother is trapped in Garza":                                true,
		"My mom and dad are trapped in Garza":                                       true,
		"My mother is trapped in Garza, please help":                                true,
		"Ayuda, mi madre está atrapada en Garza":                                    true,
		"My son has no pulse the ambulance is stranded in Garza":                    false,
		"Baby not breathing our house is flooded in Garza":                          false,
		"Heart attack my wife is stuck in Garza":                                    false,
		"Mi hijo no respira la ambulancia está atrapada en Garza":                   false,
		"We are trapped in Garza":                                                   false,
		"Help me! My parents are trapped in Garza":                                  false,
		"My husband is stuck in Garza. Please help us":                              false,
		"Help my son his mother is stuck in Garza":                                  false,
		"Heart attack wife is stuck in Garza":                                       false,
		"Two people are trapped in Garza":                                           true,
		"My 80 year old mother is trapped in Garza":                                 true,
		"My little brother is trapped in Garza":                                     true,
		"My friend Maria is trapped in Garza":                                       true,
		"John Smith is trapped in Garza":                                            true,
		"Help my son, mom is trapped in Garza":                                      false,
		"Help my son and mom is trapped in Garza":                                   false,
		"My mother is trapped in Garza, help my son":                                false,
		"Please help, I fainted and my parents are trapped in Garza":                false,
		"My son is not breathing right here in the gym. We lost our house in Garza": false,
		"My dad collapsed after being trapped in Garza":                             false,
		"My son is not breathing we were flooded in Garza":                          false,
		"My son is not breathing our house is flooded in Garza":                     false,
		"My son was injured in Garza":                                               false,
		"A man has collapsed, his family is in Garza":                               false,
		"A man who lives in Garza is not breathing":                                 false,
		"Woman rescued in Garza is unconscious":                                     false,
		"My son hurt in Garza is not breathing":                                     false,
		"My son is not breathing we live in Garza":                                  false,
		"We were trapped in Garza, now my son is not breathing":                     false,
		"Mi hijo no respira, venimos de Garza":                                      false,
		"My son is bleeding and needs to get to the hospital in Garza":              false,
	} {
		if read := e.Extract(&report.Report{Text: text, Here: true}, &station); (read.Place != station) != moves {
			t.Errorf("%q is at %v", text, read.Place)
		}
	}
	stale := pinned(&report.Report{Text: "A child is unconscious", Place: "by the vending machines", Here: true}, station.Move(9000, 0), 20)
	if read := e.Extract(stale, &station); read.Place != station {
		t.Errorf("with a stale pin, it is at %v", read.Place)
	}
}

func TestAPinPlacesTheStreetOrBuildingThatBeatsTheTick(t *testing.T) {
	reader, site := ExtractorOf(rules.Default().Vocabulary()), geo.FromDegrees(29.9, -90.1)
	scene := site.Move(3000, 0)
	for _, box := range []string{"Heron Apartments", "Pecan Street", "the blue house on Maple Street", "behind Walmart"} {
		if read := reader.Extract(pinned(&report.Report{Text: "My mother is trapped", Place: box, Here: true}, scene, 15), &site); read.Place.Distance(scene) > 15 {
			t.Errorf("with %q, it is at %v", box, read.Place)
		}
	}
}
