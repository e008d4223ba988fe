package alarm

import (
	"context"
	"encoding/json"
	"flag"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/hub/calls"
	"crest/internal/link"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/dispatch"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/ops/netem"
	"crest/internal/step/tally"
	"crest/internal/workload/generate"
)

var (
	trafficCase      = flag.String("traffic", "daily", "the case to replay: daily, state, region, lull or idle")
	trafficCloudlets = flag.Int("traffic-cloudlets", 2, "how many cloudlets replay it")
	trafficEpochs    = flag.Int("traffic-epochs", 1, "how many epochs are measured")
	trafficWarmUp    = flag.Int("traffic-warm-up", 0, "how many epochs go before those")
	trafficJournal   = flag.String("traffic-journal", "", "a file for the journal, as JSON, which calls.BenchmarkAJournal reads")
	trafficSeed      = flag.Uint64("traffic-seed", 1, "the seed of the workload and of the losses")
)

// Real alarms, links and a real leader carry a generated workload's calls in virtual time. With -v it prints what each kind of message costs.
func TestAWorkloadsCallsArriveInTime(t *testing.T) {
	o := map[string]generate.Options{
		"daily": generate.Daily(), "state": generate.State(), "region": generate.Region(generate.Peak), "lull": generate.Region(generate.Lull), "idle": generate.Daily(),
	}[*trafficCase]
	o.Seed, o.Duration, o.Dark = *trafficSeed, time.Duration(*trafficWarmUp+*trafficEpochs)*o.Epoch, 0
	o.ReportsPerHour, o.Districts = o.ReportsPerHour**trafficCloudlets/o.Cloudlets, max(o.Districts**trafficCloudlets/o.Cloudlets, min(o.Districts, 2))
	o.Cloudlets = *trafficCloudlets
	w := must(generate.New(o))
	reports := slices.Collect(w.Reports())
	if *trafficCase == "idle" {
		reports = nil
	}
	synctest.Test(t, func(t *testing.T) {
		uplinks := map[string]config.Uplink{}
		for _, p := range w.Fleet.Producers {
			uplinks[p.ID] = config.Uplink{Kbps: p.Kbps, BudgetBytes: int64(p.Kbps * 100 * o.Epoch.Seconds())}
		}
		f := newLinkedFleet(t, uplinks)
		time.Sleep(o.Epoch)
		began, warmUp := time.Now(), time.Duration(*trafficWarmUp)*o.Epoch
		time.AfterFunc(warmUp, f.meter.reset)
		for _, r := range reports {
			time.Sleep(time.Until(began.Add(r.Received.Sub(o.Start))))
			f.save(r.Producer, r.Report)
		}
		time.Sleep(time.Until(began.Add(o.Duration)))
		counted := f.meter.read()
		time.Sleep(time.Minute)
		for _, name := range slices.Sorted(maps.Keys(counted)) {
			t.Logf("%-28s %9.1f", name, float64(counted[name])/float64(o.Cloudlets**trafficEpochs))
		}
		if *trafficJournal != "" {
			must(0, os.WriteFile(*trafficJournal, must(json.Marshal(f.journal.entries)), 0o600))
		}
		for class, waits := range f.waits() {
			limit := map[string]time.Duration{"grave": 5 * time.Second, "call": 5 * time.Second}[class]
			p99 := waits[len(waits)*99/100]
			t.Logf("%-12s %6d: median %v, p99 %v, worst %v", class, len(waits), waits[len(waits)/2], p99, waits[len(waits)-1])
			if limit > 0 && p99 > limit {
				t.Errorf("the p99 of a %s is over %v", class, limit)
			}
		}
		if lacking := f.lacking(); len(lacking) > 0 {
			t.Errorf("these calls have not come: %+v", lacking)
		}
	})
}

// A cloudlet returns from a cut with a backlog of pleas. With -v it prints how long they take.
func TestABacklogDrainsAtTheRateOfItsLink(t *testing.T) {
	o := generate.Daily()
	o.Cloudlets, o.ReportsPerHour = 1, 18_000
	reports := slices.Collect(must(generate.New(o)).Reports())
	for _, c := range []struct {
		kbps   float64
		budget int64
		pleas  int
		within time.Duration
	}{{64, 12_000, 750, 45 * time.Minute}, {22, 660_000, 3000, 65 * time.Second}, {64, 1_920_000, 3000, 25 * time.Second}, {512, 15_360_000, 3000, 5 * time.Second}} {
		uplink := config.Uplink{Kbps: c.kbps, BudgetBytes: c.budget}
		synctest.Test(t, func(t *testing.T) {
			f := newLinkedFleet(t, map[string]config.Uplink{"p0": uplink})
			f.isCut.Store(true)
			for _, r := range reports {
				if len(f.owed) < c.pleas && f.alarms["p0"].reader().read(store.Saved{Report: r.Report}).Danger {
					f.save("p0", r.Report)
				}
			}
			for f.isCut.Store(false); f.journal.CallEntries() == 0; {
				time.Sleep(100 * time.Millisecond)
			}
			began := time.Now()
			for f.meter.reset(); len(f.lacking()) > 0 && time.Since(began) < 2*c.within; {
				time.Sleep(100 * time.Millisecond)
			}
			took := time.Since(began)
			if t.Logf("%.0f kbps and %d bytes an epoch: %d calls in %v; %v", uplink.Kbps, uplink.BudgetBytes, c.pleas, took, f.meter.read()); took > c.within {
				t.Error("that is over", c.within)
			}
		})
	}
}

