package custody

import (
	"context"
	"slices"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// FollowBranch stands in for a Desk at a node that is cut off, which moves and renews no copies.
// The copies that counted when it began do so while its rankings lack their first cloudlet.
func FollowBranch(ctx context.Context, branch *ledger.Ledger, now func() time.Time) error {
	carried := branch.FirstRules().Carried
	for last := inBranch(carried, nil); len(carried) > 0 && ctx.Err() == nil; {
		changed := branch.Changed()
		if next := inBranch(carried, branch.Latest()); !slices.Equal(next, last) {
			if err := branch.SetCustody(next, now()); err != nil {
				return err
			}
			last = next
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

func inBranch(carried []rules.Carried, latest *ranking.Ranking) (all []ledger.Custody) {
	for _, c := range carried {
		isHome := func(p ranking.Producer) bool { return p.ID == c.First.Producer }
		if !c.IsAway() {
			all = append(all, ledger.Custody{Run: c.Run, Home: ledger.HomeHasThem, Faded: c.CountedBy == "", Aged: c.Aged})
		} else if latest != nil && slices.ContainsFunc(latest.Producers, isHome) {
			all = append(all, ledger.Custody{Run: c.Run, Home: ledger.HomeHasThem})
		} else {
			all = append(all, ledger.Custody{Run: c.Run, Home: ledger.HomeAway, Carrier: c.CountedBy})
		}
	}
	return all
}
