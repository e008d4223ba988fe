package witness

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
)

func TestADamagedWitnessIsNotBelieved(t *testing.T) {
	for _, text := range []string{`"epoch":4444`, `"term":6`, `"version":8`} {
		dir := t.TempDir()
		w, err := Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		reach := ledger.Reach{Incarnation: ranking.Incarnation{Epoch: 4444}, Members: []ledger.KnownMember{{Version: 8}}}
		path := filepath.Join(dir, "witness.db")
		err = errors.Join(w.Seed(Record{Term: 6, Reach: reach}), w.Close())
		data, _ := os.ReadFile(path)
		flipped := []byte(text)
		flipped[len(text)-1] ^= 1
		if err := errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(data, []byte(text), flipped), 0o600)); err != nil {
			t.Fatal(err)
		}
		if w, err = Open(dir); err != nil {
			t.Fatal(err)
		}
		if got := w.Record(); got.Seeded || got.Term != 0 || got.Reach.Epoch != 0 {
			t.Errorf("with %s, it holds %+v", flipped, got)
		}
		w.Close()
	}
}

func TestAWitnessThatIsCutShortAnywhereCountsAsLost(t *testing.T) {
	for size := int64(0); size < 5*4096; size += 750 {
		dir := t.TempDir()
		w, err := Open(dir)
		if err == nil {
			err = errors.Join(w.Seed(Record{Term: 6}), w.Close(), os.Truncate(filepath.Join(dir, fileName), size))
		}
		if err == nil {
			w, err = Open(dir)
		}
		if err != nil {
			t.Fatalf("cut to %d bytes: %v", size, err)
		}
		if got := w.Record(); got.Seeded {
			t.Errorf("cut to %d bytes, it holds %+v", size, got)
		}
		w.Close()
	}
}
