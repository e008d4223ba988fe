package link

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/config"
)

// crowd is a fleet of which some share a line, and its connections.
type crowd struct {
	*rig
	line       *path
	ups, downs []*Conn
}

// sharing describes that line. It is a terminal unless all of the fleet are behind it.
type sharing struct {
	fleet, behind int
	// kbps is toward the cloudlets, and upKbps from them.
	kbps, upKbps float64
	queue        time.Duration
	declared     bool
	// options, if set, may change those of a cloudlet behind a declared terminal.
	options func(i int, o *CloudletOptions)
}

func (s sharing) String() string {
	return fmt.Sprintf("%d of %d behind %v kbps, queue %v, declared %v", s.behind, s.fleet, s.kbps, s.queue, s.declared)
}

// shapeAt gives the line a part of its rate. Its queue holds as many bytes as before.
func (s sharing) shapeAt(line *path, part float64) {
	for d, kbps := range map[*direction]float64{&line.down: s.kbps, &line.up: s.upKbps} {
		d.set(shape{kbps: kbps * part, queue: int(kbps * bytesPerKbit * s.queue.Seconds())})
	}
}

func (s sharing) gather(r *rig) *crowd {
	c := &crowd{rig: r, line: newPath(0, shape{})}
	s.shapeAt(c.line, 1)
	for i := range s.fleet {
		kbps, meshed := float64(int(64)<<(i%4)), i < s.behind && s.behind < s.fleet
		own := satellite(kbps, 0.02)
		if meshed {
			kbps, own.kbps = s.kbps, 20_000
		}
		site := r.add(kbps, 0, own)
		if i < s.behind {
			site.beyond = c.line
		}
		if meshed && s.declared {
			site.Terminal = config.Terminal{ID: "t", Kbps: s.kbps, Cloudlets: s.behind}
			if s.options != nil {
				site.options = func(o *CloudletOptions) { s.options(i, o) }
			}
			site.restart(hubPort)
		}
	}
	if s.declared && s.behind == s.fleet {
		r.hubKbps = s.kbps
	}
	r.startHub()
	for _, site := range r.sites {
		up, down := site.connect(time.Minute)
		c.ups, c.downs = append(c.ups, up), append(c.downs, down)
	}
	time.Sleep(time.Minute)
	return c
}

// exchange puts a question to every cloudlet at once, and returns how long each answer took.
func (c *crowd) exchange(question int) []time.Duration {
	took, start := make([]time.Duration, len(c.sites)), time.Now()
	ctx := c.within(daily)
	var all sync.WaitGroup
	for i, up := range c.ups {
		all.Go(func() {
			_ = c.downs[i].SendUrgent(make([]byte, question))
			_, _ = up.Receive(ctx)
			_ = up.SendUrgent(make([]byte, 300))
			if _, err := c.downs[i].Receive(ctx); err != nil {
				c.t.Errorf("%s lost its connection: %v", c.sites[i].ID, err)
			}
			took[i] = time.Since(start).Round(10 * time.Millisecond)
		})
	}
	if all.Wait(); c.t.Failed() {
		c.t.FailNow()
	}
	return took
}

// onEachSharing runs a test on lines that are declared and on lines that are not. With -compare there are more.
func onEachSharing(t *testing.T, epoch time.Duration, test func(*testing.T, sharing, *crowd)) {
	sharings := []sharing{
		{fleet: 40, behind: 40, kbps: 51.2, upKbps: 200, queue: time.Second},
		{fleet: 40, behind: 20, kbps: 128, upKbps: 128, queue: 8 * time.Second},
	}
	if *compare {
		sharings = append(sharings,
			sharing{fleet: 40, behind: 40, kbps: 51.2, upKbps: 200, queue: 8 * time.Second},
			sharing{fleet: 100, behind: 100, kbps: 256, upKbps: 1000, queue: 100 * time.Millisecond},
			sharing{fleet: 100, behind: 100, kbps: 256, upKbps: 1000, queue: time.Second},
			sharing{fleet: 40, behind: 20, kbps: 128, upKbps: 128, queue: time.Second})
	}
	for _, declared := range []bool{true, false} {
		for _, s := range sharings {
			s.declared = declared
			t.Run(s.String(), func(t *testing.T) {
				t.Parallel()
				simulate(t, epoch, func(t *testing.T, r *rig) { test(t, s, s.gather(r)) })
			})
		}
	}
}

