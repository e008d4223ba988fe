package transfer

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/cloudlet/store/tape"
	"crest/internal/link"
	"crest/internal/model/report"
)

func TestADamagedReportKeepsNoLaterPleaFromABundle(t *testing.T) {
	s, key := newStation(t, "p0"), filepath.Join(t.TempDir(), "key")
	_, err := link.NewKey(key)
	must(t, err)
	for range 200 {
		s.save(t, nil, report.Report{Text: rand.Text() + rand.Text() + rand.Text()})
	}
	s.save(t, nil, report.Report{Text: "We are trapped"})
	file, err := os.OpenFile(filepath.Join(s.log.Dir(), "reports.db"), os.O_WRONLY, 0)
	must(t, err)
	defer file.Close()
	_, err = file.WriteAt(bytes.Repeat([]byte{1}, 16), tape.BodyAt+100)
	must(t, err)
	if got, err := s.exporting("").WriteBundle(t.Context(), io.Discard, "cluster", key, true); err != nil || !got.Damaged || got.Reports < 100 {
		t.Errorf("it has %+v, %v", got, err)
	}
	var lines strings.Builder
	if _, err := s.exporting("").Write(t.Context(), &lines); err == nil || !strings.Contains(lines.String(), "We are trapped") {
		t.Errorf("an export of %d bytes ends with %v", lines.Len(), err)
	}
}
