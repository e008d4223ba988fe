package importer

import (
	"fmt"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
)

func TestAFirstImportSendsTheNoteOfALaterLine(t *testing.T) {
	const line, note = "T1,2027-01-10 08:01,504-555-0111,12 Elm St,We are trapped,", "father is not breathing"
	s, file := newStation(t, "p0"), "ID,Time,Phone,Address,Message,Condition\n"+line+"first call\n"+line+note+"\n"
	lacksNote := func() error {
		counts, err := Import(t.Context(), strings.NewReader(file), Options{To: []Cloudlet{s.Cloudlet}, Log: &strings.Builder{}})
		all := s.reports(t)
		if err != nil || len(all) == 0 {
			t.Fatalf("the import gives %+v: %v", counts, err)
		}
		if newest := all[len(all)-1]; !strings.Contains(newest.Remarks, note) {
			return fmt.Errorf("after %+v, the call has the notes %q", counts, newest.Remarks)
		}
		return nil
	}
	knownbug.Always(t, "first-import-drops-a-later-line", lacksNote())
	if err := lacksNote(); err != nil {
		t.Error(err)
	}
}
