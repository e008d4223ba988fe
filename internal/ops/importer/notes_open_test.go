package importer

import (
	"fmt"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
)

// endsWithNote imports a ticket again and again, each time with a line for each of some notes. It is nil if the call then has the wanted one.
func endsWithNote(t *testing.T, want string, files ...[]string) error {
	s := newStation(t, "p0")
	for _, notes := range files {
		file := "ID,Time,Phone,Address,Message,Condition\n"
		for _, note := range notes {
			file += "T1,2020-01-10 08:01,504-555-0111,12 Elm St,We are trapped," + note + "\n"
		}
		_, err := Import(t.Context(), strings.NewReader(file), Options{To: []Cloudlet{s.Cloudlet}, Log: &strings.Builder{}})
		must(t, err)
	}
	if all := s.reports(t); !strings.Contains(all[len(all)-1].Remarks, want) {
		return fmt.Errorf("the call has %q, and the file %q", all[len(all)-1].Remarks, want)
	}
	return nil
}

func TestACalmNoteThatReturnsReachesItsCall(t *testing.T) {
	grave, calm := []string{"father is not breathing"}, []string{"father is awake"}
	must(t, endsWithNote(t, calm[0], grave, calm))
	knownbug.Always(t, "returning-note-is-not-sent", endsWithNote(t, calm[0], calm, grave, calm))
}

func TestALogWithItsNewestLineFirstBringsNoOldNoteBack(t *testing.T) {
	const grave, calm = "father is not breathing", "father is awake"
	must(t, endsWithNote(t, calm, []string{grave}, []string{grave, calm}))
	knownbug.Always(t, "newest-first-log-brings-a-note-back", endsWithNote(t, calm, []string{grave}, []string{calm, grave}))
}

func TestACorrectedTimeReachesItsCall(t *testing.T) {
	isUnsent := func(before, after string) error {
		counts, err := importEdited(t, "Time,Phone,Address,Message,Seen\n2020-01-09 10:00,504-555-0111,120 Magnolia St,We are trapped,", before, after)
		if must(t, err); counts.Saved == 0 {
			return fmt.Errorf("%q in place of %q is not sent", after, before)
		}
		return nil
	}
	must(t, isUnsent("on the roof", "in the attic"))
	knownbug.Always(t, "corrected-time-is-not-sent", isUnsent("2020-01-08 10:00:00", "2020-01-09 09:30:00"))
}

func TestAnUnlistedCryInAnUnknownColumnMakesACall(t *testing.T) {
	const row = "Address,Message,Extra\n9 Fir St,Roof damage,"
	must(t, losesPlea(t, row+"Hilfe"))
	knownbug.Always(t, "unlisted-cry-looks-like-a-name", losesPlea(t, row+"Usaidizi"))
}

func TestALogsLastLineOfAllClearIsItsSendersLastWord(t *testing.T) {
	const safe = "We are safe now"
	isUndone := func(notes ...string) error {
		s, file := newStation(t, "p0"), "ID,Time,Phone,Address,Message,Condition\n"
		for _, note := range notes {
			file += "T1,2020-01-10 08:01,504-555-0111,12 Elm St,We are trapped," + note + "\n"
		}
		file += "T2,2020-01-10 09:00,504-555-0111,," + safe + ",\n"
		_, err := Import(t.Context(), strings.NewReader(file), Options{To: []Cloudlet{s.Cloudlet}, Log: &strings.Builder{}})
		must(t, err)
		if all := s.reports(t); all[len(all)-1].Text != safe {
			return fmt.Errorf("%q is saved after the all-clear", all[len(all)-1].Remarks)
		}
		return nil
	}
	const grave, calm = "father is not breathing", "father is breathing again"
	must(t, isUndone(calm, grave))
	knownbug.Always(t, "returning-note-undoes-an-all-clear", isUndone(grave, calm, grave))
}
