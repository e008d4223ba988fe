package importer

import (
	"fmt"
	"strings"
	"testing"

	"crest/internal/model/report"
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
	for _, column := range []string{
		"Life in danger/needs boat", "Injuries/Deaths", "Trapped / cut off", "Trapped/cut off?", "injured/killed", "Heridos/Muertos", "Life in danger/priority",
		"Injured/Sick (Y/N)", "injuries/how_many", "triage/trapped/adults", "Who is trapped?/Children",
	} {
		for answer, want := range map[string]bool{"Yes": true, "2": true, "Yes - my father": true, "2 injured": true, "No": false, "0": false, "None": false, "N/A": false, "": false} {
			if makesCall(t, column, answer) != want {
				t.Errorf("%q under %q: a call is wanted: %v", answer, column, want)
			}
		}
	}
}

func TestASurveysGroupThatNamesAHarmNeedsNoFlag(t *testing.T) {
	for _, columns := range []string{
		"injuries/photo_taken,Age", "Danger assessment/Road open,Age", "Injuries/Was a photo taken?,Age", "injuries/reported,injuries/treated", "injury_report/number_of,Age",
		"Injuries/Photo taken,Injuries/Police told,_uuid", "Injuries/Not asked,Age", "Anyone hurt?/Everyone is fine,Age", "Injuries/Animals,Age", "injuries.reported,Age", "emergency/has_kit,Age",
	} {
		if got, log, err := preview(t, "Text,"+columns+"\nTree down,yes"+strings.Repeat(",1", strings.Count(columns, ",")), Options{}); err != nil || len(got) != 1 || got[0].Danger {
			t.Errorf("%s gives %+v: %s%v", columns, got, log, err)
		}
	}
}

