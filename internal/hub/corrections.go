package hub

import (
	"crest/internal/hub/matchmaker"
	"crest/internal/model/config"
)

func (h *hub) newMatchmaker() *matchmaker.Matchmaker {
	m := matchmaker.New(h.ledger.FirstRules().Settings.Epoch(), h.clock.now, func(cloudlet string) config.Uplink {
		member, _ := h.ledger.Member(cloudlet) // Only a member has a link.
		return member.Uplink
	})
	m.Losses = func() int { return len(h.ledger.Losses()) }
	return m
}
