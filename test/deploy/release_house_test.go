package deploy

import (
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
)

// upgradeWithAHouse runs what testdata/record_house.sh made. A ruling holds only as long as its event keeps the ID.
func (r *rig) upgradeWithAHouse() {
	r.unpack("e62e221-house", "house")
	r.crest("upgrade", "--dir", "house")
	c := must(cluster.Load(r.path("house")))
	r.start(c)
	if top := r.await(client.New(c.Hubs[0].URL, c.Token), "[p0] [] 17").Events[0]; top.ID != "E-1" {
		r.Errorf("E-1 has become %s", top.ID)
	}
}
