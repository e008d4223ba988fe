package importer

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/reportfile"
)

func TestANoAtTheEndOfANameDoesNotMakeItTheID(t *testing.T) {
	for _, column := range []string{"Life in danger? Yes/No", "Anyone hurt? Yes/No", "¿Hay atrapados? Sí/No", "Tel. No", "Apt. No", "House/No"} {
		refuses(t, "Address,Text,"+column+"\n12 Elm St,Water in the house,1", "--column id=")
	}
	for _, column := range []string{"S.No", "Ref. No", "meta/no"} {
		if got, log, err := preview(t, "Text,"+column+"\nFire,7", Options{}); err != nil || got[0].ID != "7" {
			t.Errorf("%s gives %+v: %s%v", column, got, log, err)
		}
	}
}

// makesCall reports whether a row is a call with this answer under this column.
func makesCall(t *testing.T, column, answer string) bool {
	t.Helper()
	got, log, err := preview(t, fmt.Sprintf("Text,%q\nWater in the yard,%q", column, answer), Options{Options: reportfile.Options{Columns: []string{"id="}}})
	if err != nil || len(got) != 1 {
		t.Fatalf("%q under %q gives %+v: %s%v", answer, column, got, log, err)
	}
	return got[0].Danger
}

func TestAnAnswerIsReadAsItsQuestionMeansIt(t *testing.T) {
	for column, c := range map[string]struct{ calls, others []string }{
		"Life in danger? Yes/No":                   {[]string{"Yes"}, []string{"No"}},
		"¿Hay atrapados? Sí/No":                    {[]string{"Sí"}, []string{"No"}},
		"Anyone trapped/cut off?":                  {[]string{"Yes"}, []string{"No"}},
		"Is anyone injured/in need of care?":       {[]string{"Yes"}, []string{"No"}},
		"Is anyone trapped?/No one at all":         {nil, []string{"1"}},
		"Danger survey/Do you have running water?": {nil, []string{"Yes"}},
		"Emergency Y/N":                            {[]string{"Y"}, []string{"N"}},
		"No. Injured":                              {[]string{"3"}, []string{"0"}},
		"Stranded vehicles":                        {nil, []string{"3"}},
		"Is anyone stuck in a car?":                {[]string{"Yes"}, []string{"No"}},
		"Free of injuries":                         {nil, []string{"Yes"}},
		"Are you and your family safe right now?":  {[]string{"No"}, []string{"Yes"}},
		"Are you safe? Y/N": {
			[]string{"N", "Trapped on the roof", "We are not safe", "Unsafe", "Yes but my mother is trapped upstairs", "Not sure",
				"No, injured", "No - hurt", "No, bleeding badly", "Not hurt, cannot get out", "Waiting to be rescued"},
			[]string{"Y", "Not injured", "No problems", "At the shelter", "Yes, nobody hurt", "Yes, we were rescued", "We were rescued", "Yes, no help needed", "Yes, we are all inside"},
		},
		"Anyone hurt?": {
			[]string{"-1", "No pulse", "Not breathing", "No one is moving", "Everyone is hurt", "None, but one is trapped", "Broken leg", "Not sure, one is unconscious", "No, one is hurt"},
			[]string{"No one was hurt", "Nobody is hurt", "No hay heridos", "Ningún herido", "Everyone is fine", "None, just property damage", "0 injured", "Nope", "Uninjured"},
		},
	} {
		for i, answer := range append(c.calls, c.others...) {
			if want := i < len(c.calls); makesCall(t, column, answer) != want {
				t.Errorf("%q under %q: a call is wanted: %v", answer, column, want)
			}
		}
	}
}

func TestAHarmBeforeASlashMakesACall(t *testing.T) {
	var wrong error
	if !makesCall(t, "Life in danger/needs boat", "Yes") || !makesCall(t, "Injuries/Deaths", "2") {
		wrong = fmt.Errorf("the words before a slash are taken for a survey's group")
	}
	knownbug.Always(t, "harm-before-a-slash", wrong)
}

func TestACountOfTheInjuredThatASpreadsheetSavedAddsNothing(t *testing.T) {
	s := newStation(t, "p0")
	expect(t, "Text,Injured\nCrash,2.0\nFire,03", Options{}, Counts{Saved: 2}, s)
	expect(t, "Text,Injured\nCrash,2\nFire,3", Options{}, Counts{Repeated: 2}, s)
}

func TestAHotlinesReplyIsKnownUnderOtherNamesAndBesideAPlace(t *testing.T) {
	for column, codes := range map[string][3]string{"Type": {"1", "2", "1"}, "Call Direction": {"Inbound", "Outbound"}, "Sent/Received": {"Received", "Sent"}} {
		file := fmt.Sprintf("Phone,%s,Message,Location\n+15045550101,%s,We are trapped,11 Oak St\n+15045550101,%s,Glad you are safe,11 Oak St", column, codes[0], codes[1])
		if got, log, err := sent(t, file, reportfile.Options{Incoming: codes[2]}); err == nil || len(got) != 1 || got[0].Text != "We are trapped" {
			t.Errorf("%q is sent as %+v: %s%v", file, got, log, err)
		}
	}
}

func TestAnAllClearThatIsLaterInEitherHalfOfTheDayCounts(t *testing.T) {
	for clocks, ends := range map[[2]string]bool{{"08:15", "11:45"}: true, {"9:30", "23:10"}: true, {"9:30", "11:45"}: false, {"08:15", "12:10"}: false, {"12:10", "13:00"}: true} {
		s := newStation(t, "p0")
		expect(t, smsHeader+"504-555-0100,1/13/2027 "+clocks[0]+","+plea, Options{}, Counts{Saved: 1}, s)
		expect(t, smsHeader+"504-555-0100,1/13/2027 "+clocks[1]+","+safe, Options{}, Counts{Saved: 1}, s)
		if stands := lastWord(t, s) == nil; stands == ends {
			t.Errorf("after %v, the plea stands: %v", clocks, stands)
		}
	}
}

func TestARowWhoseClockAnEarlierReleaseMisreadIsKnownInASpreadsheetsCopy(t *testing.T) {
	s := newStation(t, "p0")
	saveFormerly(t, `{"id":"row-c1b8d7321a6d05fc1137b4f4","time":"0930-01-01T00:00:00Z","text":"House flooded","place":"11 Elm Street"}`, s)
	const file = "Date,Time,Address,Description\n1/13/2026,%s,11 Elm Street,House flooded"
	expect(t, fmt.Sprintf(file, "0930"), Options{}, Counts{Repeated: 1}, s)
	_, err := Import(t.Context(), strings.NewReader(fmt.Sprintf(file, "930")), Options{To: []Cloudlet{s.Cloudlet}, Log: io.Discard})
	must(t, err)
	var wrong error
	if saved := s.reports(t); len(saved) != 1 {
		wrong = fmt.Errorf("the cloudlet holds %+v", saved)
	}
	knownbug.Always(t, "old-rows-doubled", wrong)
}
