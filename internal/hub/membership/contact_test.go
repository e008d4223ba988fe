package membership

import (
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/consensus"
	lt "crest/internal/hub/ledger/ledgertest"
)

func TestARestartDoesNotRenewACutOffHubsTrustInTokens(t *testing.T) {
	h := &Service{Ledger: lt.Open(t, t.TempDir()), Node: new(consensus.Node), StartedAt: time.Now()}
	next := lt.Next(h.Ledger, lt.Epoch, "a")
	next.Ranking.PublishedAt = h.StartedAt.Add(-2 * access.TrustedFor)
	lt.Commit(t, h.Ledger, next)
	if got := h.UncheckedFor(); got < access.TrustedFor {
		t.Errorf("its tokens count as checked %v ago", got)
	}
}
