package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/access"
	"crest/internal/model/district"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
	"crest/internal/ops/rehearsal"
	"crest/internal/workload"
)

// parish is a district, with the IDs of the cloudlets that stand in it.
type parish struct {
	id, name  string
	cloudlets []string
}

// findParishes names each cloudlet after its parish, and keeps the parishes that have any, the smallest first.
func (d *demo) findParishes(file string) error {
	districts, err := district.Read(file)
	if err != nil {
		return err
	}
	for _, each := range districts.All() {
		d.parishes = append(d.parishes, parish{id: each.ID, name: each.Name})
	}
	for i, p := range d.storm.Fleet.Producers {
		home := &d.parishes[districts.Grid().At(geo.FromDegrees(p.Lat, p.Lon))]
		home.cloudlets = append(home.cloudlets, p.ID)
		d.storm.Fleet.Producers[i].Name = fmt.Sprintf("%s shelter %d", home.name, len(home.cloudlets))
	}
	d.parishes = slices.DeleteFunc(d.parishes, func(p parish) bool { return len(p.cloudlets) == 0 })
	slices.SortStableFunc(d.parishes, func(a, b parish) int { return len(a.cloudlets) - len(b.cloudlets) })
	return nil
}

// showParish gives the smallest parish a commander of its own, and prints its ranking of an epoch that ends at or after a time.
func (d *demo) showParish(ctx context.Context, c *cluster.Cluster, at time.Time) {
	const leaders = 3
	p, reader, hub := d.parishes[0], rehearsal.NewReader(c), c.Hubs[0].URL
	for sleep.For(ctx, poll) {
		var r ranking.Ranking
		if body, err := reader.Get(ctx, "/v1/districts/"+p.id+"/rankings/latest"); err != nil || json.Unmarshal(body, &r) != nil || r.EndsAt.Before(at) || len(r.Events) == 0 {
			continue // a hub that ends stops the demo
		}
		var text strings.Builder
		fmt.Fprintf(&text, "\n>>> The top 25 is filled by the towns, so each of the %d parishes has its own ranking. These lead in %s, the smallest:", parishes, p.name)
		for _, e := range r.Events[:min(len(r.Events), leaders)] {
			fmt.Fprintf(&text, "\n    %d. %s, score %d: %s", e.Rank, e.ID, e.Score, titled(e))
		}
		holder := access.Holder{Name: p.name + " commander", Role: access.Commander, Districts: access.Districts{p.id}}
		if token, err := client.New(hub, c.Token).CreateToken(ctx, holder, "the demo", ""); err == nil {
			fmt.Fprintf(&text, "\n    Its commander's board shows only that parish: %s/#token=%s", hub, token)
		}
		d.say.Print(text.String())
		return
	}
}

// cutOff cuts the links of the parish whose turn it is, or without parishes that of one cloudlet.
func (d *demo) cutOff(ctx context.Context, rig *rehearsal.Rig, turn int, lap rehearsal.Timeline) {
	middleOf := func(epoch time.Duration) time.Time { return lap.At(epoch*stormEpoch - stormEpoch/2) }
	if !sleep.Until(ctx, middleOf(cutInEpoch)) {
		return
	}
	ids := []string{d.storm.Fleet.Producers[turn%cloudlets].ID}
	subject, list := "The link of "+ids[0], ""
	if !d.NoParishes {
		p := d.parishes[turn%len(d.parishes)]
		ids, subject, list = p.cloudlets, "The parish of "+p.name, " off: "+strings.Join(p.cloudlets, ", ")
	}
	d.say.Printf("\n>>> %s is cut%s. It keeps taking reports, and rankings will say that they lack it.", subject, list)
	var links sync.WaitGroup
	for _, id := range ids {
		links.Go(func() {
			rig.Inject(ctx, rehearsal.Outage{Producer: id, Fault: workload.Cut, From: middleOf(cutInEpoch), To: middleOf(healInEpoch)})
		})
	}
	if links.Wait(); ctx.Err() == nil {
		d.say.Printf("\n>>> %s is back. The rankings that lacked it will be revised.", subject)
	}
}
