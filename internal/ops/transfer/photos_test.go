package transfer

import (
	"os"
	"testing"

	"crest/internal/model/report"
)

func TestAnExportOfANewDiskOverwritesNoEarlierPhoto(t *testing.T) {
	folder := t.TempDir()
	for _, photo := range []string{"old disk", "new disk", "new disk"} {
		s := newStation(t, "p0")
		s.save(t, [][]byte{[]byte(photo)}, report.Report{Text: "Fire"})
		s.export(t, folder)
	}
	if files, err := os.ReadDir(folder); len(files) != 2 {
		t.Errorf("the folder has %v, %v", files, err)
	}
}