// The line slows to an eighth for three exchanges, as in heavy rain.
func TestASharedLineIsKeptBusyAndNeverSwamped(t *testing.T) {
	const question, headers = 1200, 150
	onEachSharing(t, daily, func(t *testing.T, s sharing, c *crowd) {
		// Each is a multiple of the least that an exchange needs.
		var times, bytes []float64
		for _, part := range []float64{1, 1, 1, 0.125, 0.125, 0.125, 1, 1} {
			s.shapeAt(c.line, part)
			start := time.Now()
			took := slices.Max(c.exchange(question))
			time.Sleep(daily - time.Since(start))
			needed := s.behind * (question + headers)
			least := airtime(needed, s.kbps*part*bytesPerKbit) + 800*time.Millisecond
			times, bytes = append(times, took.Seconds()/least.Seconds()), append(bytes, float64(c.line.down.since(start))/float64(needed))
		}
		t.Logf("%v: time %.2f %.1f, bytes %.2f %.1f", s, mean(times), times, mean(bytes), bytes)
		if mean(times) > 3 || mean(bytes) > 4.5 {
			t.Error("that is too much")
		}
	})
}

func mean(values []float64) (m float64) {
	for _, v := range values {
		m += v / float64(len(values))
	}
	return m
}

func TestTheRankingGoesFirstOnALineFullOfPhotos(t *testing.T) {
	onEachSharing(t, time.Minute, func(t *testing.T, s sharing, c *crowd) {
		c.exchange(1200)
		start := time.Now()
		var floods []func() int
		for _, up := range c.ups[:s.behind] {
			floods = append(floods, flood(up, c.downs[len(floods)]))
		}
		var delays []time.Duration
		for range 3 {
			time.Sleep(20 * time.Second)
			time.Sleep(c.epoch - time.Duration(time.Now().Add(hubSkew).UnixNano())%c.epoch)
			delays = append(delays, slices.Max(c.exchange(60)))
		}
		carries := time.Since(start).Seconds() * s.upKbps * bytesPerKbit
		var parts []float64
		for _, arrived := range floods {
			parts = append(parts, float64(arrived()*s.behind)/carries)
		}
		offered := float64(c.line.up.since(start)) / carries
		t.Logf("%v: exchanges %v; photos got %.2f of a fair share, and at least %.2f; the line was offered %.2f", s, delays, mean(parts), slices.Min(parts), offered)
		if quantile(delays, 0.5) > 5*time.Second || mean(parts) < 0.4 || slices.Min(parts) < 0.15 || offered > 1.3 {
			t.Error("the line is not shared well")
		}
	})
}

func TestASwampedTerminalDelaysNoOtherCloudlet(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := sharing{fleet: 24, behind: 20, kbps: 128, upKbps: 128, queue: 2 * time.Second, declared: true}
		c := s.gather(r)
		s.shapeAt(c.line, 0.125)
		for range 3 {
			if took := c.exchange(1200); quantile(took[s.behind:], 0.5) > 1200*time.Millisecond {
				t.Errorf("the others took %v", took[s.behind:])
			}
		}
	})
}

func TestALinkThatIsSeldomUpIsFoundWithinSeconds(t *testing.T) {
	for _, down := range []time.Duration{100 * time.Second, 570 * time.Second} {
		simulateAs(t, down.String(), daily, func(t *testing.T, r *rig) {
			s := r.add(64, 0, satellite(64, 0))
			r.startHub()
			up, atHub := s.connect(time.Minute)
			for range 5 {
				s.set(shape{cut: true})
				_ = up.Send([]byte("waiting"))
				time.Sleep(down)
				if s.set(satellite(64, 0)); up.Err() != nil {
					up, atHub = s.connect(6 * time.Second)
				} else {
					r.expect(atHub, []byte("waiting"), 6*time.Second)
				}
				time.Sleep(25 * time.Second)
			}
		})
	}
}

