package hub

import "crest/internal/hub/calls"

func (h *hub) fleetForCalls() *calls.Fleet {
	rules, _ := h.ledger.NewestRules()
	f := &calls.Fleet{Epoch: rules.Settings.Epoch(), Budgets: map[string]int64{}}
	for _, m := range h.ledger.Fleet() {
		f.Budgets[m.ID] = m.BudgetBytes
	}
	return f
}
