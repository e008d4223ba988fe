package edge

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/link/budget"
)

// spareFile, beside the witness of one of several hubs, holds its budget.Spare.
const spareFile = "link-budget-copy"

// sparePatience is how long the largest copy takes on the slowest link between hubs.
const sparePatience = 20 * time.Second

var askSpare = peers.Method[struct{}, budget.Saved]("/budgets")

// OpenSpare opens this hub's copy of the link budgets, and offers it to the other hubs.
func OpenSpare(ctx context.Context, dir string, copied bool, hubLedger *ledger.Ledger, network *peers.Network) (*budget.Spare, error) {
	path, epoch := filepath.Join(dir, spareFile), hubLedger.FirstRules().Settings.Epoch()
	spare, err := budget.OpenSpare(path, epoch, copied, func() []budget.Saved { return otherSpares(ctx, hubLedger, network) })
	if err == nil {
		askSpare.Serve(network, func(struct{}) (budget.Saved, error) { return spare.Saved(), nil })
	}
	return spare, err
}

// otherSpares asks every other hub. A cluster that has ranked nothing does not wait long for one that has yet to start.
func otherSpares(ctx context.Context, hubLedger *ledger.Ledger, network *peers.Network) []budget.Saved {
	patience := sparePatience
	if hubLedger.Latest() == nil {
		patience = peers.Timeout
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	others := network.Others()
	spares := make([]budget.Saved, len(others))
	var asking sync.WaitGroup
	for i, other := range others {
		asking.Go(func() { spares[i], _ = askSpare.Await(ctx, network, other, struct{}{}) }) // an empty one is the worst case
	}
	asking.Wait()
	return spares
}