func TestASlashThatMayEndAGroupOrMeanOrIsRefused(t *testing.T) {
	for _, file := range []string{
		"Injuries/Deaths,_uuid\nCrash,2,a", "Trapped/Cut off,Trapped/Sick\nWater,yes,no", "Emergency/Priority\nWater,yes", "Danger/Hazard\nWater,low", "Injuries/Deaths\nCrash,2/0",
	} {
		refuses(t, "Text,"+file, "--column danger=")
		if got, log, err := preview(t, "Text,"+file, Options{Options: reportfile.Options{Columns: []string{"danger="}}}); err != nil || got[0].Danger {
			t.Errorf("with the flag, %q gives %+v: %s%v", file, got, log, err)
		}
	}
	readsAs(t, "Text,Injuries/Deaths,Injuries/Illness\nTree down,0,no", report.Report{Text: "Tree down"})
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
func TestAColumnForEachDirectionKeepsTheHotlinesWordsOut(t *testing.T) {
	for _, c := range []struct{ columns, in, out, code string }{
		{"Inbound,Outbound", "1,0", "0,1", "1"}, {"Inbound,Outbound", "1,", ",1", "1"}, {"Outgoing,Incoming", ",x", "x,", "x"}, {"Inbound,Outbound", "TRUE,FALSE", "FALSE,TRUE", "true"},
		{"Inbound,Outbound", "Y,N", "N,Y", "Y"}, {"Inbound", "1", "", "1"}, {"Outbound", "", "x", "0"}, {"Outbound", "0", "1", "1"},
	} {
		file := fmt.Sprintf("Phone,%s,Text\n+15045550101,%s,We are trapped\n+15045550101,%s,Glad you are safe", c.columns, c.in, c.out)
		refuses(t, file, "--incoming")
		if got, log, err := sent(t, file, reportfile.Options{Incoming: c.code}); err == nil || len(got) != 1 || got[0].Text != "We are trapped" {
			t.Errorf("%q is sent as %+v: %s%v", file, got, log, err)
		}
	}
}

func TestAnAnswerThatWouldBeACallAsAMessageIsOne(t *testing.T) {
	pleas := []string{"father trapped in the attic", "my son is having a seizure", "she can't breathe", "baby not breathing", "my father is having a heart attack", "we are on the roof and water is rising"}
	for column, starts := range map[string][]string{"Is everyone safe?": {"", "Yes, ", "Yes but "}, "Anyone hurt?": {"No - ", "No. "}, "Emergency?": {"", "No, "}, "Injuries/Deaths": {"", "No, "}} {
		for _, start := range starts {
			for _, plea := range pleas {
				got, log, err := preview(t, fmt.Sprintf("Text,%s\nTree on house,%q", column, start+plea), Options{})
				if err != nil || !got[0].Danger || !strings.Contains(got[0].Text, plea) {
					t.Errorf("%q under %q gives %+v: %s%v", start+plea, column, got, log, err)
				}
			}
		}
	}
	for answer, want := range map[string]bool{
		"We have not been rescued": true, "We haven't been rescued": true, "Nobody was rescued": true, "Only two were rescued": true,
		"We have all been rescued": false, "Yes, everyone got out": false, "Yes, we are upstairs": false, "Yes, thank you for the help": false, "Yes, nobody is trapped": false,
	} {
		if makesCall(t, "Is everyone safe?", answer) != want {
			t.Errorf("%q: a call is wanted: %v", answer, want)
		}
	}
}

func TestAQuestionOfDangerCountsWhateverFollowsIt(t *testing.T) {
	for _, question := range []string{"Are you trapped?", "Is anyone in danger of any kind?", "Is anyone injured?", "Do you need to be rescued?", "¿Hay heridos?", "Any type of injuries?"} {
		for _, rest := range []string{"", " If yes, give details", " Please describe", " If so, give names/ages of each", " Comments", " If yes, what kind?"} {
			for answer, want := range map[string]bool{"Yes": true, "Yes, my father": true, "No": false, "": false} {
				if makesCall(t, question+rest, answer) != want {
					t.Errorf("%q under %q: a call is wanted: %v", answer, question+rest, want)
				}
			}
		}
	}
	const safety = "Are you safe? If not, give details"
	if !makesCall(t, safety, "No") || makesCall(t, safety, "Yes") || !makesCall(t, "Anyone trapped - if yes, give details", "my father") {
		t.Error("a question with a request for details is misread")
	}
	for _, column := range []string{"What is the danger? Please describe", "Describe the danger", "Any damage? Please give details", "Any injured animals? Please describe"} {
		if makesCall(t, column, "a loose roof tile") {
			t.Errorf("%q makes a call", column)
		}
	}
}

func TestADirectionInWordsKeepsTheHotlinesMessageOut(t *testing.T) {
	const file = "Phone,%s,Message\n+15045550101,%s,We are trapped\n+15045550101,%s,Glad you are safe"
	for _, c := range [][4]string{
		{"Direction", "Incoming call", "Outgoing call"}, {"Direction", "inbound", "outbound-auto-reply"},
		{"Direction", "Inbound - sent to voicemail", "Outbound - reply to inbound"}, {"SMS Type", "Received", "Sent"}, {"Type", "Incoming call", "Outgoing call"},
		{"Dirección del mensaje", "Entrante", "Saliente"}, {"Folder", "Inbox", "Sent Items"}, {"Tipo de mensaje", "Recibido", "Enviado"}, {"Direction", "Customer", "Agent", "customer"},
	} {
		if got, log, err := sent(t, fmt.Sprintf(file, c[0], c[1], c[2]), reportfile.Options{Incoming: c[3]}); err == nil || len(got) != 1 || got[0].Text != "We are trapped" {
			t.Errorf("%q is sent as %+v: %s%v", c, got, log, err)
		}
	}
	refuses(t, fmt.Sprintf(file, "Direction", "Inbound", "Reply"), "--incoming")
	for _, c := range [][3]string{{"Direction", "North", "SW"}, {"Direction", "Northbound", "south east"}, {"Type", "Power out", "Outage"}, {"SMS Type", "Text", "Picture"}, {"Folder", "Storm", "Archive"}} {
		if got, log, err := preview(t, fmt.Sprintf(file, c[0], c[1], c[2]), Options{}); err != nil || len(got) != 2 {
			t.Errorf("%q gives %+v: %s%v", c, got, log, err)
		}
	}
}

func TestAnEmergencyLinesNumberIsNoReporter(t *testing.T) {
	for cell, want := range map[string]string{"Phone\nFire,911": "", "Phone\nFire,9-1-1": "", "Caller ID\nFire,112": "", "Phone\nFire,911 transfer": "", "Phone\nFire,204": "204", "Reporter\nFire,911": ""} {
		if got, log, err := preview(t, "Text,"+cell, Options{}); err != nil || got[0].Reporter != want {
			t.Errorf("%q gives %+v: %s%v", cell, got, log, err)
		}
	}
}
