package link

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/link/lane"
)

// startClone runs a copy of the cloudlet's key and of its record of the budget, on another link.
func (s *site) startClone() *site { return s.startCloneAt(hubPort+2, hubPort+1, hubPort) }

func (s *site) startCloneAt(ports ...int) *site {
	clone := &site{rig: s.rig, Enrolled: s.Enrolled, path: newPath(9, satellite(64, 0))}
	clone.options = func(o *CloudletOptions) {
		o.Dir = s.rig.t.TempDir()
		for _, suffix := range []string{".key", budgetSuffix} {
			must(0, os.WriteFile(filepath.Join(o.Dir, "clone"+suffix), must(os.ReadFile(filepath.Join(s.rig.dir, s.ID+suffix))), 0o600))
		}
		o.KeyFile = filepath.Join(o.Dir, "clone.key")
	}
	clone.start(ports...)
	return clone
}

func (r *rig) findsClone(within time.Duration) bool {
	select {
	case <-r.hub.Clones():
		return true
	case <-time.After(within):
		return false
	}
}

func TestACloneIsFoundWithinSecondsHoweverFullItsLinkIs(t *testing.T) {
	for _, sent := range []int{10, 7000, 9000, 100_000} {
		simulateAs(t, fmt.Sprint(sent), daily, func(t *testing.T, r *rig) {
			s := r.add(64, 12_000, satellite(64, 0))
			r.startHub()
			up, _ := s.connect(3 * time.Second)
			must(0, up.Send(junk(1, sent)))
			time.Sleep(20 * time.Second)
			clone := s.startClone()
			defer clone.dialer.Close()
			go clone.stayLinked(t.Context())
			if !r.findsClone(5 * time.Second) {
				t.Error("the hub has not noticed that two processes hold the key")
			}
			if spent := s.up.since(time.Time{}) + clone.up.since(time.Time{}); spent > 12_000 {
				t.Errorf("the two have sent %d bytes together", spent)
			}
		})
	}
}

func TestARestartIsNoClone(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		r.startHub()
		up, _ := s.connect(3 * time.Second)
		heldUp := datagram{kindBrief, up.id, up.sealed(&lane.Packet{Number: 100, Ack: &lane.Ack{Echo: 1}})}
		s.kill()
		s.start(hubPort)
		s.connect(3 * time.Second)
		s.fromSite(heldUp)
		if r.findsClone(time.Minute) {
			t.Error("one process was taken for two")
		}
	})
}

func TestAProofThatWasHeldUpIsNoClone(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		r.startHub()
		earlier := s.newHello()
		s.fromSite(earlier.datagram(kindHello))
		up, _ := s.connect(3 * time.Second)
		m := r.hub.fleet.named(s.ID)
		m.mu.Lock()
		k, _, err := earlier.finish(m.handshakes.find(earlier.id).welcome, s.dialer.hubKeys)
		m.mu.Unlock()
		must(0, err)
		proof := datagram{kindSealed, earlier.id, k.seal(rankingLane, up.lanes[rankingLane].Aside())}
		r.network.deliver(hubPort, parcel{proof.bytes(), loopback(9999)})
		if r.findsClone(time.Minute) {
			t.Error("one process was taken for two")
		}
	})
}

// A cloudlet that has lately linked to a stand-in refuses the leader's claims, so the leader soon has nothing left to answer with.
func TestACloneIsFoundOnALinkThatHasSpentBothWays(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 12_000, satellite(64, 0))
		r.elect(&council{}, 0)
		up, down := s.connect(time.Minute)
		s.dialer.downlink.lent.keepFor(daily)
		must(0, up.Send(junk(1, 7000)))
		time.Sleep(3 * time.Second)
		must(0, down.Send(junk(2, 5000)))
		for range 12 {
			time.Sleep(time.Second)
			must(0, up.Send([]byte{1}))
		}
		s.restart(hubPort, hubPort+1, hubPort+2)
		go s.stayLinked(t.Context())
		time.Sleep(time.Minute)
		clone := s.startClone()
		defer clone.dialer.Close()
		go clone.stayLinked(t.Context())
		if !r.findsClone(10 * time.Second) {
			t.Errorf("the hub has not noticed the clone, which has sent %d bytes", clone.up.since(time.Time{}))
		}
		if sent := s.down.since(time.Time{}) + clone.down.since(time.Time{}); sent > 12_000*9/16 {
			t.Errorf("the leader has sent %d bytes, which leaves a stand-in too few", sent)
		}
	})
}
