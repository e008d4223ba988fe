package importer

import (
	"fmt"
	"strings"
	"testing"
)

func TestACountOfVictimsMakesACallWhateverOtherRowsHave(t *testing.T) {
	const file = "Address,Message,# inj\n77 Pecan Dr,Fence is down,2\n25 Bayou Rd,Power is out,"
	must(t, losesPlea(t, file+"0"))
	must(t, losesPlea(t, file+"unk"))
}

func TestAOneWordPleaInLatinLettersMakesACall(t *testing.T) {
	const row = "Address,Message,Extra\n9 Fir St,Roof damage,"
	for _, cry := range []string{"Hilfe", "saklolo!", "AIUTO", "Socorro", "Tolong", "Pomocy"} {
		must(t, losesPlea(t, row+cry))
	}
	if losesPlea(t, row+"Android") == nil {
		t.Error("any unknown word makes a call")
	}
}

func TestAChangedNumberReachesItsCallOrStopsTheImport(t *testing.T) {
	s := newStation(t, "p0")
	const file = "Ticket,Time,Phone,Address,Message,People\nT-4411,2020-01-09T09:00:00Z,504-555-0101,12 Elm St,We are trapped,"
	expect(t, file+"2", Options{}, Counts{Saved: 1}, s)
	var wrong error
	counts, err := Import(t.Context(), strings.NewReader(file+"9"), Options{To: []Cloudlet{s.Cloudlet}, Log: &strings.Builder{}})
	if err == nil && counts.Repeated == 1 {
		wrong = fmt.Errorf("a change from 2 people to 9 gives %+v", counts)
	}
	must(t, wrong)
}

func TestATownThatNamesItsSheetReachesTheCall(t *testing.T) {
	rows := [][]any{{"Address", "Message"}, {"77 Pecan Dr", "We are trapped"}}
	got, _, err := previewWhole(t, workbook(nil, sheet{"Pellam", rows}, sheet{"Dunlow", rows}), Options{})
	var wrong error
	if err == nil && !strings.Contains(got[0].Typed()+got[0].Remarks, "Pellam") {
		wrong = fmt.Errorf("the rows are %q", inBrief(got))
	}
	must(t, wrong)
}
