package transfer

import (
	"io"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/cloudlet/ranked"
	"crest/internal/link"
	"crest/internal/model/report"
)

func TestABundleHasThePhotosOfReportsThatLeftTheWindow(t *testing.T) {
	s, key := newStation(t, "p0"), filepath.Join(t.TempDir(), "key")
	_, err := link.NewKey(key)
	must(t, err)
	must(t, s.log.SetClock(time.Now(), time.Now(), 0))
	s.save(t, [][]byte{[]byte("roof")}, report.Report{Text: "We are trapped"})
	must(t, ranked.Note(s.log.Dir(), s.log, 0, 1))
	must(t, s.log.SetClock(time.Now().Add(24*time.Hour), time.Now(), 0))
	if got, err := s.exporting("").WriteBundle(t.Context(), io.Discard, "cluster", key, true); got.Photos != 1 {
		t.Errorf("it has %+v, %v", got, err)
	}
}
