package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// The gazetteer takes the line for seconds, while the hub already follows its leader.
func TestARestartedHubLacksNothingOnceItStopsReturning(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	newMesh(t, hubs)
	nodes := startAll(t, hubs)
	leader := publish(t, nodes, 10)
	away := (leader + 1) % 3
	awaitEpoch(t, nodes[away], 10)
	nodes[away].stop()
	others, change := slices.Delete(slices.Clone(nodes), away, away+1), gazetteer(rand.New(rand.NewPCG(1, 0)), 15_000)
	until(t, "the gazetteer is committed", func() bool { _, err := nodes[leader].Ledger.SetRules(change); return err == nil })
	publish(t, others, 11)

	back := start(t, hubs[away])
	until(t, "the hub answers", func() bool {
		isInTouch := back.Hears(others[0].Network.Self) || back.Hears(others[1].Network.Self)
		s := back.Status()
		return isInTouch && !s.CatchingUp && !s.Returning
	})
	if got := back.Ledger.Latest().Epoch; got != 11 {
		t.Errorf("it answers with epoch %d, though 11 was committed before it started", got)
	}
}

func TestAHubThatRestartsCutOffAnswersWithWhatItHas(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	nodes := startAll(t, hubs)
	publish(t, nodes, 10)
	awaitEpoch(t, nodes[0], 10)
	for _, n := range nodes {
		n.stop()
	}
	alone := start(t, hubs[0])
	until(t, "the hub answers", func() bool { s := alone.Status(); return !s.CatchingUp && !s.Returning })
	if s := alone.Status(); !s.FreshAt.IsZero() {
		t.Errorf("it takes itself for fresh: %+v", s)
	}
}
