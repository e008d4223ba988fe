package link

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

// standingBy returns a fleet that has had standby sessions with hubs 1 and 2 for an epoch, at a cut.
func (r *rig) standingBy(cloudlets int, budget int64, loss float64) *council {
	c := &council{standsBy: true}
	for range cloudlets {
		s := r.add(64, budget, satellite(64, loss))
		s.restart(hubPort, hubPort+1, hubPort+2)
		go s.stayLinked(r.t.Context())
	}
	r.elect(c, 0)
	r.sleepToCut(2)
	return c
}

func (r *rig) sleepToCut(n time.Duration) {
	time.Sleep(time.Until(time.Now().Truncate(r.epoch).Add(n * r.epoch)))
}

func (r *rig) depose(c *council) {
	c.seat(-1)
	r.hub.Close()
}

// push sends a message as a cloudlet does its answer at the cut.
func (s *site) push(msg []byte) {
	_ = s.dialer.conn().SendUrgent(msg)
	s.dialer.conn().CopyToSuccessor(msg, false)
}

// copiesWithin returns those that the leader is given in a time, by cloudlet.
func (r *rig) copiesWithin(limit time.Duration) map[string][]byte {
	type copied struct {
		from string
		msg  []byte
	}
	ctx, all, copies := r.within(limit), map[string][]byte{}, make(chan copied, 2*len(r.sites))
	for conn, err := r.hub.Accept(ctx); err == nil; conn, err = r.hub.Accept(ctx) {
		conn.HandleCopies(func(msg []byte, err error) {
			if err == nil {
				copies <- copied{conn.Peer(), msg}
			}
		})
	}
	for len(copies) > 0 {
		c := <-copies
		all[c.from] = c.msg
	}
	return all
}

func TestTheSuccessorHasEveryPushWhenItIsElected(t *testing.T) {
	for _, size := range []int{140, 1500} {
		simulateAs(t, fmt.Sprint(size, " bytes"), daily, func(t *testing.T, r *rig) {
			c := r.standingBy(40, 0, 0)
			r.depose(c)
			for i, s := range r.sites {
				s.push(junk(uint64(i), size))
			}
			time.Sleep(electionTakes + time.Duration(size)*time.Millisecond)
			r.elect(c, 1)
			copies := r.copiesWithin(time.Millisecond)
			for i, s := range r.sites {
				if !bytes.Equal(copies[s.ID], junk(uint64(i), size)) {
					t.Errorf("it has %d bytes from %s", len(copies[s.ID]), s.ID)
				}
			}
		})
	}
}

func TestACopyCountsThoughTheLeaderHadAcknowledgedItOrWasLongGone(t *testing.T) {
	for _, gone := range []time.Duration{-time.Minute, -5 * time.Second, 700 * time.Millisecond} {
		simulateAs(t, gone.String(), daily, func(t *testing.T, r *rig) {
			c := r.standingBy(1, 12_000, 0)
			s, cut := r.sites[0], time.Now().Add(daily)
			old := s.dialer.conn()
			time.AfterFunc(daily, func() {
				if old.Err() == nil {
					s.push([]byte("push"))
				}
			})
			time.Sleep(time.Until(cut.Add(gone)))
			r.depose(c)
			r.elect(c, 1)
			got := r.copiesWithin(time.Until(cut) + 2*time.Second)[s.ID]
			if moved := old.Err() != nil; !moved || gone > 0 && string(got) != "push" {
				t.Errorf("moved: %t; the copy is %q", moved, got)
			}
		})
	}
}

func TestEitherFollowerLinksWithoutAHandshake(t *testing.T) {
	for _, winner := range []int{1, 2} {
		simulate(t, daily, func(t *testing.T, r *rig) {
			c := r.standingBy(1, 12_000, 0)
			r.sleepToCut(40) // Its first sessions have been renewed.
			r.depose(c)
			s, elected := r.sites[0], time.Now()
			r.elect(c, winner)
			if took := r.awaitFleet()[0]; took > 700*time.Millisecond || s.down.since(elected) > 300 {
				t.Errorf("hub %d took %v, and sent %d bytes", winner, took, s.down.since(elected))
			}
		})
	}
}

