package importer

import (
	"strings"
	"testing"
)

func TestANoteOfDangerThatReturnsReachesItsCall(t *testing.T) {
	const grave, calm = "father is not breathing", "father is breathing again"
	for _, first := range []string{grave, "father is awake"} {
		s := newStation(t, "p0")
		hour := func(note string, want Counts, stands string) string {
			t.Helper()
			log := expect(t, "ID,Time,Phone,Address,Message,Condition\nT1,2027-01-10 08:01,504-555-0111,12 Elm St,We are trapped,"+note+"\n", Options{}, want, s)
			if all := s.reports(t); !strings.Contains(all[len(all)-1].Remarks, stands) || all[len(all)-1].Replaced {
				t.Fatalf("after %q, the newest version is %+v", note, all[len(all)-1])
			}
			return log
		}
		if first != grave {
			hour(first, Counts{Saved: 1}, first)
		}
		hour(grave, Counts{Saved: 1}, grave)
		hour(calm, Counts{Saved: 1}, calm)
		hour(grave, Counts{Saved: 1}, grave)
		hour(grave, Counts{Repeated: 1}, grave)
		if log := hour(calm, Counts{Repeated: 1}, grave); !strings.Contains(log, "had this note before") {
			t.Errorf("the row is not named in:\n%s", log)
		}
	}
}

func TestOnlyATicketsLastLineBringsANoteBack(t *testing.T) {
	for _, notes := range [][]string{
		{"father is not breathing", "father is breathing again", "father is not breathing"},
		{"mother has chest pain", "mother is unconscious"},
	} {
		s, file := newStation(t, "p0"), "ID,Time,Phone,Address,Message,Condition\n"
		for i, note := range notes {
			file += "T1,2027-01-10 08:01,504-555-0111,12 Elm St,We are trapped," + note + "\n"
			expect(t, file, Options{}, Counts{Saved: 1, Repeated: i}, s)
			log := expect(t, file, Options{}, Counts{Repeated: i + 1}, s)
			if all := s.reports(t); len(all) != i+1 || !strings.Contains(all[i].Remarks, note) || strings.Contains(log, "had this note before") {
				t.Fatalf("after %q, the cloudlet has %+v:\n%s", note, all, log)
			}
		}
	}
}
