package link

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"crest/internal/link/budget"
	"crest/internal/model/config"
)

// council stands in for the hubs' consensus.
type council struct {
	mu      sync.Mutex
	leader  int
	records [][]byte // a whole one, and the changes
	savedAt []time.Time
	written int // bytes, in all
	// commit is how long a record takes to save.
	commit time.Duration
	ports  [3]*Port
	// strangers keeps the fleet from the hubs that do not lead.
	strangers bool
	// standsBy gives the followers a way to the leader, which names the next of them as its successor.
	standsBy bool
	// ledBefore is as in HubOptions.
	ledBefore bool
}

type seat struct {
	*council
	hub int
}

func (s seat) Leads() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.leader == s.hub
}

func (s seat) LoadBudgets() (log budget.Log, leased bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, record := range s.records {
		log.Changes = append(log.Changes, budget.Saved{Record: record, Age: time.Since(s.savedAt[i])})
	}
	return budget.Log{Whole: log.Changes[0], Changes: log.Changes[1:]}, true
}

func (s seat) SaveBudgets(record []byte, whole bool) error {
	if time.Sleep(s.commit); !s.Leads() {
		return errors.New("not the leader")
	}
	s.add(record, whole)
	return nil
}

func (c *council) add(record []byte, whole bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if whole {
		c.records, c.savedAt = nil, nil
	}
	c.records, c.savedAt, c.written = append(c.records, record), append(c.savedAt, time.Now()), c.written+len(record)
}

// seat makes a hub the leader, or none for -1. The one before runs on, unaware.
func (c *council) seat(hub int) seat {
	c.mu.Lock()
	c.leader = hub
	first := c.records == nil
	c.mu.Unlock()
	if first {
		c.add(nil, true)
	}
	if hub >= 0 {
		c.add(nil, false)
	}
	return seat{c, hub}
}

func (r *rig) fleet() (fleet []config.Enrolled) {
	for _, s := range r.sites {
		fleet = append(fleet, s.Enrolled)
	}
	return fleet
}

func (r *rig) elect(c *council, hub int) {
	known := r.fleet
	if c.strangers {
		known = nil
	}
	for i, port := range c.ports {
		if port == nil {
			c.ports[i] = must(openPort("", r.network.open(hubPort+i, nil), r.hubKeyFile(i), known))
			r.t.Cleanup(func() { c.ports[i].Close() })
		}
	}
	listener := must(Listen(HubOptions{
		Port: c.ports[hub], Dir: r.t.TempDir(), Epoch: r.epoch, Cloudlets: r.fleet(), Now: time.Now, Leadership: c.seat(hub), LedBefore: c.ledBefore, OutKbps: r.hubKbps,
	}))
	r.t.Cleanup(func() { listener.Close() })
	if r.hub = listener; c.standsBy {
		for follower := range c.ports {
			if follower != hub {
				c.forward(r.t, follower, hub)
			}
		}
		must(0, listener.NameSuccessor(r.hubKeys[(hub+1)%3]))
	}
}

func TestHubsInTurnShareOneBudget(t *testing.T) {
	simulate(t, time.Minute, func(t *testing.T, r *rig) {
		s, c := r.add(64, 24_000, satellite(64, 0)), &council{}
		s.restart(hubPort, hubPort+1, hubPort+2)
		began := time.Now()
		for hub := range 3 {
			r.elect(c, hub)
			_, down := s.connect(2 * time.Minute)
			if err := down.Send(junk(1, 100_000)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(10 * time.Second)
		}
		if sent := s.down.since(began); sent < 50_000 {
			t.Errorf("only %d bytes were sent, so the budget was not put to the test", sent)
		}
	})
}

// stayLinked has a cloudlet say hello on each new link, as the product does.
func (s *site) stayLinked(ctx context.Context) {
	for conn, err := s.dialer.Dial(ctx); err == nil; conn, err = s.dialer.Dial(ctx) {
		_ = conn.SendUrgent(make([]byte, 40))
		<-conn.Done()
	}
}

// awaitFleet returns how long each cloudlet takes to be heard by the hub, and fails the test after a minute.
func (r *rig) awaitFleet() (delays []time.Duration) {
	start, ctx := time.Now(), r.within(time.Minute)
	hub, spoke := r.hub, make(chan string, 4*len(r.sites))
	go func() {
		for conn, err := hub.Accept(ctx); err == nil; conn, err = hub.Accept(ctx) {
			go func() {
				if _, err := conn.Receive(ctx); err == nil {
					spoke <- conn.Peer()
				}
			}()
		}
	}()
	for came := map[string]bool{}; len(came) < len(r.sites); {
		select {
		case id := <-spoke:
			if !came[id] {
				came[id], delays = true, append(delays, time.Since(start))
			}
		case <-ctx.Done():
			r.t.Fatalf("only %d came", len(came))
		}
	}
	return delays
}

func TestAFleetThatHasBeenIdleFindsTheNewLeaderAtTheCut(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		c := &council{}
		for range 50 {
			s := r.add(64, 12_000, satellite(64, 0.02))
			s.restart(hubPort, hubPort+1, hubPort+2)
			go s.stayLinked(t.Context())
		}
		r.elect(c, 0)
		time.Sleep(time.Until(time.Now().Truncate(daily).Add(3 * daily)))
		r.elect(c, 1)
		if p90 := quantile(r.awaitFleet(), 0.9); p90 > 2*time.Second {
			t.Errorf("a tenth took over %v", p90)
		}
	})
}

