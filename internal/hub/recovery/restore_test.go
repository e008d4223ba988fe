package recovery

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"crest/internal/base/durable"
	"crest/internal/hub/backup"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/link"
	"crest/internal/model/config"
)

func TestABackupInsideTheHubsFolderIsRestored(t *testing.T) {
	hubLedger := lt.Open(t, t.TempDir())
	lt.Commit(t, hubLedger, lt.Next(hubLedger, lt.Epoch, "a"))
	cfg := &config.Hub{Dir: t.TempDir(), Witness: t.TempDir(), Rules: filepath.Join(t.TempDir(), "rules.json")}
	cfg.Key = filepath.Join(t.TempDir(), "key")
	must(link.NewKey(cfg.Key))
	file := filepath.Join(cfg.Dir, "monday")
	err := errors.Join(os.WriteFile(cfg.Rules, must(json.Marshal(hubLedger.FirstRules())), 0o600), durable.Replace(file, must(hubLedger.Copy()).Write))
	if err != nil {
		t.Fatal(err)
	}
	must(Restore([]*config.Hub{cfg}, must(backup.OpenFile(must(os.Open(file)))), lt.During(lt.Epoch+1)))
	s := &Service{Config: cfg, Ledger: lt.Open(t, cfg.Dir)}
	if err := s.loadBackup(); err != nil || s.Ledger.Latest() == nil || s.Ledger.Latest().Epoch != lt.Epoch {
		t.Errorf("the hub starts with %+v (%v)", s.Ledger.Latest(), err)
	}
}
