package consensus

import (
	"errors"
	"testing"
)

// A hub asks as soon as its ledger is open. If it were told no then, it would start again a second time, out of its turn.
func TestAHubThatStartsAgainToForgetIsNeverToldThatItHasNot(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	nodes := []running{start(t, hubs[0]), start(t, hubs[1]), start(t, hubs[2])}
	follower := (publish(t, nodes, 10) + 1) % 3
	until(t, "the follower is ready to forget", func() bool { return errors.Is(nodes[follower].Forget("drill"), ErrForgetting) })
	nodes[follower].stop()
	if n := start(t, hubs[follower]); !n.HasForgotten(t.Context(), "drill") {
		t.Error("it has not forgotten")
	}
}
