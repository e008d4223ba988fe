package bundles

import (
	"slices"
	"testing"

	"crest/internal/hub/api"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
)

func TestABundleGoesToACloudletThatRankingsCountAndHasOthersToFallBackOn(t *testing.T) {
	fleet, links := make([]ledger.Member, 5), map[string]api.LinkState{}
	for i, id := range []string{"home", "small", "large", "late", "lost"} {
		fleet[i].ID, fleet[i].BudgetBytes, links[id] = id, int64(12000*(i+1)), api.LinkState{Up: true}
	}
	latest := &ranking.Ranking{Missing: []ranking.Missing{{ID: "late", Reason: ranking.Late}, {ID: "lost", Reason: ranking.DataLost}}}
	if got := carriersFor("home", fleet, links, nil, latest); !slices.Equal(got, []string{"large", "small", "late", "lost"}) {
		t.Errorf("the carriers are %v", got)
	}
}
