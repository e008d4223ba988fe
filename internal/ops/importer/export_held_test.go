package importer

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

func TestAnExportHasTheHeldReportsAndTheirPhotos(t *testing.T) {
	dir, out := t.TempDir(), t.TempDir()
	log, err := store.OpenMirrored(dir)
	if err != nil {
		t.Fatal(err)
	}
	err = log.Suspend(t.Context(), store.Holding)
	texts := []string{"fire", "flood"}
	for _, text := range texts {
		_, _, saveErr := log.Save(t.Context(), &report.Report{Text: text}, [][]byte{[]byte(text)})
		err = errors.Join(err, saveErr)
	}
	if err = errors.Join(err, log.Close()); err != nil {
		t.Fatal(err)
	}
	if log, err = store.OpenReadOnly(dir); err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	var written bytes.Buffer
	if _, err := (Export{Producer: "p0", PhotoDir: filepath.Join(out, "photos")}).Write(t.Context(), log, &written); err != nil {
		t.Fatal(err)
	}
	lines := json.NewDecoder(&written)
	for _, text := range texts {
		var line exported
		if err := lines.Decode(&line); err != nil || line.Text != text || line.Origin.IsZero() || len(line.Photos) != 1 {
			t.Fatalf("the line for %s is %+v, %v", text, line, err)
		}
		if photo, err := os.ReadFile(filepath.Join(out, line.Photos[0])); string(photo) != text {
			t.Errorf("the photo of %s is %q, %v", text, photo, err)
		}
	}
}
