package consensus

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"crest/internal/model/ranking"
)

func TestAnEmptiedHubVotesBeforeItHasItsHistory(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	nodes := startAll(t, hubs)
	for epoch := range int64(50) {
		publish(t, nodes, 10+epoch)
	}
	for _, n := range nodes {
		awaitEpoch(t, n, 59)
		must(0, n.Ledger.Seal(t.Context()))
		compact(n)
	}
	fresh := emptyOne(t, hubs, nodes, 60)
	other := slices.IndexFunc(nodes, func(n running) bool { return n.Node != fresh.Node })
	nodes[other].stop()
	publish(t, slices.Delete(nodes, other, other+1), 61)
	if _, err := fresh.Ledger.Ranking(10); !errors.Is(err, ranking.ErrFetching) {
		t.Fatalf("a ranking that it lacks gives %v", err)
	}
	var keeping sync.WaitGroup
	t.Cleanup(keeping.Wait)
	keeping.Go(func() { fresh.Ledger.KeepHistory(t.Context()) })
	until(t, "it has that ranking", func() bool { _, err := fresh.Ledger.Ranking(10); return err == nil })
}