// meter counts bytes and packets by name.
type meter struct {
	mu     sync.Mutex
	counts map[string]int
}

func (m *meter) add(name string, n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts[name] += n
}

func (m *meter) reset() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts = map[string]int{}
}

func (m *meter) read() map[string]int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.counts)
}

// linkedFleet is real alarms and a real leader on real links, which have a round trip of 600 ms and lose 2% each way.
type linkedFleet struct {
	*testing.T
	meter   *meter
	journal *journal
	alarms  map[string]*Alarm
	sockets sync.Map
	// owed has the calls that the first so many entries lack.
	owed    map[report.OriginID]report.Report
	checked uint64
	isCut   atomic.Bool
}

func newLinkedFleet(t *testing.T, uplinks map[string]config.Uplink) *linkedFleet {
	f := &linkedFleet{T: t, meter: &meter{counts: map[string]int{}}, journal: &journal{changed: make(chan struct{})}, alarms: map[string]*Alarm{}}
	f.owed = map[report.OriginID]report.Report{}
	ctx, stop := context.WithCancel(t.Context())
	dir, newest := t.TempDir(), rules.Default()
	epoch, hubKey := newest.Settings.Epoch(), must(link.NewKey(filepath.Join(dir, "hub.key")))
	var running sync.WaitGroup
	var enrolled []config.Enrolled
	for n, id := range slices.Sorted(maps.Keys(uplinks)) {
		key := filepath.Join(dir, id+".key")
		enrolled = append(enrolled, config.Enrolled{ID: id, PublicKey: must(link.NewKey(key)), Uplink: uplinks[id]})
		shape := netem.Shape{Kbps: uplinks[id].Kbps, Delay: 300 * time.Millisecond, Loss: 0.02}
		up, down := netem.NewWire(shape, *trafficSeed<<16+uint64(n), netem.Up), netem.NewWire(shape, *trafficSeed<<16+uint64(n), netem.Down)
		dialer := must(link.NewDialer(link.CloudletOptions{
			OpenSocket: func() (net.PacketConn, error) { return f.open(hubsPort+1+n, up, down), nil },
			KeyFile:    key, Dir: filepath.Join(dir, id), Hubs: []string{addressOf(hubsPort).String()}, HubKeys: []string{hubKey}, Epoch: epoch, Uplink: uplinks[id],
		}))
		log := must(store.Open(t.TempDir(), store.WithProducer(id)))
		a := New(Options{Producer: id, Log: log, Uplink: uplinks[id], Rules: func() *rules.Rules { return newest }, Scheme: func() *tally.Scheme { return nil }})
		f.alarms[id], a.Room, a.clock = a, dialer.CallRoom, func() (time.Time, bool) { return time.Now(), true }
		running.Go(func() {
			for conn, err := dialer.Dial(ctx); err == nil; conn, err = dialer.Dial(ctx) {
				dispatch.Serve(ctx, conn, func(ctx context.Context, question []byte, s dispatch.Stream) error {
					return a.Stream(ctx, question, &meteredStream{Stream: s, meter: f.meter})
				}, nil)
			}
			a.scanning.Lock()
			dialer.Close()
			log.Close()
		})
	}
	hub := must(calls.Open(t.TempDir(), f.journal))
	listener := must(link.Listen(link.HubOptions{Socket: f.open(hubsPort, nil, nil), KeyFile: filepath.Join(dir, "hub.key"), Dir: filepath.Join(dir, "hub"), Epoch: epoch, Cloudlets: enrolled, Now: time.Now}))
	collector := calls.NewCollector(hub, time.Now, nil)
	collector.Uplink = func(id string) (time.Duration, int64) { return epoch, uplinks[id].BudgetBytes }
	running.Go(func() { must(0, hub.Follow(ctx)) })
	running.Go(func() { must(0, collector.Run(ctx)) })
	running.Go(func() {
		for conn, err := listener.Accept(ctx); err == nil; conn, err = listener.Accept(ctx) {
			collector.Meet(ctx, conn.Peer(), dispatch.NewAsker(ctx, meteredLane{conn, f.meter}))
		}
	})
	t.Cleanup(func() { stop(); running.Wait(); listener.Close(); time.Sleep(time.Minute); must(0, hub.Close()) })
	return f
}

