package consensus

import "testing"

func TestALeadersFirstLeaseTakesNoCommitAndChangesFollowTheWholeRecord(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	nodes := []running{start(t, hubs[0]), start(t, hubs[1]), start(t, hubs[2])}
	n := nodes[publish(t, nodes, 10)]
	before, _ := n.machine.now()
	_, leased := n.LoadBudgets()
	if after, _ := n.machine.now(); !leased || after.Applied != before.Applied {
		t.Errorf("leased is %v, after %d commits", leased, after.Applied-before.Applied)
	}
	must(0, n.SaveBudgets([]byte("whole"), true))
	must(0, n.SaveBudgets([]byte("change"), false))
	log, leased := n.LoadBudgets()
	if !leased || string(log.Whole.Record) != "whole" || len(log.Changes) != 2 || string(log.Changes[0].Record) != "change" || len(log.Changes[1].Record) > 0 {
		t.Errorf("leased is %v, and the log %+v", leased, log)
	}
}
