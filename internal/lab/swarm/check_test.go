package swarm

import (
	"context"
	"fmt"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/ops/central"
	"crest/internal/ops/client"
	"crest/internal/step/tally"
)

// votes is a central.Reports, by producer.
type votes map[string][]tally.Vote

func (v votes) Windows(reader *tally.Reader, producers []ranking.StepProducer) (windows []*tally.Window, _ error) {
	for _, p := range producers {
		windows = append(windows, &tally.Window{Site: reader.Rules.Site(p.ID), Cuts: p.Cuts, Votes: v[p.ID]})
	}
	return windows, nil
}

// check holds the events and scores of every revision to the centralized computation, and returns how many revisions there were.
func check(ctx context.Context, hub *client.Client, fleet []*cloudlet) (checked int, _ error) {
	all := votes{}
	for _, c := range fleet {
		all[c.id] = c.votes
	}
	same := func(a, b ranking.Event) bool { return a.ID == b.ID && a.Score == b.Score && a.Reporters == b.Reporters }
	err := central.Follow(all, must(hub.Steps(ctx)), func(o *central.Outcome) error {
		want := &o.Ranking
		if checked++; !slices.EqualFunc(must(hub.Revision(ctx, want.Epoch, want.Revision)).Events, want.Events, same) {
			return fmt.Errorf("revision %d of epoch %d differs from the centralized computation", want.Revision, want.Epoch)
		}
		return nil
	})
	return checked, err
}
