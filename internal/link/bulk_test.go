package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

// servePhotos answers each request, which is a size, with so many bytes.
func servePhotos(c *Conn) {
	for b, err := c.AcceptBulk(context.Background()); err == nil; b, err = c.AcceptBulk(context.Background()) {
		go func() {
			if request, err := io.ReadAll(b); err == nil {
				size := binary.BigEndian.Uint32(request)
				_, _ = b.Write(junk(uint64(size), int(size)))
				b.Close()
			}
		}()
	}
}

func request(c *Conn, size int) *Bulk {
	b := must(c.OpenBulk(context.Background()))
	must(b.Write(append(binary.BigEndian.AppendUint32(nil, uint32(size)), make([]byte, 40)...)))
	b.Close()
	return b
}

func fetch(c *Conn, size int, limit time.Duration) error {
	b := request(c, size)
	defer time.AfterFunc(limit, b.Abort).Stop()
	if got, err := io.ReadAll(b); err != nil || !bytes.Equal(got, junk(uint64(size), size)) {
		return errors.Join(fmt.Errorf("%d of %d bytes came within %v", len(got), size, limit), err)
	}
	return nil
}

// fetch returns how long a photo takes from its request, and fails the test after limit.
func (r *rig) fetch(c *Conn, size int, limit time.Duration) time.Duration {
	r.t.Helper()
	start := time.Now()
	if err := fetch(c, size, limit); err != nil {
		r.t.Error(err)
	}
	return time.Since(start)
}

func TestStreamsArriveWholeBesideOthersThatAreAborted(t *testing.T) {
	for seed := range uint64(10) {
		simulate(t, daily, func(t *testing.T, r *rig) {
			s := r.add(256, 0, shape{kbps: 256, delay: 100 * time.Millisecond, loss: 0.1})
			r.startHub()
			up, down := s.connect(time.Minute)
			go servePhotos(up)
			go servePhotos(down)
			var all sync.WaitGroup
			for random, i := rand.New(rand.NewPCG(seed, 0)), 0; i < 30; i++ {
				c, size := []*Conn{up, down}[random.IntN(2)], random.IntN(1<<random.IntN(17))
				if random.IntN(3) == 0 {
					time.AfterFunc(time.Duration(random.IntN(1<<random.IntN(12)))*time.Millisecond, request(c, size).Abort)
				} else {
					all.Go(func() { r.fetch(c, size, 2*time.Minute) })
				}
				time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
			}
			all.Wait()
			time.Sleep(time.Minute)
			for _, c := range []*Conn{up, down} {
				c.locked(func() {
					if left := len(c.streams.byID) + len(c.streams.sending); left > 0 || c.unread != 0 || c.Err() != nil {
						t.Errorf("seed %d left %d streams and %d bytes, and the error %v", seed, left, c.unread, c.Err())
					}
				})
			}
		})
	}
}

func TestAPreviewOvertakesAFullSizePhoto(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(128, 0, satellite(128, 0))
		r.startHub()
		up, down := s.connect(3 * time.Second)
		go servePhotos(up)
		request(down, 2_000_000)
		time.Sleep(10 * time.Second)
		r.fetch(down, 14_000, 2*time.Second)
	})
}

func TestPhotosUseLinksOfEveryKind(t *testing.T) {
	jittery, shallow, far := satellite(512, 0.02), satellite(64, 0.02), satellite(256, 0.02)
	jittery.jitter, shallow.queue, far.delay = 150*time.Millisecond, 1500, time.Second
	for name, c := range map[string]struct {
		declared   float64
		real       shape
		leastShare float64
	}{
		"64 kbps": {64, satellite(64, 0.02), 0.7}, "512 kbps": {512, satellite(512, 0.02), 0.6}, "10% loss": {128, satellite(128, 0.1), 0.5},
		"jitter": {512, jittery, 0.35}, "slow, with no queue": {512, shallow, 0.5}, "2 s round trip": {256, far, 0.4},
	} {
		simulateAs(t, name, daily, func(t *testing.T, r *rig) {
			s := r.add(c.declared, 0, c.real)
			r.startHub()
			up, down := s.connect(time.Minute)
			go servePhotos(up)
			const size = 1_000_000
			start := time.Now()
			share := size / r.fetch(down, size, time.Hour).Seconds() / (c.real.kbps * 125)
			t.Logf("%.0f%% of the link, on %d bytes", 100*share, s.up.since(start))
			if share < c.leastShare || s.up.since(start) > size*3/2 {
				t.Error("too slow or too dear")
			}
		})
	}
}

func TestDispatchesGoBehindTheRankingAndAheadOfPhotos(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		r.startHub()
		up, down := s.connect(3 * time.Second)
		photos := flood(up, down)
		time.Sleep(10 * time.Second)
		call, reports := junk(1, 200), junk(2, 40_000)
		must(0, errors.Join(up.SendDispatch(call, true), up.SendDispatch(reports, true)))
		if got, err := down.ReceiveDispatch(r.within(600 * time.Millisecond)); !bytes.Equal(got, call) {
			t.Fatalf("the call did not overtake the photo: %v", err)
		}
		time.Sleep(time.Second)
		before := photos()
		r.pass(up, down, 300, 600*time.Millisecond)
		if got, err := down.ReceiveDispatch(r.within(6 * time.Second)); !bytes.Equal(got, reports) || photos()-before > 2000 {
			t.Errorf("the long dispatch gave %v, beside %d bytes of photos", err, photos()-before)
		}
	})
}

func TestPlainDispatchesCarryEachOthersAcknowledgementsAndOutlastLoss(t *testing.T) {
	for _, loss := range []float64{0, 0.1} {
		simulateAs(t, fmt.Sprint(loss), daily, func(t *testing.T, r *rig) {
			s := r.add(64, 0, satellite(64, loss))
			r.startHub()
			up, down := s.connect(time.Minute)
			time.Sleep(10 * time.Second)
			const rounds = 50
			start := time.Now()
			for n := range rounds {
				must(0, up.SendDispatch(junk(1, 300), false))
				must(down.ReceiveDispatch(r.within(5 * time.Second)))
				time.Sleep(200 * time.Millisecond)
				must(0, down.SendDispatch([]byte{byte(n)}, false))
				must(up.ReceiveDispatch(r.within(6 * time.Second)))
				time.Sleep(1600 * time.Millisecond)
			}
			// One more packet in each round would take over 50 bytes.
			if each := s.up.since(start) / rounds; loss == 0 && each > 380 {
				t.Errorf("a dispatch of 300 bytes took %d", each)
			}
		})
	}
}

func TestOnASmallBudgetDispatchesOutlastPhotosAndSpareTheRanking(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 12_000, satellite(64, 0))
		r.startHub()
		up, down := s.connect(3 * time.Second)
		flood(up, down)
		time.Sleep(time.Minute)
		must(0, errors.Join(up.SendDispatch(junk(1, 200), false), up.SendDispatch(junk(2, 100_000), false)))
		must(down.ReceiveDispatch(r.within(time.Second)))
		for range 10 {
			time.Sleep(daily)
			r.pass(up, down, 900, 700*time.Millisecond)
		}
	})
}
