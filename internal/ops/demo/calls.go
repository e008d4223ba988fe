package demo

import (
	"context"
	"encoding/json"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/calls"
	"crest/internal/model/report"
	"crest/internal/ops/rehearsal"
)

// callForHelp has one household call, which no ranking will show, and says when the board has it.
func (d *demo) callForHelp(ctx context.Context, sender *rehearsal.Sender, reader *rehearsal.Reader, at time.Time) {
	if !sleep.Until(ctx, at) {
		return
	}
	cloudlet := d.storm.Fleet.Producers[cloudlets-1]
	help := report.Report{
		ID: "attic", Reporter: "one-household", Text: "4 of us trapped in the attic, water rising, baby not breathing", Contact: "555-0100",
		Location: &report.Location{Lat: cloudlet.Lat + 0.02, Lon: cloudlet.Lon + 0.02, AccuracyM: 20},
	}
	sender.Send(ctx, &rehearsal.Delivery{Producer: cloudlet.ID, Report: help, Due: at})
	for sleep.For(ctx, poll/2) {
		var page struct {
			Calls  []calls.Row
			Counts calls.Counts
		}
		if body, err := reader.Get(ctx, "/v1/calls"); err != nil || json.Unmarshal(body, &page) != nil {
			continue // a hub that ends stops the demo
		}
		for _, row := range page.Calls {
			if row.Reporter == help.Reporter {
				d.say.Printf("\n>>> One household tells %s: %q. That will never rank,\n    but %.1f s later it is call %s on the board's Calls page, one of %d open.",
					cloudlet.ID, help.Text, time.Since(at).Seconds(), row.ID, page.Counts.Open)
				return
			}
		}
	}
}
