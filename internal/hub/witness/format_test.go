package witness

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	bolt "go.etcd.io/bbolt"
)

func TestALaterFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	w, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	advance := func(tx *bolt.Tx) error { return tx.Bucket(key).Put(formatKey, []byte("99")) }
	if err := errors.Join(w.Raise(Record{Term: 3}), w.db.Update(advance), w.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir); !strings.Contains(fmt.Sprint(err), "upgrade crest") {
		t.Errorf("got %v, want a refusal", err)
	}
}
