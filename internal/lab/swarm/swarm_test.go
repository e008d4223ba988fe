package swarm

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"crest/internal/base/sleep"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
	"crest/internal/ops/cluster/clustertest"
	"crest/internal/rounds"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

var (
	program = flag.String("crest", "", "the hubs' program (default: built from this checkout)")
	kind    = flag.String("case", "daily", "the workload: daily, state or region. Their links are all alike here")
	size    = flag.Int("cloudlets", 10_000, "the size of the fleet")
	epochs  = flag.Int("epochs", 8, "how many epochs to run, of which the first two are not timed")
	length  = flag.Duration("epoch", 20*time.Second, "the length of an epoch, which must divide five minutes")
	load    = flag.Int("reports-per-hour", 0, "the load (default: the case's)")
	allBusy = flag.Bool("all-busy", false, "let no cloudlet send its votes in place of its sums")
	killAt  = flag.Int("kill-at", 0, "kill the leading hub at the end of this epoch")

	pauseEvery = flag.Int("pause-every", 0, "pause the leading hub at the end of one timed epoch in so many")
	threads    = flag.Int("hub-threads", 8, "each hub's GOMAXPROCS")
	hubTrip    = flag.Duration("hub-rtt", 0, "the round trip between hubs, without loss")
	dropping   = flag.Float64("dropping", 0.01, "the share of the fleet that loses its link around each timed cut")
	seed       = flag.Uint64("seed", 1, "the workload's seed")
)

var cases = map[string]generate.Options{"daily": generate.Daily(), "state": generate.State(), "region": generate.Region(generate.Peak)}

