package consensus

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/hub/ledger"
)

// An image of a disk's blocks brings back the witness as the very file that it was.
func TestAHubPutBackFromAnImageOfItsBlocksGivesNoVote(t *testing.T) {
	t.Parallel()
	hubs := stopped(t)
	witnessFile, disk := filepath.Join(hubs[1].Witness, "witness.db"), t.TempDir()
	witnessed := must(os.ReadFile(witnessFile))
	must(0, os.CopyFS(disk, os.DirFS(hubs[1].Dir)))

	nodes := startAll(t, hubs[:2])
	until(t, "a decision is confirmed", func() bool {
		_, err := nodes[0].Ledger.Revoke(ledger.Revocation{Cloudlet: "p0", By: "ops"})
		return err == nil
	})
	for _, n := range nodes {
		n.stop()
	}
	must(0, errors.Join(os.RemoveAll(hubs[1].Dir), os.CopyFS(hubs[1].Dir, os.DirFS(disk)), os.WriteFile(witnessFile, witnessed, 0o600)))

	nodes = startAll(t, hubs[1:])
	publish(t, nodes, 11)
	var wrong error
	if !slices.ContainsFunc(nodes, func(n running) bool { return len(n.Ledger.Revocations()) > 0 }) {
		wrong = errors.New("two hubs went on without a confirmed decision")
	}
	knownbug.Always(t, "hub-from-block-image", wrong)
}
