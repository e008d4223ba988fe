package consensus

import (
	"slices"
	"testing"
)

func TestAHubGoesOnLeadingOnceEveryOtherIsRemovedAndTurnedOff(t *testing.T) {
	t.Parallel()
	nodes := startAll(t, settings(t))
	for epoch := int64(10); len(nodes) > 1; epoch++ {
		leaving := (publish(t, nodes, epoch) + 1) % len(nodes)
		removed := nodes[leaving]
		nodes = slices.Delete(nodes, leaving, leaving+1)
		until(t, "the hub is removed", func() bool {
			_, err := nodes[0].Change(t.Context(), Change{Remove: removed.Network.Self})
			return err == nil
		})
		for _, n := range nodes {
			until(t, "the others know of that", func() bool { return len(n.Network.Roster().Hubs) == len(nodes) })
		}
		removed.stop()
	}
	publish(t, nodes, 20)
	until(t, "the last hub holds the lead", nodes[0].Leads)
}
