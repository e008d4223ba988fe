package importer

import (
	"fmt"
	"strings"
	"testing"
)

// importEdited imports a file of one row, and then the file with another last cell.
func importEdited(t *testing.T, file, before, after string) (Counts, error) {
	t.Helper()
	s := newStation(t, "p0")
	expect(t, file+before, Options{}, Counts{Saved: 1}, s)
	return Import(t.Context(), strings.NewReader(file+after), Options{To: []Cloudlet{s.Cloudlet}, Log: &strings.Builder{}})
}

func TestANumberInPlaceOfWordsReachesItsCall(t *testing.T) {
	const file = "Time,Phone,Address,Message,Daughter\n2020-01-09 10:00,504-555-0111,120 Magnolia St,We are trapped,"
	counts, err := importEdited(t, file, "ask neighbour", "504-555-0999")
	var wrong error
	if err == nil && counts.Saved == 0 {
		wrong = fmt.Errorf("a new phone number gives %+v", counts)
	}
	must(t, wrong)
}

func TestTheTimeOfAnExportMakesNoNewCall(t *testing.T) {
	const file = "Name,Address,Message,Exported\nAnn Lee,120 Magnolia St,We are trapped,2020-01-09 "
	counts, err := importEdited(t, file, "10:00:00", "11:30:00")
	must(t, err)
	var wrong error
	if counts.Saved > 0 {
		wrong = fmt.Errorf("a second export gives %+v", counts)
	}
	must(t, wrong)
}