func TestAThousandCloudletsOnSmallBudgetsFollowANewLeaderAtOnce(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		c := &council{}
		for range 1000 {
			s := r.add(64, 12_000, satellite(64, 0.02))
			s.restart(hubPort, hubPort+1, hubPort+2)
		}
		r.elect(c, 0)
		for _, s := range r.sites {
			go s.stayLinked(t.Context())
		}
		time.Sleep(time.Until(time.Now().Truncate(daily).Add(daily + time.Second)))
		r.elect(c, 1)
		delays := r.awaitFleet()
		t.Logf("linked again after a median of %v, p99 %v, at worst %v", quantile(delays, 0.5), quantile(delays, 0.99), quantile(delays, 1))
		if quantile(delays, 0.9) > time.Second || quantile(delays, 1) > 3*time.Second {
			t.Error("too slow")
		}
	})
}

// meanBytes returns what a link has been offered since t, both ways.
func (r *rig) meanBytes(t time.Time) (bytes int) {
	for _, s := range r.sites {
		bytes += s.up.since(t) + s.down.since(t)
	}
	return bytes / len(r.sites)
}

func TestANewLeaderHasEveryPushOneRoundTripLaterWhoeverSpeaksFirst(t *testing.T) {
	for _, hubAsks := range []bool{false, true} {
		simulate(t, daily, func(t *testing.T, r *rig) {
			for range 50 {
				r.add(64, 12_000, satellite(64, 0.02))
			}
			delays, bytes := failover{hubAsks: hubAsks}.play(r, 3)
			if worst := quantile(delays, 1) - electionTakes; worst > 1100*time.Millisecond || bytes > 7000 {
				t.Errorf("it took %v after the election, and %d bytes", worst, bytes)
			}
		})
	}
}

func TestANewLeaderSpeaksBeforeItHasSavedAnythingAndThenSavesOnlyWhatChanges(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		c := &council{commit: 5 * time.Second}
		for range 100 {
			s := r.add(64, 12_000, satellite(64, 0))
			s.restart(hubPort, hubPort+1, hubPort+2)
			go s.stayLinked(t.Context())
		}
		r.elect(c, 0)
		time.Sleep(time.Until(time.Now().Truncate(daily).Add(daily)))
		r.elect(c, 1)
		if worst := quantile(r.awaitFleet(), 1); worst > time.Second {
			t.Errorf("the fleet took %v", worst)
		}
		time.Sleep(20 * time.Second)
		c.mu.Lock()
		whole, before := len(c.records[0]), c.written
		c.mu.Unlock()
		must(0, r.hub.fleet.named("p0").conn().Send(make([]byte, 5000)))
		time.Sleep(20 * time.Second)
		c.mu.Lock()
		defer c.mu.Unlock()
		if added := c.written - before; added == 0 || added > whole/10 {
			t.Errorf("one busy link added %d bytes to a record of %d", added, whole)
		}
	})
}

func TestALeaderThatDiesAfterAnAcknowledgementIsNoticed(t *testing.T) {
	for after := 400 * time.Millisecond; after < 6*time.Second; after += 400 * time.Millisecond {
		simulate(t, daily, func(t *testing.T, r *rig) {
			s, c := r.add(64, 0, satellite(64, 0)), &council{}
			s.restart(hubPort, hubPort+1, hubPort+2)
			r.elect(c, 0)
			up, down := s.connect(10 * time.Second)
			cut := time.Now().Truncate(daily).Add(daily)
			time.Sleep(time.Until(cut))
			r.pass(up, down, 100, time.Second)
			time.Sleep(time.Until(cut.Add(after)))
			r.elect(c, 1)
			if _, err := up.Receive(r.within(6 * time.Second)); !errors.Is(err, errMoved) {
				t.Errorf("with the leader gone %v after the cut: %v", after, err)
			}
		})
	}
}

func TestALeaderMayFailAtAnyPointOfAHandshake(t *testing.T) {
	for after := time.Duration(0); after < 4*time.Second; after += 200 * time.Millisecond {
		simulate(t, daily, func(t *testing.T, r *rig) {
			s, c := r.add(64, 0, satellite(64, 0)), &council{}
			s.restart(hubPort, hubPort+1, hubPort+2)
			r.elect(c, 0)
			dialled := make(chan error)
			go func() {
				_, err := s.dialer.Dial(r.within(after + 15*time.Second))
				dialled <- err
			}()
			time.Sleep(after)
			r.elect(c, 1)
			if err := <-dialled; err != nil {
				t.Errorf("with the leader gone after %v: %v", after, err)
			}
		})
	}
}

func TestARevokedCloudletGetsNoReply(t *testing.T) {
	simulate(t, time.Second, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		r.startHub()
		up, _ := s.connect(3 * time.Second)
		r.hub.Revoke(s.ID)
		if _, err := up.Receive(r.within(time.Second)); !errors.Is(err, errPeerClosed) {
			t.Errorf("its link gave %v", err)
		}
		revoked := time.Now()
		if _, err := s.dialer.Dial(r.within(time.Minute)); err == nil || s.down.since(revoked) > 0 {
			t.Errorf("dialling gave %v, and the hub sent %d bytes", err, s.down.since(revoked))
		}
	})
}