func (f *linkedFleet) save(producer string, r report.Report) {
	a := f.alarms[producer]
	must(0, a.Log.SetClock(time.Now(), time.Now(), time.Millisecond)) // A log's clock does not follow virtual time.
	f.meter.add("reports", 1)
	if seq, _, err := a.Log.Save(f.Context(), &r, nil); err == nil {
		if got := a.reader().read(must(a.Log.Get(seq))); got.Danger {
			f.owed[got.Report.Origin.ID] = got.Report
		}
	}
}

// lacking returns the calls that are saved and not committed.
func (f *linkedFleet) lacking() map[report.OriginID]report.Report {
	for ; f.checked < f.journal.CallEntries(); f.checked++ {
		for _, d := range must(f.journal.CallEntry(f.checked + 1)).Deliveries {
			for _, c := range d.Calls {
				for _, origin := range append(c.Witnesses(), c.Origin) {
					delete(f.owed, origin)
				}
			}
		}
	}
	return f.owed
}

// waits returns, for each class of message, the sorted times from its receipt to its commit.
func (f *linkedFleet) waits() map[string][]time.Duration {
	waits := map[string][]time.Duration{}
	for n := range f.journal.CallEntries() {
		e := must(f.journal.CallEntry(n + 1))
		for _, d := range e.Deliveries {
			for _, c := range d.Calls {
				waits[classOf(&c)] = append(waits[classOf(&c)], slices.Repeat([]time.Duration{e.At.Sub(c.Received).Round(time.Millisecond)}, 1+c.More)...)
			}
		}
	}
	for _, some := range waits {
		slices.Sort(some)
	}
	return waits
}

func classOf(c *call.Call) string {
	switch {
	case c.Gravity() != call.Ordinary:
		return "grave"
	case c.Says == call.Danger:
		return "call"
	case call.IsDoubt(c.Kind):
		return c.Kind
	}
	return "later word"
}

// meteredStream shares out each frame's bytes among its names and its messages.
type meteredStream struct {
	dispatch.Stream
	meter *meter
	codec call.Codec
}

func (s *meteredStream) Send(frame []byte) (int64, error) {
	f, rest := must(s.codec.Decode(frame)), len(frame)
	s.meter.add("frames up", 1)
	s.meter.add("payload up", rest)
	if f.Names != nil {
		s.meter.add("payload of names", len(new(call.Codec).Encode(&call.Frame{Names: f.Names}))-4) // A new codec gives the minute in full.
	}
	if f.Batch == nil {
		s.meter.add("frames of names alone", 1)
	} else {
		s.meter.add("stubs", len(f.Batch.Stubs))
		for _, c := range f.Batch.Calls {
			s.meter.add("messages: "+classOf(&c), 1)
		}
	}
	return s.Stream.Send(frame)
}

type meteredLane struct {
	dispatch.Lane
	meter *meter
}

func (l meteredLane) SendDispatch(msg []byte, urgent bool) error {
	l.meter.add("frames down", 1)
	l.meter.add("payload down", len(msg))
	return l.Lane.SendDispatch(msg, urgent)
}

const hubsPort = 7000

func addressOf(port int) *net.UDPAddr { return &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port} }

// socket is a net.PacketConn in memory. The hub's has no wires.
type socket struct {
	net.PacketConn
	fleet    *linkedFleet
	port     int
	mu       sync.Mutex
	up, down *netem.Wire
	in       chan packet
	open     context.Context
	close    func()
}

type packet struct {
	data []byte
	from int
}

func (f *linkedFleet) open(port int, up, down *netem.Wire) *socket {
	s := &socket{fleet: f, port: port, up: up, down: down, in: make(chan packet, 1<<12)}
	s.open, s.close = context.WithCancel(context.Background())
	f.sockets.Store(port, s)
	return s
}

func (s *socket) WriteTo(data []byte, to net.Addr) (int, error) {
	found, _ := s.fleet.sockets.Load(to.(*net.UDPAddr).Port)
	peer, there := found.(*socket)
	if !there || s.fleet.isCut.Load() {
		return len(data), nil
	}
	cloudlet, wire, way := s, s.up, "up"
	if wire == nil {
		cloudlet, wire, way = peer, peer.down, "down"
	}
	s.fleet.meter.add("IP packets "+way, 1)
	s.fleet.meter.add("IP bytes", len(data)+netem.HeaderBytes)
	cloudlet.mu.Lock()
	defer cloudlet.mu.Unlock()
	if at, arrives := wire.Carry(len(data)+netem.HeaderBytes, time.Now()); arrives {
		p := packet{slices.Clone(data), s.port}
		time.AfterFunc(time.Until(at), func() { peer.in <- p })
	}
	return len(data), nil
}

func (s *socket) ReadFrom(buf []byte) (int, net.Addr, error) {
	select {
	case p := <-s.in:
		return copy(buf, p.data), addressOf(p.from), nil
	case <-s.open.Done():
		return 0, nil, net.ErrClosed
	}
}

func (s *socket) LocalAddr() net.Addr { return addressOf(s.port) }

func (s *socket) Close() error {
	s.close()
	return nil
}
