package store

import (
	"errors"
	"path/filepath"
	"testing"

	"crest/internal/base/knownbug"
)

// The last start reads the same bytes as in TestAFolderThatMovesWithoutItsWitnessIsNotDoubted.
func TestAFolderThatIsCopiedBackWithoutItsWitnessIsDoubted(t *testing.T) {
	witness, dir := filepath.Join(t.TempDir(), "witness"), t.TempDir()
	was, _ := runOn(t, dir, witness, named("a")...)
	backup := copyOf(t, dir)
	runOn(t, dir, witness, named("b")...)
	if _, lacking := runOn(t, copyOf(t, backup), witness); !lacking {
		t.Fatal("the witness does not notice the loss")
	}
	var wrong error
	if id, lacking := runOn(t, backup, filepath.Join(t.TempDir(), "witness")); id == was && !lacking {
		wrong = errors.New("it passes as whole without its second report")
	}
	knownbug.Always(t, "rollback-without-a-witness", wrong)
}
