package hub

import (
	"log/slog"

	"crest/internal/base/contain"
	"crest/internal/hub/streets"
	"crest/internal/model/call"
)

// locateCalls places calls by their addresses. No failure of that holds one up.
func (h *hub) locateCalls(cloudlet string, calls []call.Call) {
	site := h.ledger.RulesFor(h.ledger.FirstRules().Settings.EpochOf(h.clock.now())).Site(cloudlet)
	if err := contain.Run(func() error { return streets.Locate(h.cfg.AddressBook, calls, site) }); err != nil {
		slog.Warn("cannot read the address book, so calls keep the positions that they came with", "file", h.cfg.AddressBook, "error", err)
	}
}