func TestAFollowerThatHasLostItsSessionsIsFoundAllTheSame(t *testing.T) {
	for _, restarted := range []time.Duration{time.Minute, 5 * time.Second} {
		simulateAs(t, restarted.String(), daily, func(t *testing.T, r *rig) {
			c := r.standingBy(1, 12_000, 0)
			time.Sleep(daily - restarted)
			c.ports[1].Close()
			c.ports[1] = must(openPort("", r.network.open(hubPort+1, nil), r.hubKeyFile(1), r.fleet))
			if restarted == time.Minute {
				c.forward(t, 1, 0)
			}
			r.sleepToCut(1)
			r.depose(c)
			r.elect(c, 1)
			if took, most := r.awaitFleet()[0], map[bool]time.Duration{true: time.Second, false: 2 * time.Second}[restarted == time.Minute]; took > most {
				t.Errorf("it took %v", took)
			}
		})
	}
}

func TestAnIdleLinkOfThreeHubsCostsLittle(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		r.standingBy(10, 0, 0.02)
		const epochs = 60
		began := time.Now()
		r.sleepToCut(epochs)
		if bytes := r.meanBytes(began) / epochs; bytes > 1300 {
			t.Errorf("%d bytes an epoch", bytes)
		} else {
			t.Log(bytes, "bytes an epoch")
		}
	})
}

func TestHubsThatTakeOverStandbySessionsKeepOneBudget(t *testing.T) {
	simulate(t, time.Minute, func(t *testing.T, r *rig) {
		c := r.standingBy(1, 12_000, 0.02)
		s, began := r.sites[0], time.Now()
		for term := range 60 {
			ctx, end := context.WithTimeout(t.Context(), time.Duration(1+term%7*term%11)*4*time.Second)
			for conn, err := r.hub.Accept(ctx); err == nil; conn, err = r.hub.Accept(ctx) {
				_ = conn.Send(junk(1, 20_000))
			}
			if end(); s.dialer.conn() != nil {
				s.push(junk(2, 300))
			}
			r.depose(c)
			r.elect(c, (term+1)%3)
		}
		if epochs := int(time.Since(began) / r.epoch); s.down.since(began) < epochs*1000 {
			t.Errorf("only %d bytes were sent in %d epochs, so the budget was not put to the test", s.down.since(began), epochs)
		}
	})
}

func TestAHubHoldsAWholeCopyOrNoneWhateverIsLostOrRepeated(t *testing.T) {
	cipher := suite.Cipher([32]byte{1})
	rapid.Check(t, func(t *rapid.T) {
		s, h := &standby{keys: &keys{out: cipher}}, &handshake{keys: &keys{in: cipher}}
		var messages [][]byte
		var sent []datagram
		for serial := range uint64(3) {
			msg := junk(serial, rapid.IntRange(1, mostParts*partSize).Draw(t, "size"))
			messages, sent = append(messages, msg), append(append(sent, s.sealCopy(serial+1, msg)...), s.seal(nil))
			sent = append(sent, s.sealCopy(serial+1, msg)...)
		}
		for _, d := range rapid.SliceOf(rapid.SampledFrom(sent)).Draw(t, "arrivals") {
			if _, isWhole := h.takeStandby(d, route{}); h.copy() != nil && !bytes.Equal(h.copy(), messages[h.serial-1]) || isWhole && h.copy() == nil {
				t.Fatalf("it holds %d bytes as copy %d", len(h.copy()), h.serial)
			}
		}
		for _, d := range s.sealCopy(4, messages[0]) {
			h.takeStandby(d, route{})
		}
		if !bytes.Equal(h.copy(), messages[0]) {
			t.Fatal("a copy that came whole is not held")
		}
	})
}

func TestANewLeaderKnowsWhichCloudletsHaveBeenSilentSinceTheCut(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		c, cut := r.standingBy(2, 0, 0), time.Now()
		r.depose(c)
		r.sites[1].set(shape{cut: true})
		for _, s := range r.sites {
			s.push(junk(1, 100))
		}
		time.Sleep(electionTakes)
		r.elect(c, 1)
		time.Sleep(time.Millisecond)
		if live, stalled := r.hub.LastSign("p0"), r.hub.LastSign("p1"); !live.After(cut) || stalled.After(cut) || stalled.IsZero() {
			t.Errorf("the live one was heard %v after the cut, and the stalled one %v", live.Sub(cut), stalled.Sub(cut))
		}
	})
}

