package hub

import "time"

func (h *hub) uplinkOf(cloudlet string) (epoch time.Duration, budget int64) {
	member, _ := h.ledger.Member(cloudlet)
	return h.ledger.FirstRules().Settings.Epoch(), member.BudgetBytes
}
