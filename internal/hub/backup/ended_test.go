package backup

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/operation"
)

// Whichever file is damaged or gone, of the running operation or an ended one: the next backup to the same
// place lacks nothing that the last had, and a backup to a new place either has the file or says that it lacks something.
func TestNoBackupReplacesASoundFileByAWorseOne(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	h := (&hub{TB: t, Ledger: open(t, dir), epoch: lt.Epoch}).run(60)
	must(0, h.Begin(ledger.Beginning{Operation: operation.Operation{ID: operation.ID(lt.During(h.epoch).UnixMilli()), Name: "storm", By: "Ana"}}))
	must(0, h.Close())
	h.Ledger = open(t, dir)
	sound, _ := h.run(60).backUp(nil)
	survey := func(backup []byte) ledger.Summary {
		return must(ledger.Survey(must(Open(bytes.NewReader(backup))).Copy()))
	}
	was := survey(sound)
	if len(was.Volumes) < 4 {
		t.Fatalf("there are only %d volumes", len(was.Volumes))
	}
	for i, v := range was.Volumes {
		path := h.Sealed().Path(v.File)
		content := must(os.ReadFile(path))
		flipped := slices.Clone(content)
		flipped[v.ContentsAt/2] ^= 1
		for _, damaged := range [][]byte{flipped, nil} {
			must(0, os.Remove(path))
			if damaged != nil {
				must(0, os.WriteFile(path, damaged, 0o600))
			}
			_, _ = h.Lend(v.End) // It meets the damage.
			if next, _ := h.backUp(sound); !slices.Equal(survey(next).Volumes, was.Volumes) {
				t.Errorf("with volume %d damaged, the next backup has other files", i)
			}
			if fresh, _ := h.backUp(nil); survey(fresh).Lost == 0 {
				t.Errorf("with volume %d damaged, a new backup says that it lacks nothing", i)
			}
			_ = os.Remove(path) // It may be gone.
			must(0, os.WriteFile(path, content, 0o600))
			must(h.Lend(v.End))
		}
	}
}
