package store

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/report"
)

// A cloudlet starts on empty folders, earlier ones and copies of them, and some losses are accepted. Whenever its log is
// without a confirmed report that no acceptance gave up, it must say so, under an identity that the hubs do not count.
func TestNoOrderOfFoldersHidesALoss(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		newDir := func() string {
			dir, err := os.MkdirTemp(root, "")
			must(t, err)
			t.Cleanup(func() { _ = os.RemoveAll(dir) })
			return dir
		}
		witness := WithWitness(filepath.Join(newDir(), "witness"), "p0")
		folders, owed := []string{newDir()}, map[string]bool{}
		var counted uint64
		for turn := range rapid.IntRange(2, 7).Draw(t, "starts") {
			dir := newDir()
			must(t, os.CopyFS(dir, os.DirFS(folders[rapid.IntRange(0, turn).Draw(t, "folder")])))
			s, err := Open(dir, witness)
			must(t, err)
			all, err := scanAll(s)
			must(t, err)
			has := map[string]bool{}
			for _, saved := range all {
				has[saved.Report.ID] = true
			}
			identity, lacking := s.Identity()
			for id := range owed {
				if !has[id] && (identity == counted || counted == 0 && !lacking) {
					t.Fatalf("start %d passes as complete without report %s", turn, id)
				}
			}
			if rapid.Bool().Draw(t, "counted, with any loss accepted") {
				if counted, owed = identity, has; rapid.Bool().Draw(t, "the cloudlet hears of it") {
					s.Counted(s.Head())
				}
			}
			if id := fmt.Sprint(turn); rapid.Bool().Draw(t, "saves") {
				_, _, err := s.Save(context.Background(), &report.Report{ID: id, Text: id}, nil)
				must(t, err)
				owed[id] = true
			}
			must(t, s.Close())
			folders = append(folders, dir)
		}
	})
}

func TestHeldReportsStayLostOnASecondEmptyFolder(t *testing.T) {
	witness := WithWitness(filepath.Join(t.TempDir(), "witness"), "p0")
	s, err := OpenMirrored(t.TempDir(), witness)
	must(t, err)
	holdAll(t, s, &report.Report{Text: "fire"}, &report.Report{Text: "flood"})
	must(t, s.Close())
	for start := range keptLogs + 2 {
		s, err = OpenMirrored(t.TempDir(), witness)
		must(t, err)
		if position, _ := s.Position(); position.Voids != 2 {
			t.Errorf("two held reports are gone, and start %d is at %+v", start, position)
		}
		must(t, s.Close())
	}
}

func TestEachFailedMountGivesTheLogAnotherIdentity(t *testing.T) {
	witness, original := WithWitness(filepath.Join(t.TempDir(), "witness"), "p0"), t.TempDir()
	run := func(dir string, texts ...string) uint64 {
		s, err := Open(dir, witness)
		must(t, err)
		defer s.Close()
		for _, text := range texts {
			saveText(t, s, text, 1)
		}
		identity, _ := s.Identity()
		return identity
	}
	seen := map[uint64]bool{run(original, "early"): true}
	for _, text := range []string{"fire", "flood"} {
		run(t.TempDir(), text)
		identity := run(original)
		if seen[identity] || run(original) != identity {
			t.Errorf("without %q the log has an earlier identity, or one that a restart changes", text)
		}
		seen[identity] = true
	}
}
