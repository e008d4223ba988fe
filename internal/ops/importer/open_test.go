package importer

import (
	"fmt"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
)

func TestAYesUnderAnyQuestionOfHarmIsACallOrRefused(t *testing.T) {
	var wrong error
	if got, _, err := preview(t, "Text,Anyone hurt?\nWater in the house,yes", Options{}); err == nil && !got[0].Danger {
		wrong = fmt.Errorf("it is read as %+v", got[0])
	}
	knownbug.Always(t, "harm-column-is-no-call", wrong)
}

func TestABareClockThatMayBeAfternoonIsNotTakenForMorning(t *testing.T) {
	var wrong error
	if got, _, err := preview(t, "Date,Time,Text\n1/13/2027,1:15,Fire", Options{}); err == nil && strings.Contains(got[0].Time, "T01:15") {
		wrong = fmt.Errorf("it is read as %s", got[0].Time)
	}
	knownbug.Always(t, "bare-clock-is-morning", wrong)
}

func TestAHotlinesMessageWithANumberForItsDirectionIsNotItsCallers(t *testing.T) {
	var wrong error
	if got, _, err := preview(t, "Phone,Direction,Text\n555-0101,1,We are trapped\n555-0101,2,A boat is on its way", Options{}); err == nil && len(got) == 2 {
		wrong = fmt.Errorf("%q is read as the caller's", got[1].Text)
	}
	knownbug.Always(t, "numbered-direction-is-incoming", wrong)
}

func TestAClockThatASpreadsheetMadeANumberIsNotSavedAgain(t *testing.T) {
	const header = "Date,Time,Phone,Text\n"
	s := newStation(t, "p0")
	expect(t, header+"1/13/2027,0010,555-0101,Fire", Options{}, Counts{Saved: 1}, s)
	_, _ = Import(t.Context(), strings.NewReader(header+"1/13/2027,10,555-0101,Fire"), Options{To: []Cloudlet{s.Cloudlet}, Log: t.Output()}) // A refusal would do.
	var wrong error
	if saved := s.reports(t); len(saved) != 1 {
		wrong = fmt.Errorf("the cloudlet has %+v", saved)
	}
	knownbug.Always(t, "shortened-clock-saved-again", wrong)
}

func TestAnotherHouseholdsRowIsNotTakenForAnOldOne(t *testing.T) {
	s := newStation(t, "p0")
	saveFormerly(t, `{"id":"row-a1e1e82d3f7df36e07511026","time":"2027-01-13T00:00:00Z","text":"We are trapped"}`, s) // Ana's, of 12 Elm St
	other := "Date,Name,Street,City,Message\n1/13/2027,Luis,40 Oak St,Dulac,We are trapped"
	_, err := Import(t.Context(), strings.NewReader(other), Options{To: []Cloudlet{s.Cloudlet}, Log: t.Output()})
	var wrong error
	if saved := s.reports(t); err == nil && len(saved) != 2 {
		wrong = fmt.Errorf("the cloudlet has only %+v", saved)
	}
	knownbug.Always(t, "import-twin-of-an-old-row", wrong)
}