// Each cloudlet has a sample to send on every new connection, as to a real hub.
func TestAMeshInTheRainFollowsANewLeaderOnce(t *testing.T) {
	const cloudlets, sample, kbps = 10, 4000, 24
	simulate(t, 10*time.Second, func(t *testing.T, r *rig) {
		c, terminal := &council{}, newPath(0, shape{kbps: 128, queue: 64_000})
		var connections atomic.Int32
		for range cloudlets {
			s := r.add(128, 0, satellite(20_000, 0.02))
			s.beyond, s.Terminal = terminal, config.Terminal{ID: "t", Kbps: 128, Cloudlets: cloudlets}
			s.restart(hubPort, hubPort+1, hubPort+2)
			go func() {
				for conn, err := s.dialer.Dial(t.Context()); err == nil; conn, err = s.dialer.Dial(t.Context()) {
					connections.Add(1)
					for _ = conn.SendUrgent(make([]byte, sample)); sleep.For(conn.Context(), time.Until(time.Now().Truncate(r.epoch).Add(r.epoch))); {
						_ = conn.SendUrgent(make([]byte, 300))
					}
				}
			}()
		}
		r.elect(c, 0)
		time.Sleep(time.Minute)
		terminal.set(shape{kbps: kbps, queue: 64_000})
		c.seat(-1)
		time.Sleep(electionTakes)
		connections.Store(0)
		start := time.Now()
		r.elect(c, 1)
		time.AfterFunc(2*time.Second, func() { c.forward(t, 2, 1) })
		var sampled sync.Map
		go func() {
			for conn, err := r.hub.Accept(t.Context()); err == nil; conn, err = r.hub.Accept(t.Context()) {
				conn.Handle(func(msg []byte, _ error) {
					if len(msg) == sample {
						sampled.Store(conn.Peer(), time.Since(start))
					}
				})
			}
		}()
		time.Sleep(2 * time.Minute)
		var took []time.Duration
		for _, after := range sampled.Range {
			took = append(took, after.(time.Duration))
		}
		least := airtime(cloudlets*sample, kbps*bytesPerKbit)
		t.Logf("%d samples on %d connections, the last after %v; their bytes take %v; %d went up", len(took), connections.Load(), slices.Max(append(took, 0)), least, terminal.up.since(start))
		if len(took) < cloudlets || connections.Load() > cloudlets+2 || slices.Max(took) > 3*least {
			t.Error("the mesh has not settled")
		}
	})
}

// A stall of the hub's machine looks like a line that has all but stopped. The cloudlets' calls go on, and their acknowledgements alone exceed the least rate.
func TestAHubRegainsItsRateAfterAStall(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Minute} {
		for _, calling := range []bool{true, false} {
			simulateAs(t, fmt.Sprint("pause ", pause, ", calls ", calling), daily, func(t *testing.T, r *rig) {
				s := sharing{fleet: 50, behind: 50, kbps: 100_000, upKbps: 100_000, queue: time.Second}
				c := s.gather(r)
				c.exchange(1200)
				for i, up := range c.ups {
					c.downs[i].HandleDispatches(func([]byte, error) {})
					go func() {
						for calling && sleep.For(up.Context(), time.Second) {
							_ = up.SendDispatch(make([]byte, 100), false)
						}
					}()
				}
				time.Sleep(10 * time.Second)
				c.line.down.set(shape{kbps: 4, queue: 5000})
				for _, down := range c.downs {
					_ = down.SendDispatch(make([]byte, 60), false)
				}
				time.Sleep(10 * time.Second)
				s.shapeAt(c.line, 1)
				time.Sleep(10*time.Second + pause)
				took, limit := quantile(c.exchange(1200), 0.9), 15*time.Second
				if pause > 0 {
					limit = 3 * time.Second
				}
				if t.Log(took); took > limit {
					t.Errorf("wanted at most %v", limit)
				}
			})
		}
	}
}