func TestALongCopyFromASlowLinkComesBeforeAFarHubIsElected(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s, c := r.standingByAlone(shape{kbps: 22, delay: 900 * time.Millisecond})
		r.depose(c)
		s.push(junk(1, 2*smallCopy))
		time.Sleep(2900 * time.Millisecond)
		if r.elect(c, 1); len(r.copiesWithin(time.Millisecond)) == 0 {
			t.Error("it has none")
		}
	})
}

// standingByAlone returns one cloudlet that has had standby sessions for an epoch, at a cut.
func (r *rig) standingByAlone(way shape) (*site, *council) {
	s, c := r.add(way.kbps, 0, way), &council{standsBy: true}
	s.restart(hubPort, hubPort+1, hubPort+2)
	go s.stayLinked(r.t.Context())
	r.elect(c, 0)
	r.sleepToCut(2)
	return s, c
}

// loseBetween has the link lose all packets between two times from now, and returns at the second.
func (s *site) loseBetween(from, to time.Duration, way shape) {
	time.Sleep(from)
	s.set(shape{cut: true})
	time.Sleep(to - from)
	s.set(way)
}

// The leader lives to acknowledge the answer, so no timeout draws a copy or a knock.
func TestTheSuccessorHearsALiveCloudletThoughItsCopiesAreLostOrTooLong(t *testing.T) {
	for _, size := range []int{100, 2 * smallCopy, 2 * mostParts * partSize} {
		simulateAs(t, fmt.Sprint(size, " bytes"), daily, func(t *testing.T, r *rig) {
			way := shape{kbps: 10_000, delay: time.Millisecond}
			s, c := r.standingByAlone(way)
			cut := time.Now()
			s.push(junk(1, size))
			s.loseBetween(150*time.Millisecond, 720*time.Millisecond, way)
			r.depose(c)
			time.Sleep(time.Second)
			if r.elect(c, 1); !r.hub.LastSign(s.ID).After(cut) || !r.hub.StandsBy(s.ID) {
				t.Errorf("it was last heard %v after the cut; it stands by: %t", r.hub.LastSign(s.ID).Sub(cut), r.hub.StandsBy(s.ID))
			}
		})
	}
}

func TestASlowLinksLateCopiesComeBeforeAFarHubIsElected(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		way := shape{kbps: 22, delay: 900 * time.Millisecond}
		s, c := r.standingByAlone(way)
		r.depose(c)
		s.push(junk(1, 100))
		s.loseBetween(0, 1200*time.Millisecond, way)
		time.Sleep(1700 * time.Millisecond)
		if r.elect(c, 1); len(r.copiesWithin(time.Millisecond)) == 0 {
			t.Error("it has none")
		}
	})
}

func TestAHubThatHasJustStartedHearsTheFleetOnceItIsTheSuccessor(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		c := r.standingBy(1, 0, 0)
		c.ports[2].Close()
		c.ports[2] = must(openPort("", r.network.open(hubPort+2, nil), r.hubKeyFile(2), r.fleet))
		c.forward(t, 2, 0)
		time.Sleep(time.Minute)
		must(0, r.hub.NameSuccessor(r.hubKeys[2]))
		if time.Sleep(5 * time.Second); len(c.ports[2].Hearings()) != 1 {
			t.Error("it has heard nobody")
		}
	})
}

func TestARareLongCopyWaitsForNoTimeout(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s, c := r.standingByAlone(satellite(256, 0))
		must(0, s.dialer.conn().SendUrgent(junk(1, 2*smallCopy)))
		s.dialer.conn().CopyToSuccessor(junk(1, 2*smallCopy), true)
		time.Sleep(time.Second)
		r.depose(c)
		if r.elect(c, 1); len(r.copiesWithin(time.Millisecond)) == 0 {
			t.Error("it has none")
		}
	})
}
