package hubs

import (
	"net"
	"sync/atomic"
	"testing"
)

// relay carries one hub's connections to another. While it is cut it swallows
// what is sent, as a partition does, and closes nothing.
type relay struct {
	address string
	cut     atomic.Bool
}

func newRelay(t *testing.T, to string) *relay {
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
			go r.pass(near, far)
			go r.pass(far, near)
		}
	}()
	return r
}

// pass ends a connection that has lost bytes once the cut has healed.
func (r *relay) pass(from, to net.Conn) {
	defer from.Close()
	defer to.Close()
	buf, lost := make([]byte, 32<<10), false
	for {
		n, err := from.Read(buf)
		if err == nil && r.cut.Load() {
			lost = true
			continue
		}
		if err != nil || lost {
			return
		}
		if _, err := to.Write(buf[:n]); err != nil {
			return
		}
	}
}
