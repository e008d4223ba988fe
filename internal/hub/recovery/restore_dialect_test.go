package recovery

import (
	"bytes"
	"testing"

	"crest/internal/base/build"
	"crest/internal/hub/backup"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
)

func TestTheSmallestBackupNamesItsDialect(t *testing.T) {
	var sent, saved bytes.Buffer
	must(0, must(backup.New(lt.Open(t, t.TempDir()), config.Roster{}, "", nil, nil)).Write(&sent))
	must(backup.Complete(&saved, &sent, nil))
	if got := must(ledger.Survey(must(backup.Open(bytes.NewReader(saved.Bytes()))).Copy())).Dialect; got != build.Dialect() {
		t.Errorf("it names dialect %d", got)
	}
}
