package hub

import (
	"crest/internal/hub/calls"
	"crest/internal/model/geo"
)

func (h *hub) fleetForCalls() *calls.Fleet {
	rules, _ := h.ledger.NewestRules()
	f := &calls.Fleet{Epoch: rules.Settings.Epoch(), Sites: map[string]*geo.Point{}, Budgets: map[string]int64{}}
	for _, m := range h.ledger.Fleet() {
		f.Sites[m.ID], f.Budgets[m.ID] = rules.Site(m.ID), m.BudgetBytes
	}
	return f
}
