package consensus

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
)

// holdings is how much of the history a hub has.
type holdings struct {
	Gaps []ledger.Gap `json:"gaps"`
	// Sorted means that its index has all of the calls.
	Sorted bool `json:"sorted"`
}

const holdingsOf peers.Method[struct{}, holdings] = "/holdings"

func (n *Node) holdings() holdings {
	return holdings{Gaps: n.Ledger.Gaps(), Sorted: n.Sorted == nil || n.Sorted()}
}

func (h *holdings) gapAt(end ledger.Point) (_ ledger.Gap, found bool) {
	if i := slices.IndexFunc(h.Gaps, func(g ledger.Gap) bool { return g.End == end }); i >= 0 {
		return h.Gaps[i], true
	}
	return ledger.Gap{}, false
}

// askHoldings returns what each of the hubs has now, or nil for one that does not answer.
func (n *Node) askHoldings(hubs []string) []*holdings {
	ctx, cancel := context.WithTimeout(context.Background(), peers.Timeout/2)
	defer cancel()
	all := make([]*holdings, len(hubs))
	var asking sync.WaitGroup
	for i, id := range hubs {
		asking.Go(func() {
			if id == n.Network.Self {
				all[i] = new(n.holdings())
			} else if theirs, err := holdingsOf.Call(ctx, n.Network, id, struct{}{}); err == nil {
				all[i] = &theirs
			}
		})
	}
	asking.Wait()
	return all
}

// lackedByAll returns the ends of the volumes of which none of some hubs has a sound file.
func lackedByAll(hubs []*holdings) (ends []ledger.Point) {
	for _, gap := range hubs[0].Gaps {
		if !slices.ContainsFunc(hubs, func(h *holdings) bool { _, lacks := h.gapAt(gap.End); return !lacks }) {
			ends = append(ends, gap.End)
		}
	}
	return ends
}

// checkHistoryStays returns an error if a hub that leaves may have something that those which stay lack. The holdings of
// a hub that does not answer are nil. force gives up only what no waiting is sure to bring.
func checkHistoryStays(id string, leaving *holdings, staying []*holdings, force bool) error {
	staying = slices.DeleteFunc(slices.Clone(staying), func(h *holdings) bool { return h == nil })
	if len(staying) == 0 {
		return fmt.Errorf("no hub that would vote without %s has said what history it has; try again", id)
	}
	lacked := lackedByAll(staying)
	if leaving == nil {
		if len(lacked) == 0 || force {
			return nil
		}
		return fmt.Errorf("%s does not answer, and may have %d files of history that the other running hubs lack; "+
			"start it, or use --force if it is gone for good", id, len(lacked))
	}
	var sound, damaged int
	for _, end := range lacked {
		if gap, lacks := leaving.gapAt(end); !lacks {
			sound++
		} else if gap.Damaged {
			damaged++
		}
	}
	aloneHasCallsSorted := leaving.Sorted && !slices.ContainsFunc(staying, func(h *holdings) bool { return h.Sorted })
	switch {
	case sound > 0:
		return fmt.Errorf("only %s has %d files of the history; wait until `crest status` shows that another hub has fetched them", id, sound)
	case damaged > 0 && !force:
		return fmt.Errorf("only %s has what is left of %d damaged files of history; put them back as `crest status` says, "+
			"or save what is left with `crest backup` at %s, and use --force", id, damaged, id)
	case len(lacked) == 0 && aloneHasCallsSorted:
		return fmt.Errorf("only %s has sorted all of the calls; wait until `crest status` shows that another hub has all of the history", id)
	}
	return nil
}
