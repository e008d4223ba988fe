//go:build linux

package store

import (
	"os"
	"path/filepath"
	"testing"
)

func TestACopyOfAFolderAndItsWitnessIsLackingUntilThatIsAccepted(t *testing.T) {
	settings, dir := t.TempDir(), t.TempDir()
	was, _ := runOn(t, dir, filepath.Join(settings, "witness"), named("a")...)
	clone, witness := copyOf(t, dir), filepath.Join(copyOf(t, settings), "witness")
	if id, lacking := runOn(t, dir, filepath.Join(settings, "witness"), named("b")...); id != was || lacking {
		t.Error("the original is doubted")
	}
	for range 2 {
		if id, lacking := runOn(t, clone, witness, named("c")...); id == was || !lacking {
			t.Fatal("the copy passes for the original")
		}
	}
	s, err := Open(clone, WithWitness(witness, "p0"))
	must(t, err)
	accepted, _ := s.Identity()
	s.Counted(2)
	saveText(t, s, "d", 3)
	must(t, s.Close())
	if id, lacking := runOn(t, clone, witness); id != accepted || lacking {
		t.Error("the copy is doubted again after its loss was accepted")
	}
}

func TestAFolderThatMovesWithoutItsWitnessIsNotDoubted(t *testing.T) {
	witness, dir := filepath.Join(t.TempDir(), "witness"), t.TempDir()
	was, _ := runOn(t, dir, witness, named("a")...)
	renamed := witness + "2"
	must(t, os.Rename(witness, renamed))
	for _, witness := range []string{renamed, filepath.Join(t.TempDir(), "witness")} {
		if id, lacking := runOn(t, copyOf(t, dir), witness); id != was || lacking {
			t.Errorf("it is doubted with %s", witness)
		}
	}
}

func TestAMirroredLogIsNotWholeUntilItsNewOrCopiedWitnessIsVouchedFor(t *testing.T) {
	settings, dir := t.TempDir(), t.TempDir()
	runOn(t, dir, filepath.Join(settings, "witness"), named("a")...)
	for name, place := range map[string]string{"copied": copyOf(t, settings), "new": t.TempDir()} {
		for start, want := range []bool{false, false, true} {
			s, err := OpenMirrored(dir, WithWitness(filepath.Join(place, "witness"), "p0"))
			must(t, err)
			position, _ := s.Position()
			if _, lacking := s.Identity(); position.Whole() != want || lacking || s.AccountsFor(1) != (want || name == "new") {
				t.Errorf("%s, start %d: it is at %+v, lacking=%t", name, start, position, lacking)
			}
			if start == 1 {
				must(t, s.Resume(t.Context()))
			}
			must(t, s.Close())
		}
	}
}

func TestAWitnessGetsItsFolderOrIsKnownToBeMissing(t *testing.T) {
	dir, witness := t.TempDir(), filepath.Join(t.TempDir(), "absent", "p0")
	runOn(t, dir, witness, named("a")...)
	if _, lacking := runOn(t, t.TempDir(), witness); !lacking {
		t.Error("an emptied folder is not noticed")
	}
	for path, want := range map[string]bool{witness: false, filepath.Join(witness, "under a file"): true} {
		s, err := Open(t.TempDir(), WithWitness(path, "p1"))
		must(t, err)
		if s.Unwitnessed() != want {
			t.Errorf("with %s, unwitnessed is %t", path, !want)
		}
		must(t, s.Close())
	}
}
