package deploy

import (
	"errors"
	"os"
	"strings"

	"crest/internal/base/authority"
	"crest/internal/model/config"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
)

// replaceStolenHub follows docs/hubs.md, when h0 has gone with its disk.
func (d *deployment) replaceStolenHub() {
	d.crest("enrol", "p1", "--kbps", "2000", "--hub", d.hub.URL(), "--token", d.cluster.Token)
	if p1 := must(config.LoadCloudlet(d.path("p1.json"))); p1.HTTP != d.address(10) || p1.Cluster != d.cluster.ID {
		d.Errorf("a new cloudlet has its form at %q, in cluster %q", p1.HTTP, p1.Cluster)
	}
	d.crest("retire", "p1", "--dir", "d")
	d.crest("backup", "backup", "--dir", "d")
	d.crest("reissue", "--stolen", "h0", "--dir", "d")
	d.crest("check", "--dir", "d")
	old := d.cluster
	if d.cluster = must(cluster.Load(d.path("d"))); d.cluster.ID != old.ID {
		d.Error("the cluster's ID has changed")
	}
	d.hub = client.New(old.Hubs[0].URL, d.cluster.Token)
	if _, err := d.hub.Status(d.Context()); !errors.Is(err, authority.ErrUntrusted) {
		d.Errorf("a hub with the old certificate gave %v", err)
	}

	for _, stop := range d.stops {
		stop()
	}
	must(0, os.RemoveAll(d.path("machines/h0")))
	d.stops["p0"] = d.run("p0", "cloudlet", "d/config/cloudlets/p0.json")
	if d.startHubs(); len(old.Hubs) == 1 {
		d.eventually("the hub asks for a restore", func() bool {
			_, err := d.hub.Status(d.Context())
			return err != nil && strings.Contains(err.Error(), "crest restore")
		})
		d.stops["h0"]()
		d.crest("restore", "backup", "--config", "machines/h0/node.json")
		d.startHubs()
	}
	if top := d.await(d.hub, "[p0] [] 2").Events[0]; top.ID != "E-1" {
		d.Errorf("the event is now %s", top.ID)
	}
	secret, _, _ := strings.Cut(old.Token, ".")
	_, pin, _ := strings.Cut(d.cluster.Token, ".")
	d.refused("not a hub of this token's cluster", "fleet", "--hub", d.hub.URL(), "--token", old.Token)
	d.refused("missing or wrong", "fleet", "--hub", d.hub.URL(), "--token", secret+"."+pin)
}
