package consensus

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/witness"
)

// seedWitness gives a hub without a witness one that covers whatever it may have
// promised. It promised that to some other hub, so it must hear from them all.
//
// A new cluster then begins only once all are seeded. One that was seeded later could
// not tell itself from a replacement, and would owe entries that it never had.
func (n *Node) seedWitness(ctx context.Context) error {
	for tries := 1; ; tries++ {
		all, silent, unseeded := n.othersRecords()
		mine, awaited := n.Witness.Record(), unseeded
		switch {
		case !mine.Seeded && len(silent) == 0:
			all.Seeded = true
			if err := n.Witness.Raise(all); err != nil {
				return err
			}
			continue
		case !mine.Seeded:
			awaited = silent
		case mine.Term > 0 || all.Term > 0 || len(unseeded) == 0:
			return nil
		}
		if tries%100 == 0 {
			slog.Warn("a new or replaced hub must hear from every other hub before it takes part", "waiting_for", awaited)
		}
		if !sleep.For(ctx, 50*time.Millisecond) {
			return nil
		}
	}
}

// othersRecords joins the other hubs' witnesses. unseeded includes the silent.
func (n *Node) othersRecords() (all witness.Record, silent, unseeded []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, s := range n.heard {
		all = all.Join(s.Witness)
	}
	silent = slices.DeleteFunc(slices.Clone(n.Network.Others), func(id string) bool { _, ok := n.heard[id]; return ok })
	unseeded = slices.DeleteFunc(slices.Clone(n.Network.Others), func(id string) bool { return n.heard[id].Witness.Seeded })
	return all, silent, unseeded
}
