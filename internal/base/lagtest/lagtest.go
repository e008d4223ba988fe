// Package lagtest puts distance between the two ends of a stream, for tests.
package lagtest

import (
	"context"
	"net"
	"time"
)

// Pipe is net.Pipe, with a delay each way.
func Pipe(oneWay time.Duration) (near, far net.Conn) {
	near, a := net.Pipe()
	far, b := net.Pipe()
	Join(a, b, oneWay)
	return near, far
}

// Relay joins each connection that a listener takes to a new one to an address, until the listener is closed.
func Relay(listener net.Listener, to string, oneWay time.Duration) {
	for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
		if far, err := new(net.Dialer).DialContext(context.Background(), "tcp", to); err == nil {
			Join(near, far, oneWay)
		} else {
			near.Close()
		}
	}
}

// Join passes what each connection reads to the other after a delay, and closes both when one ends.
func Join(a, b net.Conn, oneWay time.Duration) {
	go pass(a, b, oneWay)
	go pass(b, a, oneWay)
}

func pass(from, to net.Conn, delay time.Duration) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	queue := make(chan chunk, 1<<10)
	defer close(queue)
	go func() {
		defer to.Close()
		for c := range queue {
			time.Sleep(time.Until(c.due))
			if _, err := to.Write(c.data); err != nil {
				from.Close()
			}
		}
	}()
	for {
		data := make([]byte, 4096)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		queue <- chunk{data[:n], time.Now().Add(delay)}
	}
}
