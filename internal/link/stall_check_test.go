package link

import (
	"testing"
	"time"
)

func TestAHubKnowsByTheCutWhichDistantLinksHaveStalled(t *testing.T) {
	const epoch = time.Minute
	simulate(t, epoch, func(t *testing.T, r *rig) {
		distant := shape{kbps: 22, delay: 900 * time.Millisecond}
		stalled, healed, fading := r.add(22, 0, distant), r.add(22, 0, distant), r.add(22, 0, distant)
		healthy := r.add(22, 0, distant)
		r.addFleet(checkedFleet, 0, 0)
		near := r.sites[len(r.sites)-1]
		r.startHub()
		(&crowd{rig: r}).connectInTurn()
		cut := time.Now().Add(hubSkew).Truncate(epoch).Add(2*epoch - hubSkew)
		cutOff := func(s *site, from, to time.Duration) {
			was := s.up.shape
			time.AfterFunc(time.Until(cut.Add(from)), func() { s.set(shape{cut: true}) })
			time.AfterFunc(time.Until(cut.Add(to)), func() { s.set(was) })
		}
		cutOff(stalled, -3*time.Second, 5*time.Second)
		cutOff(near, -3*time.Second, 5*time.Second)
		cutOff(healed, -20*time.Second, -4*time.Second)
		cutOff(fading, -2500*time.Millisecond, -2200*time.Millisecond)
		time.Sleep(time.Until(cut))
		for _, s := range []*site{stalled, healed, fading, healthy, near} {
			if got := r.hub.Pace(s.ID).Stalled; got != (s == stalled) {
				t.Errorf("%s has stalled: %v", s.ID, got)
			}
			// A ranking waits long for a cloudlet that it has heard since the cut.
			if heard := r.hub.LastSign(s.ID); s == healthy && (heard.After(cut) || cut.Sub(heard) > 2*time.Second) {
				t.Errorf("the check was answered %v after the cut", heard.Sub(cut))
			}
		}
		if time.Sleep(epoch / 2); r.hub.Pace(stalled.ID).Stalled {
			t.Error("a link that has healed passes for stalled")
		}
	})
}

// A cloudlet holds its answer at the cut back while the hub is overdue.
func TestOneLostPacketAfterAStallDoesNotMakeTheHubOverdue(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		distant := shape{kbps: 22, delay: 900 * time.Millisecond}
		s := r.add(22, 0, distant)
		r.startHub()
		up, _ := s.connect(time.Minute)
		sendOver := func(way shape, lasting time.Duration) {
			s.up.set(way)
			must(0, up.SendDispatch([]byte("call"), false))
			time.Sleep(lasting)
			s.up.set(distant)
		}
		sendOver(distant, 10*time.Second)
		sendOver(shape{kbps: 22, delay: 12 * time.Second}, 20*time.Second)
		time.Sleep(15 * time.Second)
		sendOver(shape{kbps: 22, cut: true}, 100*time.Millisecond)
		for began := time.Now(); up.AwaitsAck(); time.Sleep(100 * time.Millisecond) {
			if s.dialer.State().Overdue {
				t.Fatalf("the hub is overdue after %v", time.Since(began))
			}
		}
	})
}
