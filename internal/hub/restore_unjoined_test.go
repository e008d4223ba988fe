package hub

import (
	"fmt"
	"path/filepath"
	"testing"

	"crest/internal/base/knownbug"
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
	h := must(newHub(cfg))
	h.witness = must(witness.Open(cfg.Witness))
	defer h.witness.Close()
	must(0, refound(cfg, h.witness))
	must(0, h.takeStanding())

	var wrong error
	if voters := h.roster().In(config.Voting); len(voters) > 1 {
		wrong = fmt.Errorf("the restored hub waits for all of %v", voters)
	}
	knownbug.Always(t, "restore-waits-for-hub-that-never-ran", wrong)
}