const (
	warmUp  = 2
	downFor = 10 * time.Second
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// BenchmarkSwarm runs three hubs under a case's load, five minutes of it in each epoch. Around each timed cut
// some of the fleet loses its link. It reports the delay until a ranking has all the rest, and what the busiest hub used.
func BenchmarkSwarm(b *testing.B) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	defer debug.SetGCPercent(debug.SetGCPercent(300)) // One heap for all cloudlets would else stall them together.
	o, dir, epoch := cases[*kind], b.TempDir(), *length
	o.Cloudlets, o.ReportsPerHour, o.Duration = *size, cmp.Or(*load, o.ReportsPerHour), time.Duration(*epochs)*o.Epoch
	o.Seed, o.Dark, o.Meshed, o.Slow = *seed, 0, 0, 0
	w := must(generate.New(o))
	must(0, w.WriteSetting(dir))
	if *program == "" {
		*program = clustertest.Build(b)
	}
	sources := rules.Sources{Fleet: w.Fleet, PlacesFile: filepath.Join(dir, workload.PlacesFile), Epoch: epoch, Window: "6", K: 25}
	if o.Districts > 0 {
		sources.DistrictsFile, sources.DistrictK = filepath.Join(dir, workload.DistrictsFile), 10
	}
	c := must(cluster.Init(cluster.Plan{Dir: filepath.Join(dir, "cluster"), Program: *program, Hubs: 3, Sources: sources}))
	if *hubTrip > 0 {
		setApart(b, c.Hubs, *hubTrip)
	}
	first := must(rules.Load(c.FirstRules()))
	fleet := readFleet(w, first)

	b.Setenv("GOMAXPROCS", fmt.Sprint(*threads))
	hubsOnly := *c
	hubsOnly.Cloudlets = nil
	hubs := must(cluster.Start(&hubsOnly, cluster.Supervision{OnCrash: func(err error) { b.Error(err) }}))
	defer hubs.Stop()
	ctx, stop := context.WithCancel(b.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	dialers := dial(b, c, fleet)

	start := first.Settings.EpochOf(time.Now().Add(epoch/4)) + 1
	for i, cloudlet := range fleet {
		for n, t := range cloudlet.received {
			cloudlet.received[n] = first.Settings.End(start - 1).Add(t.Sub(o.Start) / (o.Epoch / epoch))
		}
		running.Go(func() { cloudlet.run(ctx, dialers[i]) })
	}
	var delays []time.Duration
	var used usage
	var reader *client.Client
	for n := range *epochs {
		number := start + int64(n)
		end, failed := first.Settings.End(number), map[string]bool{}
		for i := 0; n >= warmUp && i < int(*dropping*float64(*size)); i++ {
			victim, at := fleet[rand.IntN(*size)], time.Until(end)-rand.N(time.Second)
			failed[victim.id] = true
			time.AfterFunc(at, func() { victim.down.Store(true) })
			time.AfterFunc(at+downFor, func() { victim.down.Store(false) })
		}
		sleep.Until(ctx, end.Add(-time.Second))
		used.sample(n > warmUp)
		leader := slices.IndexFunc(c.Hubs, func(h cluster.Node) bool {
			return h.ID == must(client.New(c.Hubs[0].URL, c.Token).Status(ctx)).Leader
		})
		if sleep.Until(ctx, end); n+1 == *killAt {
			hubs.Hubs[leader].Kill()
			time.AfterFunc(downFor, hubs.Hubs[leader].Revive)
		} else if *pauseEvery > 0 && n >= warmUp && (n+1)%*pauseEvery == 0 {
			hubs.Hubs[leader].Pause()
			time.AfterFunc(downFor, hubs.Hubs[leader].Resume)
		}
		reader = client.New(c.Hubs[(leader+1)%3].URL, c.Token)
		delay := awaitRanking(ctx, reader, number, end, failed)
		if fmt.Printf("epoch %d: %.2f s, %d MB, %.0f CPU-s so far\n", n+1, delay.Seconds(), used.peakBytes/1e6, used.cpu); n >= warmUp {
			delays = append(delays, delay)
		}
	}
	used.sample(false)
	for _, hub := range hubs.Hubs {
		for line := range strings.Lines(string(must(os.ReadFile(hub.Log)))) {
			if _, after, found := strings.Cut(line, `"msg":"published",`); found && testing.Verbose() {
				fmt.Print(hub.ID, " ", after)
			}
		}
	}
	slices.Sort(delays)
	b.ReportMetric(delays[len(delays)/2].Seconds(), "median-s")
	b.ReportMetric(slices.Max(delays).Seconds(), "worst-s")
	b.ReportMetric(used.cpu/float64(max(len(delays)-1, 1)), "cpu-s/epoch")
	b.ReportMetric(float64(used.peakBytes)/1e6, "peak-MB")
	b.ReportMetric(0, "ns/op")
	stop()
	b.ReportMetric(float64(must(check(b.Context(), reader, fleet))), "rankings-checked")
}

func readFleet(w *generate.Workload, first *rules.Rules) (fleet []*cloudlet) {
	logs := map[string][]workload.Line{}
	for r := range w.Reports() {
		logs[r.Producer] = append(logs[r.Producer], r.Line)
	}
	reader, library, frame, words := tally.NewReader(first), rounds.NewLibrary(), first.Frame(), must(rounds.Compact(first))
	fleet = make([]*cloudlet, len(w.Fleet.Producers))
	parallel.Each(len(fleet), func(i int) {
		id := w.Fleet.Producers[i].ID
		c := &cloudlet{id: id, settings: first.Settings, responder: rounds.NewResponderWith(id, library, frame, rounds.Sets{}, words, nil)}
		for n, line := range logs[id] {
			if vote, counts := reader.Vote(id, first.Site(id), uint64(n+1), &line.Report); counts {
				c.votes = append(c.votes, vote)
			}
			c.received = append(c.received, line.Received)
		}
		fleet[i] = c
	})
	return fleet
}

func dial(b *testing.B, c *cluster.Cluster, fleet []*cloudlet) []*link.Dialer {
	var addresses []string
	for _, hub := range c.Hubs {
		addresses = append(addresses, hub.Link)
	}
	gateways := make([]*gateway, 1000)
	for i := range gateways {
		gateways[i] = &gateway{UDPConn: must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
		b.Cleanup(func() { gateways[i].Close() })
		go gateways[i].read()
	}
	dialers := make([]*link.Dialer, len(fleet))
	var mu sync.Mutex
	alike := map[[2]byte]int{}
	parallel.Each(len(fleet), func(i int) {
		cfg := must(config.LoadCloudlet(c.Cloudlets[i].Config))
		key := must(config.ParsePublicKey(must(link.PublicKey(cfg.Key))))
		// With no record beside its key, a cloudlet holds one file open and not two.
		must(0, os.Mkdir(strings.TrimSuffix(cfg.Key, ".key")+".budget", 0o700))
		mu.Lock()
		g := gateways[(int(key[0]&0x7f)<<8+int(key[1])+alike[hintOf(key)])%len(gateways)]
		alike[hintOf(key)]++
		mu.Unlock()
		dialers[i] = must(link.NewDialer(link.CloudletOptions{
			Hubs: addresses, KeyFile: cfg.Key, Dir: cfg.Dir, HubKeys: cfg.HubKeys, Epoch: *length, Uplink: cfg.Uplink, MemoFile: filepath.Join(cfg.Dir, "never", "kept"),
			OpenSocket: func() (net.PacketConn, error) { return g.open(key, &fleet[i].down), nil },
		}))
	})
	return dialers
}

// awaitRanking returns how long after its end an epoch had a ranking that lacks only failed cloudlets.
func awaitRanking(ctx context.Context, hub *client.Client, number int64, end time.Time, failed map[string]bool) time.Duration {
	healthy := func(m ranking.Missing) bool { return !failed[m.ID] }
	for time.Since(end) < *length*3/4 && sleep.For(ctx, 25*time.Millisecond) {
		if r, err := hub.Ranking(ctx, number); err == nil && !slices.ContainsFunc(r.Missing, healthy) {
			break
		}
	}
	return time.Since(end)
}

// usage is that of the busiest child process, from one sample to the next.
type usage struct {
	cpu       float64
	peakBytes uint64
	last      map[int]float64
}

func (u *usage) sample(timed bool) {
	now, busiest := map[int]float64{}, 0.0
	for _, p := range must(procfs.AllProcs()) {
		if stat, err := p.Stat(); err == nil && stat.PPID == os.Getpid() {
			status, _ := p.NewStatus()
			now[p.PID], u.peakBytes = stat.CPUTime(), max(u.peakBytes, status.VmHWM)
			busiest = max(busiest, now[p.PID]-u.last[p.PID])
		}
	}
	if u.last = now; timed {
		u.cpu += busiest
	}
}
