package importer

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/reportfile"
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

// However many lines a log has gained since its last import, a call then has its last line's note, if that is new or tells of danger.
// The same file adds nothing more.
func TestACallHasTheNoteOfItsLastLineHoweverTheLogGrows(t *testing.T) {
	notes := []string{"father is not breathing", "mother is unconscious", "father is awake", "boat sent"}
	const grave = 2
	mapping, err := reportfile.ParseMapping([]byte("columns: {ID: id, Time: time, Phone: phone, Address: place, Message: text, Condition: remark}"))
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(20) {
		s, dice := newStation(t, "p0"), rand.New(rand.NewPCG(seed, 0))
		file, had := "ID,Time,Phone,Address,Message,Condition\n", map[int]bool{}
		for range 3 {
			var last int
			var mustStand bool
			for range 1 + dice.IntN(4) {
				last = dice.IntN(len(notes))
				mustStand, had[last] = last < grave || !had[last], true
				file += "T1,2027-01-10 08:01,504-555-0111,12 Elm St,We are trapped," + notes[last] + "\n"
			}
			for again := range 2 {
				counts, err := Import(t.Context(), strings.NewReader(file), Options{Options: reportfile.Options{Mapping: mapping}, To: []Cloudlet{s.Cloudlet}, Log: &strings.Builder{}})
				all := s.reports(t)
				if newest := all[len(all)-1].Remarks; err != nil || counts.Unsent+again*counts.Saved > 0 || mustStand && !strings.HasSuffix(newest, notes[last]) {
					t.Fatalf("seed %d: import %d gives %+v and %v, and the call has %q after:\n%s", seed, again+1, counts, err, newest, file)
				}
			}
		}
	}
}
