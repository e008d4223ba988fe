package ledger_test

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
	"crest/internal/model/operation"
)

func TestARestoreInADrillForgetsNoCloudletThatHadHeardOfIt(t *testing.T) {
	drill := operation.Operation{ID: operation.ID(lt.During(lt.Epoch).UnixMilli()), Name: "drill", Drill: true, By: "Ana"}
	begin := func(l *ledger.Ledger, dir string, o operation.Operation) *ledger.Ledger {
		orFail(t, errors.Join(l.Begin(ledger.Beginning{Operation: o}), l.Close()))
		return lt.Open(t, dir)
	}
	inTheDrill := func(dir string) *ledger.Ledger {
		l := lt.Open(t, dir)
		orFail(t, l.Adopt([]config.Enrolled{{ID: "p0"}}))
		return begin(l, dir, drill)
	}
	endsWithACopyReal := func(l *ledger.Ledger, dir string) error {
		if !begin(l, dir, storm).Operations().WasPlayed(operation.Message{Home: "p0", Received: lt.During(lt.Epoch + 1)}) {
			return errors.New("a copy of an actor's report is real")
		}
		return nil
	}
	dir, backupDir := t.TempDir(), t.TempDir()
	l, restored := inTheDrill(dir), inTheDrill(backupDir)
	orFail(t, l.NoteProgress(map[string]operation.Progress{operation.CloudletNode("p0"): {Running: drill.ID}}))
	orFail(t, restored.Reincarnate(l.Reach(), lt.During(lt.Epoch+2)))
	orFail(t, endsWithACopyReal(l, dir))
	knownbug.Always(t, "restore-makes-carried-actors-real", endsWithACopyReal(restored, backupDir))
}
