package link

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"
)

func TestHubsThatHaveLostEveryRecordSpeakOnBudgetsWithNoStandby(t *testing.T) {
	for name, c := range map[string]struct {
		sent    int
		downFor time.Duration
	}{"at once after a light epoch": {1500, 0}, "once their last bytes are old": {100_000, daily * 5 / 4}} {
		simulateAs(t, name, daily, func(t *testing.T, r *rig) {
			s, hubs := r.add(64, 12_000, satellite(64, 0)), &council{}
			r.elect(hubs, 0)
			up, down := s.connect(time.Minute)
			must(0, down.Send(junk(1, c.sent)))
			time.Sleep(10 * time.Second)
			r.setDead(hubPort, true) // so the cloudlet keeps its connection
			r.hub.Close()
			time.Sleep(c.downFor)
			r.setDead(hubPort, false)
			hubs.records, hubs.ledBefore = nil, true
			r.elect(hubs, 0)
			_ = up.SendDispatch([]byte("help"), true)
			select {
			case <-up.Done():
			case <-time.After(SearchGap):
				t.Fatal("the cloudlet does not find that the hub is back")
			}
			up, down = s.connect(SearchGap)
			r.pass(down, up, 3000, 5*time.Second)
			must(0, down.Send(junk(2, 100_000)))
			time.Sleep(2 * daily) // The rig checks the budget.
		})
	}
}

// sendOnEach sends a message of a random size on each connection that a hub takes.
func (r *rig) sendOnEach(l *Listener, seed uint64, most int64) {
	random := rand.New(rand.NewPCG(seed, 1))
	for c, err := l.Accept(r.t.Context()); err == nil; c, err = l.Accept(r.t.Context()) {
		_ = c.SendUrgent(make([]byte, random.Int64N(most>>random.IntN(4))))
	}
}

func receiveOnEach(d *Dialer, received *atomic.Int64) {
	for c, err := d.Dial(context.Background()); err == nil; c, err = d.Dial(context.Background()) {
		for _, err := c.Receive(context.Background()); err == nil; _, err = c.Receive(context.Background()) {
			received.Add(1)
		}
	}
}

// The rig's count of all that is offered to the link is the model.
func TestNodesThatCannotConferKeepToOneBudget(t *testing.T) {
	var fromLeaders, fromStandIn atomic.Int64
	for seed := range uint64(30) {
		simulateAs(t, fmt.Sprint(seed), 30*time.Second, func(_ *testing.T, r *rig) {
			random, budget := rand.New(rand.NewPCG(seed, 0)), []int64{12_000, 30_000, 100_000}[seed%3]
			s, hubs := r.add(512, budget, satellite(512, 0.05)), &council{}
			r.elect(hubs, 0)
			go r.sendOnEach(r.hub, seed, budget)
			go r.sendOnEach(r.standIn(), seed, budget)
			go receiveOnEach(s.dialer, &fromLeaders)
			aside := s.aside()
			for range 60 {
				switch fault := random.IntN(8); fault {
				case 0, 1:
					r.setDead(hubPort, fault == 0)
				case 2, 3:
					if r.hub.Close(); random.IntN(4) == 0 {
						hubs.records, hubs.ledBefore = nil, true
					}
					r.elect(hubs, 0)
					go r.sendOnEach(r.hub, random.Uint64(), budget)
				case 4, 5:
					if aside.Close(); random.IntN(2) == 0 {
						s.restart(hubPort)
						go receiveOnEach(s.dialer, &fromLeaders)
					}
					if aside = s.aside(); fault == 4 {
						go receiveOnEach(aside, &fromStandIn)
					}
				default:
					time.Sleep(r.epoch)
				}
				time.Sleep(time.Duration(random.Int64N(int64(r.epoch) >> random.IntN(6))))
			}
			aside.Close()
		})
	}
	if fromLeaders.Load() < 30 || fromStandIn.Load() < 30 {
		t.Errorf("only %d messages came from leaders, and %d from the stand-in", fromLeaders.Load(), fromStandIn.Load())
	}
}
