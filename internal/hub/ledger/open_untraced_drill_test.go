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

func TestARestoreWithoutATraceTakesNoCarriedActorForReal(t *testing.T) {
	drill := operation.Operation{ID: operation.ID(lt.During(lt.Epoch).UnixMilli()), Name: "drill", Drill: true}
	inTheDrill := func(dir string) *ledger.Ledger {
		l := lt.Open(t, dir)
		orFail(t, l.Adopt([]config.Enrolled{{ID: "p0"}}))
		return switched(t, l, dir, ledger.Beginning{Operation: drill})
	}
	lost := inTheDrill(t.TempDir())
	orFail(t, lost.NoteProgress(map[string]operation.Progress{operation.CloudletNode("p0"): {Running: drill.ID}}))
	takesACopyForReal := func(trace *ledger.Trace) error {
		dir := t.TempDir()
		l := inTheDrill(dir)
		orFail(t, l.Resume(lost.Reach(), trace, lt.During(lt.Epoch+2)))
		if !switched(t, l, dir, ledger.Beginning{Operation: storm}).Operations().WasPlayed(operation.Message{Home: "p0", Received: lt.During(lt.Epoch + 1)}) {
			return errors.New("a copy of an actor's report is real")
		}
		return nil
	}
	orFail(t, takesACopyForReal(lost.Trace()))
	knownbug.Always(t, "untraced-restore-makes-actors-real", takesACopyForReal(nil))
}
