package hub

import (
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/consensus"
	lt "crest/internal/hub/ledger/ledgertest"
)

func TestARestartDoesNotRenewACutOffHubsTrustInTokens(t *testing.T) {
	h := &hub{ledger: lt.Open(t, t.TempDir()), node: new(consensus.Node), startedAt: time.Now()}
	next := lt.Next(h.ledger, lt.Epoch, "a")
	next.Ranking.PublishedAt = h.startedAt.Add(-2 * access.TrustedFor)
	lt.Commit(t, h.ledger, next)
	if got := h.uncheckedFor(); got < access.TrustedFor {
		t.Errorf("its tokens count as checked %v ago", got)
	}
}
