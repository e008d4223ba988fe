package importer

import (
	"fmt"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
)

const (
	smsHeader  = "Phone,Time,Text\n"
	oldSafe    = "504-555-0100,2027-01-05 08:00,We are all safe\n"
	newTrapped = "504-555-0100,2027-01-05 11:00,We are trapped on the roof\n"
)

// lastWord returns an error unless the plea is the newest report.
func lastWord(t *testing.T, s *station) error {
	if texts := s.texts(t); !strings.Contains(texts[len(texts)-1], "trapped") {
		return fmt.Errorf("the cloudlet holds %q", texts)
	}
	return nil
}

func TestAnOlderRowThatIsAddedToAFileCancelsNoNewerCall(t *testing.T) {
	s := newStation(t, "p0")
	expect(t, smsHeader+newTrapped, Options{}, Counts{Saved: 1}, s)
	expect(t, smsHeader+oldSafe+newTrapped, Options{}, Counts{Saved: 2}, s)
	expect(t, smsHeader+oldSafe+newTrapped, Options{}, Counts{Repeated: 2}, s)
	must(t, lastWord(t, s))
}

func TestAnOlderFileCancelsNoNewerCall(t *testing.T) {
	s := newStation(t, "p0")
	expect(t, smsHeader+newTrapped, Options{}, Counts{Saved: 1}, s)
	expect(t, smsHeader+oldSafe, Options{}, Counts{Saved: 1}, s)
	knownbug.Always(t, "older-file-imported-later", lastWord(t, s))
}

func TestACopyOfAFileThatTheSecondReleaseImportedAddsNothing(t *testing.T) {
	s := newStation(t, "p0")
	first, _, _ := strings.Cut(secondSent, "\n")
	saveFormerly(t, first, s)
	resaved := strings.Join(strings.Split(strings.Replace(secondFile, "10:00:37", "10:00", 1), "\n")[:2], "\n")
	counts, err := Import(t.Context(), strings.NewReader(resaved), Options{To: []Cloudlet{s.Cloudlet}, Log: &strings.Builder{}})
	must(t, err)
	if counts.Saved > 0 {
		err = fmt.Errorf("the row is saved again: %+v", counts)
	}
	knownbug.Always(t, "resaved-after-upgrade", err)
}
