package store

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/report"
)

// runOn starts a cloudlet on a folder, saves some reports, and stops it.
func runOn(t *testing.T, dir, witness string, reports ...report.Report) (id uint64, lacking bool) {
	s, err := Open(dir, WithWitness(witness, "p0"))
	must(t, err)
	for _, r := range reports {
		_, _, err := s.Save(t.Context(), &r, nil)
		must(t, err)
	}
	id, lacking = s.Identity()
	must(t, s.Close())
	return id, lacking
}

func named(ids ...string) (reports []report.Report) {
	for _, id := range ids {
		reports = append(reports, report.Report{ID: id, Text: id})
	}
	return reports
}

func TestRetriesOnAStandInDoNotHideItsNewReports(t *testing.T) {
	witness, original := filepath.Join(t.TempDir(), "witness"), t.TempDir()
	was, _ := runOn(t, original, witness, named("a", "b")...)
	runOn(t, t.TempDir(), witness, named("a", "new", "b")...)
	if _, lacking := runOn(t, original, witness, named("c")...); !lacking {
		t.Error("the log passes as complete without a report that its stand-in confirmed")
	}
	if id, lacking := runOn(t, original, witness, named("new")...); id != was || lacking {
		t.Error("the log is not its old self, although it has them all")
	}
}

func TestAnIDThatAStandInTookForAnotherReportIsStillOwed(t *testing.T) {
	witness, original := filepath.Join(t.TempDir(), "witness"), t.TempDir()
	runOn(t, original, witness, named("a")...)
	runOn(t, t.TempDir(), witness, report.Report{ID: "a", Text: "other words"})
	if _, lacking := runOn(t, original, witness); !lacking {
		t.Error("the log passes as complete")
	}
}

func TestAFolderThatTheWitnessNeverSawLacksWhatCameBeforeIt(t *testing.T) {
	witness, original := filepath.Join(t.TempDir(), "witness"), t.TempDir()
	runOn(t, original, "", named("a")...)
	runOn(t, t.TempDir(), witness, named("b")...)
	if _, lacking := runOn(t, original, witness); !lacking {
		t.Error("the log passes as complete")
	}
}

func TestALostRollClearsNoDebt(t *testing.T) {
	witness, original := filepath.Join(t.TempDir(), "witness"), t.TempDir()
	runOn(t, original, witness, named("a")...)
	runOn(t, t.TempDir(), witness, named("b")...)
	runOn(t, original, witness)
	must(t, os.RemoveAll(filepath.Dir(witness)))
	must(t, os.Mkdir(filepath.Dir(witness), 0o700))
	if _, lacking := runOn(t, original, witness, named("c", "d", "e")...); !lacking {
		t.Error("the log passes as complete")
	}
}

func TestTheFirstFolderIsLackingJustWhileAnotherHasMore(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		witness, dirs := filepath.Join(t.TempDir(), "witness"), []string{t.TempDir(), t.TempDir(), t.TempDir()}
		first, all := []string{"start"}, []string{}
		runOn(t, dirs[0], witness, named(first...)...)
		for range 5 {
			folder := max(rapid.IntRange(-1, 2).Draw(r, "folder"), 0)
			ids := rapid.SliceOfN(rapid.Map(rapid.IntRange(0, 4), func(n int) string { return fmt.Sprint(n) }), 0, 4).Draw(r, "ids")
			_, lacking := runOn(t, dirs[folder], witness, named(ids...)...)
			if all = append(all, ids...); folder != 0 {
				continue
			}
			first = append(first, ids...)
			if owed := slices.ContainsFunc(all, func(id string) bool { return !slices.Contains(first, id) }); lacking != owed {
				r.Fatalf("it has %v of %v, and lacking=%t", first, all, lacking)
			}
		}
	})
}
