package ranker

import (
	"errors"
	"log/slog"

	"crest/internal/base/contain"
	"crest/internal/hub/ledger"
)

// sendAhead commits a draft of the next ranking, once one is due. Hubs that stand together need none.
func (r *Ranker) sendAhead() {
	if r.HubsAreFar == nil || !r.HubsAreFar() {
		return
	}
	rehearse := r.coordinator.Rehearsal()
	if rehearse == nil {
		return
	}
	r.committer.drafting.Go(func() {
		err := contain.Run(func() error {
			p, err := rehearse()
			if err != nil {
				return err
			}
			p.Ranking.Districts = p.Districts
			return r.ledger.SendAhead(ledger.Entry{Step: p.Step, Ranking: p.Ranking, Snapshot: p.Snapshot, State: p.State, Rules: p.Rules, Marks: p.Marks})
		})
		if err != nil && !errors.Is(err, ledger.ErrStale) {
			slog.Info("the next ranking travels whole to the other hubs", "cause", err)
		}
	})
}
