package recovery

import (
	"path/filepath"
	"testing"

	"crest/internal/hub/witness"
	"crest/internal/link"
	"crest/internal/model/config"
)

func TestARestoreOnANewMachineGivesNoVoteToAHubThatNeverRan(t *testing.T) {
	cfg := &config.Hub{ID: "h0", Cluster: "ours", Key: filepath.Join(t.TempDir(), "key"), Dir: t.TempDir(), Witness: t.TempDir()}
	cfg.Enter(config.Roster{Number: 1, Founders: []string{"h0"}, Hubs: []config.Member{
		{ID: "h0", PublicKey: must(link.NewKey(cfg.Key)), State: config.Voting},
		{ID: "h1", State: config.Joining},
	}})
	w := must(witness.Open(cfg.Witness))
	defer w.Close()
	roster := must(toRestore(cfg, w, nil)).Roster()
	if len(roster.In(config.Voting)) > 1 || roster.Find("h1").State != config.Joining {
		t.Errorf("the restored hubs are %v", roster.Hubs)
	}
}
