package calls

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/calls"
	"crest/internal/hub/inquiry"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/ops/cluster"
	"crest/internal/ops/cluster/clustertest"
	"crest/internal/ops/rehearsal"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

var (
	cloudlets = flag.Int("cloudlets", 6, "each has the daily case's mean load")
	hubs      = flag.Int("hubs", 1, "")
	epochs    = flag.Int("epochs", 3, "")
	epoch     = flag.Duration("epoch", 5*time.Second, "")
	share     = flag.Float64("share", 0.1, "of the reports, each of which brings a household's call with it; the goal's is 0.02")
	flood     = flag.Int("flood", 50, "calls a second from one device, each from a new place")
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func percentiles(all []time.Duration) (p50, p99 time.Duration, words string) {
	if slices.Sort(all); len(all) == 0 {
		return 0, 0, "none"
	}
	p50, p99 = all[len(all)/2], all[len(all)*99/100]
	return p50, p99, fmt.Sprintf("median %.2f s, p99 %.2f s, worst %.2f s, of %d", p50.Seconds(), p99.Seconds(), all[len(all)-1].Seconds(), len(all))
}

// The households' calls come on top of those that the generated storm holds.
func TestCallsReachTheBoardWithinSecondsWhileADeviceFloods(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster of real processes")
	}
	options, dir := generate.Daily(), t.TempDir()
	options.ReportsPerHour, options.Cloudlets = options.ReportsPerHour**cloudlets/options.Cloudlets, *cloudlets
	options.Seed, options.Epoch, options.Duration = 17, *epoch, time.Duration(*epochs)**epoch
	storm := must(generate.New(options))
	must(0, storm.WriteSetting(dir))
	c := must(cluster.Init(cluster.Plan{
		Dir: filepath.Join(dir, "cluster"), Program: clustertest.Build(t), Hubs: *hubs,
		Sources: rules.Sources{PlacesFile: filepath.Join(dir, workload.PlacesFile), Fleet: storm.Fleet, Epoch: *epoch, Window: "6", K: 25},
	}))
	rig := must(rehearsal.Start(t.Context(), c, storm.Fleet, rehearsal.Conditions{Seed: 17}, func(err error) { t.Error(err) }))
	defer rig.Stop()
	timeline := rehearsal.Timeline{Origin: options.Start, WorkloadEpoch: *epoch, Start: rehearsal.EpochStart(time.Now().Add(*epoch+3*time.Second), *epoch), Epoch: *epoch, Epochs: *epochs}
	ctx, stop := context.WithTimeout(t.Context(), time.Until(timeline.End())+time.Minute)
	defer stop()
	sender, reader := rehearsal.NewSender(c.Cloudlets, func(*rehearsal.Delivery) {}), rehearsal.NewReader(c)

	var unseen sync.Map // when each household called
	var clients sync.WaitGroup
	house := func(n int, who string, lon float64) report.Report {
		return report.Report{
			ID: fmt.Sprint(who, n), Reporter: who, Text: "We are trapped in the attic and the water is rising, my mother cannot breathe, please send a boat", Danger: true,
			Location: &report.Location{Lat: 28.5003 + float64(n/100)*0.003, Lon: lon + float64(n%100)*0.003, AccuracyM: 20},
		}
	}
	// The flood is at the cloudlet with the slowest link, where a tenth of the households call too.
	slowest := storm.Fleet.Producers[0]
	for _, p := range storm.Fleet.Producers {
		if p.Kbps < slowest.Kbps {
			slowest = p
		}
	}
	clients.Go(func() {
		for n := 0; *flood > 0 && time.Now().Before(timeline.End()) && sleep.Until(ctx, timeline.Start.Add(time.Duration(n)*time.Second/time.Duration(*flood))); n++ {
			sender.Send(ctx, &rehearsal.Delivery{Producer: slowest.ID, Report: house(n, "flooder", -91.5003), Due: time.Now()})
		}
	})
	reports := 0
	clients.Go(func() {
		dice := rand.New(rand.NewPCG(17, 0))
		_ = timeline.Replay(ctx, func(fn func(workload.Line) error) error { // it ends only with ctx
			for r := range storm.Reports() {
				if err := fn(r.Line); err != nil {
					return err
				}
			}
			return nil
		}, func(line workload.Line, due time.Time) {
			sender.Send(ctx, &rehearsal.Delivery{Producer: line.Producer, Report: line.Report, Due: due})
			if reports++; dice.Float64() < *share {
				if dice.IntN(10) == 0 {
					line.Producer = slowest.ID
				}
				help := house(int(float64(reports)**share*5), fmt.Sprint("household-", reports), -91.0003)
				help.Location.Lon -= float64(reports%20) * 0.5
				unseen.Store(help.Reporter, time.Now())
				sender.Send(ctx, &rehearsal.Delivery{Producer: line.Producer, Report: help, Due: due})
			}
		})
	})

	var delays []time.Duration
	var page struct {
		Calls  []calls.Row
		Counts struct {
			calls.Counts
			Waiting int
		}
	}
	for left := true; (left || time.Now().Before(timeline.End())) && sleep.For(ctx, 100*time.Millisecond); {
		page.Calls, left = nil, false
		must(0, json.Unmarshal(must(reader.Get(ctx, "/v1/calls?limit=100")), &page))
		for _, row := range page.Calls {
			for _, past := range row.History {
				if sent, ok := unseen.LoadAndDelete(past.Reporter); ok {
					delays = append(delays, time.Since(sent.(time.Time)))
				}
			}
		}
		unseen.Range(func(any, any) bool { left = true; return false })
	}
	clients.Wait()
	_, p99, words := percentiles(delays)
	if t.Logf("%d reports; from sending a call to the board: %s; %+v", reports, words, page.Counts); ctx.Err() != nil || p99 > 5*time.Second || len(delays) == 0 && *share > 0 {
		t.Fatal("a call was late, or never came")
	}

	var rankings, pages []time.Duration
	sleep.For(ctx, 2*time.Second)
	latest := must(reader.Latest(ctx))
	for back := range int64(*epochs - 1) {
		r := must(reader.Ranking(ctx, latest.Epoch-back))
		rankings = append(rankings, r.PublishedAt.Sub(r.EndsAt))
	}
	for _, e := range latest.Events[:min(len(latest.Events), 2**epochs)] {
		var first inquiry.Page
		asked := time.Now()
		if must(0, json.Unmarshal(must(reader.Get(ctx, "/v1/events/"+e.ID+"/reports")), &first)); len(first.Reports) == 0 || first.Complete && first.Epoch == latest.Epoch && uint64(first.Total) < e.Reporters {
			t.Errorf("%s has %d reporters, and its page %d reports of %d", e.ID, e.Reporters, len(first.Reports), first.Total)
		} else if !first.Complete {
			t.Logf("%s lacks %v", e.ID, first.Missing)
		}
		pages = append(pages, time.Since(asked))
	}
	_, _, words = percentiles(rankings)
	t.Log("ranking delay:", words)
	p50, _, words := percentiles(pages)
	if t.Log("an event's first page of reports:", words); p50 > 3*time.Second {
		t.Error("that is too slow")
	}
}
