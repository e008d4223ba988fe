package importer

import (
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"crest/internal/model/reportfile"
)

const (
	ticketsHeader = "ID,Phone,Address,Message,Condition\n"
	ticketLine    = "T1,504-555-0111,12 Elm St,We are trapped,"
	allClearLine  = "T2,504-555-0111,,We have been rescued and are safe now,"
)

func ticketOptions(t *testing.T, to ...Cloudlet) Options {
	mapping, err := reportfile.ParseMapping([]byte("columns: {ID: id, Phone: phone, Address: place, Message: text, Condition: remark}"))
	if err != nil {
		t.Fatal(err)
	}
	return Options{Options: reportfile.Options{Mapping: mapping, Order: reportfile.OldestFirst}, To: to, Log: io.Discard}
}

func TestAHarmlessNoteUndoesNoAllClearOfTheSameImport(t *testing.T) {
	s, file := newStation(t, "p0"), ticketsHeader+ticketLine+"neighbour has a ladder\n"+allClearLine+"\n"+ticketLine+"gate code 4471\n"
	counts, err := Import(t.Context(), strings.NewReader(file), ticketOptions(t, s.Cloudlet))
	if all := s.reports(t); err == nil || counts.Unsent != 1 || !strings.Contains(all[len(all)-1].Text, "safe now") {
		t.Errorf("the import gives %+v and %v, and saves %+v", counts, err, all)
	}
}

func TestADryRunHasTheVerdictOfALogsFirstImport(t *testing.T) {
	const nobodys = "T3,,14 Elm St,We are trapped,"
	lines := []string{
		ticketLine + "neighbour has a ladder", ticketLine + "gate code 4471", ticketLine + "father is not breathing", allClearLine,
		"T4,504-555-0111,16 Elm St,My neighbour is trapped in the attic,", nobodys + "boat sent", nobodys + "boat turned back",
	}
	for seed := range uint64(40) {
		s, dice, file := newStation(t, "p0"), rand.New(rand.NewPCG(seed, 0)), ticketsHeader
		for range 2 + dice.IntN(4) {
			file += lines[dice.IntN(len(lines))] + "\n"
		}
		dry := Preview(t.Context(), strings.NewReader(file), ticketOptions(t), io.Discard)
		if _, err := Import(t.Context(), strings.NewReader(file), ticketOptions(t, s.Cloudlet)); (dry == nil) != (err == nil) {
			t.Errorf("seed %d: the dry run gives %v, and the import %v, for:\n%s", seed, dry, err, file)
		}
	}
}
