package link

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/base/wire"
	"crest/internal/link/lane"
	"crest/internal/model/config"
)

const daily = 5 * time.Minute

func TestHandshakeIsSmallOnTheSlowestLink(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(20, 12_000, satellite(20, 0))
		r.startHub()
		start := time.Now()
		s.connect(4 * time.Second)
		took := time.Since(start)
		time.Sleep(10 * time.Second)
		up, down := s.up.since(start), s.down.since(start)
		t.Logf("%v, %d bytes up, %d down", took, up, down)
		if up > 600 || down > 600 {
			t.Error("the handshake took more than a twentieth of the smallest budget")
		}
	})
}

func TestConnectsThroughHeavyLossWithinOneSmallBudget(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		for range 30 {
			r.add(20, 12_000, satellite(20, 0.1))
		}
		r.startHub()
		var took []time.Duration
		for _, s := range r.sites {
			start := time.Now()
			up, down := s.connect(time.Minute)
			took = append(took, time.Since(start))
			r.pass(up, down, 500, 30*time.Second)
		}
		t.Logf("slowest: %v", slices.Max(took))
	})
}

func TestStrangersGetNowhere(t *testing.T) {
	simulate(t, time.Second, func(t *testing.T, r *rig) {
		enrolled, impostor, misled := r.add(64, 0, satellite(64, 0)), r.add(64, 0, satellite(64, 0)), r.add(64, 0, satellite(64, 0))
		impostor.PublicKey = must(NewKey(filepath.Join(r.dir, "other.key")))
		misled.dialer.hubKeys[0] = must(config.ParsePublicKey(impostor.PublicKey))
		r.startHub()
		for _, s := range []*site{impostor, misled} {
			if _, err := s.dialer.Dial(r.within(time.Minute)); err == nil {
				t.Errorf("%s connected", s.ID)
			}
		}
		if sent := impostor.down.since(time.Time{}); sent > 0 {
			t.Errorf("the hub sent %d bytes to a key that is not enrolled", sent)
		}
		if c, err := r.hub.Accept(r.within(time.Second)); err == nil {
			t.Errorf("the hub accepted %s", c.Peer())
		}
		enrolled.connect(3 * time.Second)
	})
}

func TestOnlyTheEnrolledKeyCanFinishAHandshake(t *testing.T) {
	simulate(t, time.Second, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		r.startHub()
		_, down := s.connect(3 * time.Second)
		other := filepath.Join(r.dir, "other.key")
		must(NewKey(other))
		s.kill()
		s.start(hubPort)
		// It names the enrolled key, and holds another.
		s.dialer.self.static.Private = must(loadIdentity(other)).static.Private
		if _, err := s.dialer.Dial(r.within(20 * time.Second)); err == nil || down.Err() != nil {
			t.Errorf("dialling gave %v, and the old connection ended with %v", err, down.Err())
		}
	})
}

func TestAHandshakeThatArrivesAgainLaterOpensNothing(t *testing.T) {
	simulate(t, time.Second, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		r.startHub()
		h := s.newHello()
		s.fromSite(h.datagram(kindHello))
		synctest.Wait()
		k, _, _ := h.finish(r.hub.fleet.named(s.ID).handshakes[0].welcome, s.dialer.hubKeys)
		first := datagram{kindSealed, h.id, k.seal(rankingLane, &lane.Packet{Number: 1, Ask: true})}
		s.fromSite(first)
		must(r.hub.Accept(r.within(time.Second)))
		up, down := s.connect(3 * time.Second)
		for _, again := range []datagram{first, h.datagram(kindHello), first} {
			s.fromSite(again)
			r.pass(up, down, 100, time.Second)
		}
	})
}

// captureLog returns a function that checks what has been logged since.
func captureLog(t *testing.T) (expect func(wanted ...string)) {
	file, before := must(os.Create(filepath.Join(t.TempDir(), "log"))), slog.Default()
	slog.SetDefault(slog.New(slog.NewTextHandler(file, nil)))
	t.Cleanup(func() {
		slog.SetDefault(before)
		file.Close()
	})
	return func(wanted ...string) {
		t.Helper()
		for _, want := range wanted {
			if log := string(must(os.ReadFile(file.Name()))); !strings.Contains(log, want) {
				t.Errorf("%q is not in the log: %s", want, log)
			}
		}
	}
}

func TestAnotherVersionDoesNotConnectAndBothEndsLogIt(t *testing.T) {
	logged := captureLog(t)
	simulate(t, time.Second, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		r.startHub()
		older := s.newHello().datagram(kindHello)
		older.body[0]--
		s.fromSite(older)
		if synctest.Wait(); len(r.hub.fleet.named(s.ID).handshakes) > 0 {
			t.Error("the hello was answered")
		}
		r.hubSocket.Close()
		time.AfterFunc(time.Second, func() { s.toSite(datagram{kindUnknown, s.pendingHello(0).id, []byte{version + 1}}) })
		if _, err := s.dialer.Dial(r.within(5 * time.Second)); err == nil || s.dialer.State().Trouble != otherVersion {
			t.Errorf("dialling gave %v, and the state %+v", err, s.dialer.State())
		}
	})
	logged(fmt.Sprint("cloudlet=p0 its_version=", version-1), fmt.Sprint("its_version=", version+1))
}

func TestKeysAreRenewedWithoutLosingAMessage(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0.1))
		r.startHub()
		up, down := s.connect(time.Minute)
		stale := datagram{kindSealed, up.id, up.sealed(&lane.Packet{Number: 1 << 20, Close: true})}
		for start := time.Now(); time.Since(start) < 2*expireAfter; time.Sleep(20 * time.Second) {
			r.pass(up, down, 100, 10*time.Second)
			r.pass(down, up, 100, 10*time.Second)
		}
		s.fromSite(stale)
		r.pass(up, down, 100, 10*time.Second)
	})
}

