package hubs

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"
)

// relay carries one hub's connections to another. While it is cut it swallows
// what is sent, as a partition does, and closes nothing.
type relay struct {
	address string
	cut     atomic.Bool
	// hasLost is true once a cut has swallowed bytes.
	hasLost atomic.Bool
	// rates, if set, limit the way there and the way back.
	rates atomic.Pointer[[2]*rate.Limiter]
}

const relayBytes = 32 << 10

func newRelay(t testing.TB, to string) *relay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	r := &relay{address: listener.Addr().String()}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			go r.pass(near, far, 0)
			go r.pass(far, near, 1)
		}
	}()
	return r
}

// pass ends a connection that has lost bytes once the cut has healed.
func (r *relay) pass(from, to net.Conn, way int) {
	defer from.Close()
	defer to.Close()
	buf, lost := make([]byte, 32<<10), false
	for {
		n, err := from.Read(buf)
		if err == nil && r.cut.Load() {
			lost = true
			r.hasLost.Store(true)
			continue
		}
		if err != nil || lost {
			return
		}
		if rates := r.rates.Load(); rates != nil {
			time.Sleep(rates[way].ReserveN(time.Now(), n).Delay())
		}
		if _, err := to.Write(buf[:n]); err != nil {
			return
		}
	}
}
