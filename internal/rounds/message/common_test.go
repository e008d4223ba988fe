package message

import (
	"bytes"
	"testing"

	"crest/internal/base/entries"
)

// At light loads the catalog reaches cloudlets only in notes.
func TestAnUpdateInANoteIsCommon(t *testing.T) {
	update := NewUpdate(nil, entries.Set{"a bridge", "a fire"})
	q := &Question{Notes: []Note{{Under: &Question{Scheme: Placed{Update: update}}}}}
	if got := q.Common(); len(got) == 0 || !bytes.Equal(got, update.packed) {
		t.Errorf("the common part is %x, not %x", got, update.packed)
	}
}
