package sim

import (
	"slices"
	"testing"
	"time"

	"crest/internal/model/rules"
	"crest/internal/workload/generate"
)

// BenchmarkAfterTheLastPush reports the hub's real time from the last answer to the ranking, for 400 cloudlets in shortened
// epochs. The load is a quarter of the daily one, which leaves the samples about as large.
func BenchmarkAfterTheLastPush(b *testing.B) {
	const short, epochs = 20 * time.Second, 6
	o := generate.Daily()
	o.Seed, o.ReportsPerHour, o.Duration = 77, o.ReportsPerHour/4, epochs*o.Epoch
	w, err := generate.New(o)
	if err != nil {
		b.Fatal(err)
	}
	s := Scenario{Fleet: w.Fleet}
	if s.Rules, err = (rules.Sources{Fleet: w.Fleet, Epoch: short, Window: "6", K: 25}).Assemble(); err != nil {
		b.Fatal(err)
	}
	for r := range w.Reports() {
		r.Received = o.Start.Add(r.Received.Sub(o.Start) / (o.Epoch / short))
		s.Reports = append(s.Reports, r.Line)
	}
	result, err := Run(s)
	if err != nil {
		b.Fatal(err)
	}
	var last []time.Duration
	for i, took := range result.Computing[:epochs] {
		b.Log(took.Last, result.Published[i].Effort.Timeline())
		last = append(last, took.Last)
	}
	slices.Sort(last)
	b.ReportMetric(last[len(last)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(0, "ns/op")
}
