package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/ranking"
	"crest/internal/ops/rehearsal"
)

// districtReach is from a district's cloudlet to its edge, in degrees.
const districtReach = 0.03

// askForMore waits for a ranking of an epoch that ends at or after a time, and then asks for the leaders of the district that it shows least of.
func (d *demo) askForMore(ctx context.Context, reader *rehearsal.Reader, at time.Time) {
	for sleep.For(ctx, poll) {
		latest, err := reader.Latest(ctx)
		if err != nil || latest.EndsAt.Before(at) || len(latest.Events) == 0 {
			continue
		}
		cloudlet, box := d.quietest(latest)
		path, began := fmt.Sprintf("/v1/rankings/latest?bbox=%.3f,%.3f,%.3f,%.3f&k=3", box[0], box[1], box[2], box[3]), time.Now()
		var answer ranking.Ranking
		if body, err := reader.Get(ctx, path); err != nil || json.Unmarshal(body, &answer) != nil {
			continue // a hub that ends stops the demo
		}
		var text strings.Builder
		fmt.Fprintf(&text, "\n>>> A commander asks about the quiet district around %s, as the board's Find page does: %s\n    The ranking ends at a score of %d. %.1f s later, these are the district's leaders in epoch %d, %s",
			cloudlet, path, latest.Events[len(latest.Events)-1].Score, time.Since(began).Seconds(), answer.Epoch, coverage(&answer))
		for _, e := range answer.Events {
			fmt.Fprintf(&text, "\n    %d. %s, score %d: %s", e.Rank, e.ID, e.Score, titled(e))
		}
		d.say.Print(text.String())
		return
	}
}

// quietest returns the cloudlet whose district has the least score in a ranking.
func (d *demo) quietest(r *ranking.Ranking) (id string, district ranking.Box) {
	least := uint64(math.MaxUint64)
	for _, p := range d.storm.Fleet.Producers {
		var score uint64
		for _, e := range r.Events {
			if at := e.Location; at != nil && max(math.Abs(at.Lat-p.Lat), math.Abs(at.Lon-p.Lon)) <= districtReach {
				score += e.Score
			}
		}
		if score < least {
			least, id, district = score, p.ID, ranking.Box{p.Lon - districtReach, p.Lat - districtReach, p.Lon + districtReach, p.Lat + districtReach}
		}
	}
	return id, district
}
