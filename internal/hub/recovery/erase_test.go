package recovery

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/hub/consensus"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
	"crest/internal/model/operation"
)

// A folder that a restore has set aside goes if and only if an operation was purged afterwards that had begun by then.
func TestAPurgeDeletesOnlyTheFoldersThatMayHoldItsOperation(t *testing.T) {
	hubLedger := lt.Open(t, t.TempDir())
	rapid.Check(t, func(rt *rapid.T) {
		s := &Service{Config: &config.Hub{Dir: t.TempDir(), Witness: t.TempDir()}, Ledger: hubLedger}
		now, list := lt.During(lt.Epoch), operation.List{{}}
		// aside is the last folder that was set aside, which holds the earlier ones. holds are the operations in it.
		aside, holds := "", []operation.ID(nil)
		for _, action := range rapid.SliceOfN(rapid.SampledFrom([]string{"begin", "purge", "restore", "start"}), 1, 8).Draw(rt, "actions") {
			switch now = now.Add(2 * time.Hour); action {
			case "begin":
				list = append(list, operation.Operation{ID: operation.ID(now.UnixMilli())})
			case "purge":
				if len(list) > 1 {
					list[rapid.IntRange(0, len(list)-2).Draw(rt, "which")].Purged.At = now.UnixMilli()
				}
			case "restore":
				must(0, os.WriteFile(filepath.Join(s.Config.Dir, "ledger.db"), nil, 0o600))
				aside, holds = must(replaceContents(s.Config.Dir, now)), nil
				for _, o := range list {
					if !o.IsPurged() {
						holds = append(holds, o.ID)
					}
				}
			}
			if len(list.Purged()) > 0 {
				must(0, s.Erase(list))
			}
			isDoomed := slices.ContainsFunc(list.Purged(), func(id operation.ID) bool { return slices.Contains(holds, id) })
			if _, gone := os.Stat(aside); aside != "" && (gone != nil) != isDoomed {
				rt.Fatalf("a folder with the operations %v gives %v, and %v are purged", holds, gone, list.Purged())
			}
		}
	})
}

func TestAPurgeDeletesADamagedLogAndAnUnfinishedRestore(t *testing.T) {
	s := &Service{Config: &config.Hub{Dir: t.TempDir(), Witness: t.TempDir()}, Ledger: lt.Open(t, t.TempDir())}
	list := operation.List{{}, {ID: 1}}
	list[0].Purged.At = 2
	isLeftAfterErasing := func(name string) bool {
		must(0, os.Mkdir(filepath.Join(s.Config.Dir, name), 0o700))
		must(0, s.Erase(list))
		_, err := os.Stat(filepath.Join(s.Config.Dir, name))
		return err == nil
	}
	if isLeftAfterErasing(consensus.AsideLogPrefix+"1") || isLeftAfterErasing(stagingDir) {
		t.Error("it is still there")
	}
	if !isLeftAfterErasing(consensus.AsideLogPrefix + "2") {
		t.Error("a log from after the purge is gone")
	}
}
