package hub

import (
	"context"
	"path/filepath"
	"sync"

	"crest/internal/hub/peers"
	"crest/internal/link/budget"
)

// spareFile, beside the witness of one of several hubs, holds its budget.Spare.
const spareFile = "link-budget-copy"

var askSpare = peers.Method[struct{}, budget.Saved]("/budgets")

// openSpare opens this hub's copy of the link budgets, and offers it to the other hubs.
func (h *hub) openSpare(ctx context.Context) (err error) {
	path, epoch := filepath.Join(h.cfg.Witness, spareFile), h.ledger.FirstRules().Settings.Epoch()
	h.spare, err = budget.OpenSpare(path, epoch, h.witness.Copied(), func() []budget.Saved { return h.otherSpares(ctx) })
	if err == nil {
		askSpare.Serve(h.network, func(struct{}) (budget.Saved, error) { return h.spare.Saved(), nil })
	}
	return err
}

// otherSpares asks every other hub. A cluster that has ranked nothing does not wait long for one that has yet to start.
func (h *hub) otherSpares(ctx context.Context) []budget.Saved {
	patience := tracePatience
	if h.ledger.Latest() == nil {
		patience = peers.Timeout
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	others := h.network.Others()
	spares := make([]budget.Saved, len(others))
	var asking sync.WaitGroup
	for i, other := range others {
		asking.Go(func() { spares[i], _ = askSpare.Await(ctx, h.network, other, struct{}{}) }) // an empty one is the worst case
	}
	asking.Wait()
	return spares
}
