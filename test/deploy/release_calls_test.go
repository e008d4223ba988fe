package deploy

import (
	"encoding/json"
	"os"
	"slices"

	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
)

type callRow struct{ ID, State, Text string }

// upgradeWithCalls runs a cluster that commit 62bce8a left, in the archive of that name. Its rulings
// renamed E-1, merged E-3 into E-2 and resolved E-4. One call is open and one closed. One of E-1's
// two photos is hidden, and p2 is revoked.
func (r *rig) upgradeWithCalls(name string, fromBackup bool) {
	r.unpack("62bce8a", name)
	old, facts := &released{rig: r, name: name}, must(os.ReadFile(r.path(name, "facts.json")))
	var was struct{ Calls []callRow }
	must(0, json.Unmarshal(facts, old))
	must(0, json.Unmarshal(facts, &was))
	r.prepare(name, fromBackup)
	c := must(cluster.Load(r.path(name)))
	stop := r.start(c)
	old.hub = client.New(c.Hubs[0].URL, c.Token)

	if got, want := rows(r.await(old.hub, "[p0 p1] [p2] 16")), rows(&old.Latest); !slices.Equal(got, want) {
		r.Errorf("the events were %q, and are %q", want, got)
	}
	old.checkRecord("rename[E-1] false merge[E-2 E-3] false resolve[E-4] false")
	old.checkPhotos(fromBackup)
	old.checkTokens()
	r.checkUpgraded(c, old.hub, !fromBackup)
	for _, want := range was.Calls {
		awaitCall(old, want.ID, want)
	}
	r.report(c.Cloudlets[0].URL, "x")
	if top := r.await(old.hub, "[p0 p1] [p2] 17").Events[0]; top.ID != "E-1" || top.Title != "Old Bridge" {
		r.Errorf("a new report went to %s, %q", top.ID, top.Title)
	}
	stop()
	r.verifyUpgraded(name)
}
