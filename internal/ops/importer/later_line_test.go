package importer

import (
	"slices"
	"strings"
	"testing"
)

func TestAFirstImportSendsTheNotesOfLaterLinesInOrder(t *testing.T) {
	const line = "T1,2027-01-10 08:01,504-555-0111,12 Elm St,We are trapped,"
	s, file := newStation(t, "p0"), "ID,Time,Phone,Address,Message,Condition\n"+
		line+"first call\n"+line+"father is not breathing\n"+line+"father is not breathing\n"+line+"boat sent\n"+
		"T2,2027-01-10 08:20,504-555-0111,12 Elm St,We have been rescued and are safe now,at the shelter\n"+
		"T3,2027-01-10 08:40,504-555-0111,14 Elm St,My neighbour is trapped in the attic,next door\n"
	want := []string{"first call", "father is not breathing", "boat sent", "at the shelter", "next door"}
	counts, err := Import(t.Context(), strings.NewReader(file), Options{To: []Cloudlet{s.Cloudlet}, Log: &strings.Builder{}})
	var notes []string
	for _, saved := range s.reports(t) {
		notes = append(notes, saved.Remarks)
	}
	if err != nil || counts.Repeated != 1 || counts.Unsent != 0 || !slices.EqualFunc(notes, want, strings.HasSuffix) {
		t.Errorf("the import gives %+v and %v, and saves the notes %q", counts, err, notes)
	}
}
