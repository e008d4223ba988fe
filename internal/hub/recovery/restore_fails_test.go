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

func TestARestoreThatOneHubCannotTakeChangesNone(t *testing.T) {
	dir := t.TempDir()
	hubs := []*config.Hub{
		{Dir: dir + "/h0", Witness: dir + "/w0", Rules: dir + "/rules.json", Key: dir + "/key"},
		{Dir: dir + "/key/no folder", Witness: dir + "/w1"},
	}
	present := lt.Open(t, hubs[0].Dir)
	lt.Commit(t, present, lt.Next(present, lt.Epoch, "a"))
	must(link.NewKey(hubs[0].Key))
	must(0, os.WriteFile(hubs[0].Rules, must(json.Marshal(present.FirstRules())), 0o600))
	must(0, errors.Join(durable.Replace(dir+"/backup", must(present.Copy()).Write), present.Close()))

	_, err := Restore(hubs, must(backup.OpenFile(must(os.Open(dir+"/backup")))), lt.During(lt.Epoch+1))
	if left := must(filepath.Glob(hubs[0].Dir + "/*")); err == nil || len(left) != 1 || filepath.Base(left[0]) != "ledger.db" {
		t.Errorf("it gave %v, and left %q", err, left)
	}
}
