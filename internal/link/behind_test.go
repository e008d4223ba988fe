package link

import (
	"net"
	"sync"
	"testing"
	"time"

	"crest/internal/base/stopwatch"
)

func TestASocketIsBehindUntilItsLastDatagramIsHandled(t *testing.T) {
	for _, sent := range []int{1, batchSize, 2*batchSize + 1} {
		conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		for range sent {
			if _, err := conn.WriteTo(datagram{kind: kindUnknown, body: []byte{version}}.bytes(), conn.LocalAddr()); err != nil {
				t.Fatal(err)
			}
		}
		var behind stopwatch.Watch
		var reading sync.WaitGroup
		waits := make(chan time.Duration)
		reading.Go(func() { hubSocket{conn}.read(func(datagram, route) { waits <- behind.Elapsed() }, &behind) })
		last := time.Duration(0)
		for i := range sent {
			time.Sleep(time.Millisecond)
			if wait := <-waits; wait <= last {
				t.Errorf("datagram %d of %d has waited for %v, and the one before it for %v", i, sent, wait, last)
			} else {
				last = wait
			}
		}
		for began := time.Now(); behind.Elapsed() > 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("after %d datagrams it stays behind", sent)
			}
		}
		conn.Close()
		reading.Wait()
	}
}