func TestKeysThatAreNotRenewedExpire(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		r.startHub()
		up, down := s.connect(time.Minute)
		up.locked(func() {
			up.end.(*cloudletEnd).renewAt, up.keys.madeAt = time.Now().Add(24*time.Hour), time.Now().Add(24*time.Hour)
		})
		if _, err := down.Receive(r.within(expireAfter + time.Second)); !errors.Is(err, errExpired) {
			t.Errorf("the hub's end gave %v", err)
		}
	})
}

func TestTheRankingLaneOpensOnAFewHundredBytes(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 12_000, satellite(64, 0))
		r.startHub()
		start := time.Now()
		s.connect(1400 * time.Millisecond)
		up, down := s.up.since(start), s.down.since(start)
		t.Logf("%v, %d bytes up, %d down", time.Since(start), up, down)
		if up > 300 || down > 300 {
			t.Error("too many")
		}
	})
}

func TestANewConnectionReplacesTheOld(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 12_000, satellite(64, 0))
		r.startHub()
		_, old := s.connect(3 * time.Second)
		s.kill()
		s.start(hubPort)
		up, down := s.connect(3 * time.Second)
		if !errors.Is(old.Err(), errReplaced) {
			t.Errorf("the old connection ended with %v", old.Err())
		}
		r.pass(up, down, 900, time.Second)
	})
}

func TestBadPacketsHarmNoOtherConnection(t *testing.T) {
	simulate(t, time.Second, func(t *testing.T, r *rig) {
		bad, good := r.add(512, 0, satellite(512, 0)), r.add(512, 0, satellite(512, 0))
		r.startHub()
		badUp, badDown := bad.connect(3 * time.Second)
		up, down := good.connect(3 * time.Second)
		for i := range 600 {
			data := datagram{kind(i%12 + i/500*0x80), up.id, junk(uint64(i), i*3)}.bytes()
			r.network.deliver(hubPort, parcel{data[:len(data)-i%10], loopback(bad.socket().port)})
			r.network.deliver(good.socket().port, parcel{data, loopback(hubPort)})
			time.Sleep(time.Millisecond)
		}
		bad.fromSite(datagram{kindSealed, badUp.id, badUp.sealed(&lane.Packet{Number: 99, Piece: &lane.Piece{}})})
		r.pass(down, up, 100, time.Second)
		r.pass(up, down, 100, time.Second)
		if !errors.Is(badDown.Err(), wire.ErrMalformed) {
			t.Errorf("the malformed packet's connection ended with %v", badDown.Err())
		}
	})
}

func TestLimitsOfTheRankingLane(t *testing.T) {
	simulate(t, time.Second, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		r.startHub()
		up, down := s.connect(3 * time.Second)
		if up.Send(make([]byte, MaxMessage+1)) == nil {
			t.Error("a message above the limit was taken")
		}
		r.pass(up, down, 10, time.Second)
		largest := make([]byte, MaxMessage)
		if err := up.Send(largest); err != nil {
			t.Error(err)
		}
		if errors.Join(up.Send(largest), up.Send(largest)) == nil {
			t.Error("the queue has no bound")
		}
		if _, err := down.Receive(r.within(2 * time.Second)); !errors.Is(err, errPeerClosed) {
			t.Errorf("after the overflow the hub got %v", err)
		}
		s.dialer.Close()
		if _, err := s.dialer.Dial(t.Context()); !errors.Is(err, net.ErrClosed) {
			t.Errorf("a closed dialer gave %v", err)
		}
	})
}

func TestClockSamplesIgnoreQueuesAndLoss(t *testing.T) {
	simulate(t, time.Second, func(t *testing.T, r *rig) {
		for _, kbps := range []float64{20, 20, 20, 64, 64, 128} {
			r.add(kbps, 50_000, satellite(kbps, 0.05))
		}
		r.startHub()
		for _, s := range r.sites {
			up, down := s.connect(time.Minute)
			flood(up, down)
			_ = down.Send(junk(1, 30_000))
		}
		time.Sleep(time.Minute)
		for _, s := range r.sites {
			s.mu.Lock()
			if worst := slices.Max(s.clockErrors); worst > 60*time.Millisecond || len(s.clockErrors) < 2 {
				t.Errorf("at %v kbps the clock's errors were %v", s.Kbps, s.clockErrors)
			}
			t.Logf("%v kbps: %d samples, the worst off by %v", s.Kbps, len(s.clockErrors), slices.Max(s.clockErrors))
			s.mu.Unlock()
		}
	})
}

func TestAPhotoCrossesAndTheLinkFallsSilentOnAnyRoundTrip(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		for delay := time.Millisecond; delay < time.Second; delay += 15 * time.Millisecond {
			r.add(64, 0, shape{kbps: 64, delay: delay, loss: 0.05})
		}
		r.startHub()
		for _, s := range r.sites {
			up, down := s.connect(time.Minute)
			go servePhotos(up)
			r.fetch(down, 5000, time.Minute)
		}
		time.Sleep(time.Minute)
		start := time.Now()
		time.Sleep(daily)
		for _, s := range r.sites {
			if bytes := s.up.since(start) + s.down.since(start); bytes > 1500 {
				t.Errorf("%v each way: an idle link took %d bytes", s.up.shape.delay, bytes)
			}
		}
	})
}
