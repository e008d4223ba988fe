package consensus

import (
	"errors"
	"slices"
	"testing"

	"crest/internal/base/knownbug"
)

// An image of a disk's blocks brings back the witness as the very file that it was.
func TestAHubPutBackFromAnImageOfItsBlocksGivesNoVote(t *testing.T) {
	t.Parallel()
	nodes := startAll(t, forgetful(t)[1:])
	publish(t, nodes, 11)
	var wrong error
	if !slices.ContainsFunc(nodes, func(n running) bool { return len(n.Ledger.Revocations()) > 0 }) {
		wrong = errors.New("two hubs went on without a confirmed decision")
	}
	knownbug.Always(t, "hub-from-block-image", wrong)
}
