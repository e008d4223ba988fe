package hubs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"crest/internal/hub/access"
	"crest/internal/ops/cluster/clustertest"
)

func TestAMemoOfAnyLengthCrossesTheLeastBudget(t *testing.T) {
	t.Parallel()
	fleet := filepath.Join(t.TempDir(), "fleet.json")
	if err := os.WriteFile(fleet, []byte(`{"producers": [{"id": "p0", "lat": 29.1, "lon": -90.5, "kbps": 2000, "budget_bytes": 12000}]}`), 0o600); err != nil {
		t.Fatal(err)
	}
	r := start(t, clustertest.Build(t), 1, "--fleet", fleet)
	r.await(0, complete)
	stolen, backup := r.token("Laptop", access.Admin), filepath.Join(r.TempDir(), "backup")
	r.mustCrest("backup", backup)
	for i := range 200 {
		r.token(fmt.Sprint("shift ", i), access.Viewer)
		_, err := r.clients[0].RevokeToken(t.Context(), fmt.Sprint("shift ", i), "ops", "")
		r.must(err)
	}
	r.revokeToken("Laptop", stolen, 0)
	r.loseEverything()
	r.mustCrest("restore", backup)
	r.revive(0)
	r.await(0, complete)
	if r.opens(0, stolen) {
		t.Error("the restore let a revoked token in again")
	}
}
