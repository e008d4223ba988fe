package witness

import (
	"os"
	"testing"
	"time"

	"crest/internal/hub/ledger"
)

func TestACopyIsKnownAsOneUntilItIsSeededAgain(t *testing.T) {
	reopen := func(dir string, change func(*Witness) error) (copied bool, r Record) {
		w, err := Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		defer w.Close()
		copied, r = w.Copied(), w.Record()
		if err := change(w); err != nil {
			t.Fatal(err)
		}
		return copied, r
	}
	raise := func(w *Witness) error { return w.NoteReach(ledger.Reach{Members: []ledger.KnownMember{{Version: 7}}}) }
	seed := func(w *Witness) error { return w.Seed(Record{}) }
	original, image := t.TempDir(), t.TempDir()
	reopen(original, raise)
	time.Sleep(20 * time.Millisecond) // The kernel dates files in steps of up to 10 ms.
	if err := os.CopyFS(image, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	if copied, r := reopen(original, raise); copied || len(r.Reach.Members) != 1 {
		t.Errorf("the original is a copy (%t), with %+v", copied, r)
	}
	for i, change := range []func(*Witness) error{raise, seed, raise} {
		if copied, _ := reopen(image, change); copied != (i < 2) {
			t.Errorf("at start %d, the copy is one: %t", i, copied)
		}
	}
}
