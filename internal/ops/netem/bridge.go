package netem

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	segmentBytes   = 1448
	tcpHeaderBytes = 52
	// A connection may have firstWindow segments on their way, at first and after restartAfter of silence, as in Linux.
	firstWindow, largestWindow = 10, 1024
	restartAfter               = time.Second
)

// Bridge relays TCP connections from one hub to another, across the lines of both and the distance between them.
//
// It plays a well-paced TCP on a path without loss. A connection takes a round trip to open, and starts slowly.
// Its segments and acknowledgements share each line's queue with the cloudlets' packets, and fill at most about half of it.
// While a line is cut, connections hang, and neither end is told.
type Bridge struct {
	listener    net.Listener
	address     string
	there, back path
	meter       meter

	mu sync.Mutex
	// open ends when the present connections are to be closed.
	open     context.Context
	closeAll context.CancelFunc
}

// path leads out of one site, across the distance, and into another.
type path struct {
	out, distance, in *pipe
	meter             *meter
}

// NewBridge starts a bridge from the site behind one line to an address behind another. The delay is one way.
func NewBridge(from, to *Line, delay time.Duration, address string) (*Bridge, error) {
	return NewBridgeAt("127.0.0.1:0", from, to, delay, address)
}

// NewBridgeAt is NewBridge, for a bridge that listens at a given address.
func NewBridgeAt(listen string, from, to *Line, delay time.Duration, address string) (*Bridge, error) {
	listener, err := net.Listen("tcp4", listen)
	if err != nil {
		return nil, fmt.Errorf("emulate the way between hubs: %w", err)
	}
	distance := NewLine(Shape{Delay: delay}, Shape{Delay: delay}, 0)
	b := &Bridge{listener: listener, address: address}
	b.there = path{from.pipes[Down], distance.pipes[Up], to.pipes[Up], &b.meter}
	b.back = path{to.pipes[Down], distance.pipes[Down], from.pipes[Up], &b.meter}
	b.open, b.closeAll = context.WithCancel(context.Background())
	go b.accept()
	return b, nil
}

// Addr returns the address to dial in place of the other hub's.
func (b *Bridge) Addr() string { return b.listener.Addr().String() }

// Offered returns the IP bytes that were sent between two times, both ways.
func (b *Bridge) Offered(from, to time.Time) int64 { return b.meter.between(from, to) }

// Reset closes the present connections. Call it when a cut ends, since they have lost segments.
func (b *Bridge) Reset() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closeAll()
	b.open, b.closeAll = context.WithCancel(context.Background())
}

// Close stops the bridge. Offered still answers.
func (b *Bridge) Close() error {
	defer b.Reset()
	return b.listener.Close()
}

func (b *Bridge) accept() {
	for {
		near, err := b.listener.Accept()
		if err != nil {
			return
		}
		b.mu.Lock()
		go b.connect(b.open, near)
		b.mu.Unlock()
	}
}

func (b *Bridge) connect(ctx context.Context, near net.Conn) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { near.Close() })
	if !b.there.cross(ctx) {
		return
	}
	far, err := net.Dial("tcp", b.address)
	if err == nil {
		context.AfterFunc(ctx, func() { far.Close() })
	}
	if !b.back.cross(ctx) || err != nil {
		return
	}
	var flows sync.WaitGroup
	flows.Go(func() { defer end(); carry(ctx, near, far, b.there, b.back) })
	flows.Go(func() { defer end(); carry(ctx, far, near, b.back, b.there) })
	flows.Wait()
}

// send calls arrive when a segment reaches the other site. It must not wait, since a line is locked meanwhile.
func (p path) send(payloadBytes int, arrive func()) {
	next := func([]byte, time.Time) { arrive() }
	for _, stretch := range []*pipe{p.in, p.distance, p.out} {
		segment := packet{ipBytes: payloadBytes + tcpHeaderBytes, reliable: true, next: next}
		next = func(_ []byte, at time.Time) { stretch.queue(segment, at) }
	}
	p.meter.pass(payloadBytes+tcpHeaderBytes, nil, time.Now(), next)
}

// cross sends an empty segment, and reports whether it arrived before ctx ended.
func (p path) cross(ctx context.Context) bool {
	arrived := make(chan struct{})
	p.send(0, func() { close(arrived) })
	select {
	case <-arrived:
		return true
	case <-ctx.Done():
		return false
	}
}

// carry is one direction of a connection. It returns when the sender's end has arrived.
func carry(ctx context.Context, from, to net.Conn, there, back path) {
	arrived, acknowledged := make(chan []byte, largestWindow), make(chan int, largestWindow)
	go sendSegments(ctx, from, there, arrived, acknowledged)
	for unacknowledged := 1; ; unacknowledged++ {
		select {
		case <-ctx.Done():
			return
		case data := <-arrived:
			if len(data) == 0 {
				return
			}
			_, _ = to.Write(data) // The sender learns of a failure when the other direction ends.
			if segments := unacknowledged; segments == 2 || len(data) < segmentBytes {
				back.send(0, func() { acknowledged <- segments })
				unacknowledged = 0
			}
		}
	}
}

// sendSegments sends what it reads, and then an empty segment.
func sendSegments(ctx context.Context, from net.Conn, there path, arrived chan<- []byte, acknowledged <-chan int) {
	source, window, onTheirWay, most, lastSent := bufio.NewReaderSize(from, 16*segmentBytes), firstWindow, 0, 0, time.Now()
	for n := 1; n > 0; {
		data := make([]byte, segmentBytes)
		n, _ = source.Read(data) // It gives no bytes with an error.
		for onTheirWay >= window || len(acknowledged) > 0 {
			select {
			case segments := <-acknowledged:
				onTheirWay, window = onTheirWay-segments, min(window+segments, max(window, 2*most), largestWindow)
			case <-ctx.Done():
				return
			}
		}
		if time.Since(lastSent) > restartAfter && onTheirWay < 2 {
			window, most = firstWindow, 0
		}
		time.Sleep(there.out.untilHalfEmpty())
		data = data[:n]
		there.send(n, func() { arrived <- data })
		onTheirWay, most, lastSent = onTheirWay+1, max(most, onTheirWay+1), time.Now()
	}
}
