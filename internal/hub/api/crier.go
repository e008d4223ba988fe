package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/health"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// pulse is how often a stream counts the calls, looks for new photos and shows that the hub is alive. A ranking or a ruling does not wait for it.
const pulse = time.Second

// crier works out the news once for all streams. It runs only while there are any.
type crier struct {
	mu        sync.Mutex
	listeners int
	stop      context.CancelFunc
	newest    atomic.Pointer[cry]
	// urgent is the last digest of the most urgent calls, or 0.
	urgent atomic.Uint32
	// gravest has a gravestWatch for each sight.
	gravest sync.Map
	// fleet is the last that was made.
	fleetMu sync.Mutex
	fleet   *fleetNews
}

// cry is the news of one moment.
type cry struct {
	// news goes by its audience.
	news     sync.Map
	troubles func() []health.Trouble
	fleet    func() (*fleetNews, error)
	// outdated is closed once there is a newer one.
	outdated chan struct{}
}

// audience is the same for streams that are told the same.
type audience struct {
	sight
	district string
}

func (c *cry) newsFor(a audience, work func(*cry) (*news, error)) (*news, error) {
	once, _ := c.news.LoadOrStore(a, sync.OnceValues(func() (*news, error) { return work(c) }))
	return once.(func() (*news, error))()
}

// listen keeps the crier running until leave is called.
func (s *server) listen() (leave func()) {
	c := &s.crier
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.listeners++; c.listeners == 1 {
		var ctx context.Context
		ctx, c.stop = context.WithCancel(context.Background())
		c.urgent.Store(0)
		c.gravest.Clear()
		s.cry()
		go s.cryDecisions(ctx, s.Ledger.Changed(), s.headlines())
		go s.cryPulses(ctx)
		go s.prepareSynopses(ctx)
	}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.listeners--; c.listeners == 0 {
			c.stop()
		}
	}
}

func (s *server) cry() {
	next := &cry{troubles: sync.OnceValue(s.troubles), fleet: sync.OnceValues(s.fleetNewsNow), outdated: make(chan struct{})}
	if last := s.crier.newest.Swap(next); last != nil {
		close(last.outdated)
	}
}

// headlines is what a stream tells at once. Calls are committed several times a second, and wait for the pulse.
type headlines struct {
	latest                      *ranking.Ranking
	rules                       *rules.Rules
	changes, hidings, handlings int
}

func (s *server) headlines() headlines {
	newest, _ := s.Ledger.NewestRules()
	return headlines{s.Ledger.Latest(), newest, int(s.Ledger.LastChange()), len(s.Ledger.Hidings()), s.Ledger.Handlings()}
}

func (s *server) cryDecisions(ctx context.Context, changed <-chan struct{}, told headlines) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
		changed = s.Ledger.Changed()
		if now := s.headlines(); now != told {
			told = now
			s.cry()
		}
	}
}

// cryPulses waits only briefly for the index of calls, whose disk may hang.
func (s *server) cryPulses(ctx context.Context) {
	var digested chan struct{}
	var version uint64
	for sleep.For(ctx, pulse) {
		if counts, _ := s.countCalls(); digested == nil && s.Calls != nil {
			digested = make(chan struct{})
			go s.digestCalls(counts.Version != version, digested)
			version = counts.Version
		}
		if digested != nil {
			select {
			case <-digested:
				digested = nil
			case <-time.After(countsPatience):
			}
		}
		s.cry()
	}
}

func (s *server) digestCalls(haveChanged bool, done chan<- struct{}) {
	defer close(done)
	if haveChanged {
		digest, _ := s.Calls.DigestOfUrgent(usualCalls, s.Now()) // After a failure it differs, so the boards ask and are told.
		s.crier.urgent.Store(digest)
	}
	s.renewAllGravest()
}
