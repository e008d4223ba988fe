package calls

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

// BenchmarkSwitch reads and checks so many open calls, of which one in ten has a decision.
func BenchmarkSwitch(b *testing.B) {
	for _, open := range []uint64{5000, 50_000} {
		b.Run(fmt.Sprint(open), func(b *testing.B) {
			db := check(openStore(b.TempDir()))
			defer db.Close()
			at, known, all := head{}, newMemo(), make([]call.Call, open)
			take := func(e *call.Entry) {
				e.Format = call.Format
				must(update(db, func(x index) { newSorter(x, &at, known).take(e) }))
			}
			for n := range open {
				c := call.Call{Seq: n + 1, Origin: report.OriginID{Producer: "p1", Boot: 1, Counter: n + 1}, Received: noon.Add(time.Duration(n) * time.Millisecond)}
				c.Key, c.Reporter, c.House = call.KeyOf(c.Origin), fmt.Sprint("phone ", n), fmt.Sprintf("#%d oak", n)
				c.Text, c.Place = "We are trapped at "+c.House, c.House
				all[n] = c
			}
			for some := range slices.Chunk(all, callsPerEntry) {
				take(&call.Entry{Deliveries: []call.Delivery{{Producer: "p1", Batch: call.Batch{Calls: some}}}})
			}
			for _, c := range all[:open/10] {
				d := &call.Decision{By: "lee", Owner: new("Boat 3"), Effect: call.Effect{Key: c.Seq, Order: c.Seq}}
				d.Add(call.Cover{State: call.Acknowledged}, call.Ref{Key: c.Key})
				take(&call.Entry{Decision: d, Again: true})
			}
			for b.Loop() {
				began, left := time.Now(), index{stored: db}.unfinished(Choice{})
				b.ReportMetric(time.Since(began).Seconds(), "s-reading")
				if changed := check(left.Changed()); changed != nil {
					b.Fatal(changed)
				}
				b.ReportMetric(float64(len(check(json.Marshal(left.Journal(noon)))))/float64(open), "B/call")
			}
		})
	}
}
