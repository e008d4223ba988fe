package netem

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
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
	// A lost segment is sent again after a round trip and lossPatience, and a lost part of a handshake after handshakePatience.
	lossPatience, handshakePatience = 200 * time.Millisecond, time.Second
)

// Distance is what lies between two sites' lines. The delay and the loss are each way, and the seed decides what is lost.
type Distance struct {
	Delay time.Duration
	Loss  float64
	Seed  uint64
}

// Bridge relays TCP connections from one hub to another, across the lines of both and the distance between them.
//
// It plays a well-paced TCP. A connection takes a round trip to open, and starts slowly. A lost segment holds up those behind it
// until its copy arrives. As with BBR, that does not shrink the window. No acknowledgement is lost.
// Its segments and acknowledgements share each line's queue with the cloudlets' packets, and fill at most about half of it.
// While a line is cut, connections hang, and neither end is told.
type Bridge struct {
	listener    net.Listener
	address     string
	there, back path
	meter       meter
	distance    Distance

	mu     sync.Mutex
	random *rand.Rand
	// open ends when the present connections are to be closed.
	open     context.Context
	closeAll context.CancelFunc
}

// path leads out of one site, across the distance, and into another.
type path struct {
	out, distance, in *pipe
	meter             *meter
}

func paths(from, distance, to *Line, m *meter) (there, back path) {
	return path{from.pipes[Down], distance.pipes[Up], to.pipes[Up], m}, path{to.pipes[Down], distance.pipes[Down], from.pipes[Up], m}
}

// segment is a connection's bytes, with their place in it. The last has none.
type segment struct {
	number int
	data   []byte
}

// NewBridge starts a bridge from the site behind one line to an address behind another.
func NewBridge(from, to *Line, distance Distance, address string) (*Bridge, error) {
	return NewBridgeAt("127.0.0.1:0", from, to, distance, address)
}

// NewBridgeAt is NewBridge, for a bridge that listens at a given address.
func NewBridgeAt(listen string, from, to *Line, distance Distance, address string) (*Bridge, error) {
	listener, err := net.Listen("tcp4", listen)
	if err != nil {
		return nil, fmt.Errorf("emulate the way between hubs: %w", err)
	}
	b := &Bridge{listener: listener, address: address, distance: distance, random: rand.New(rand.NewPCG(distance.Seed, 0))}
	b.there, b.back = paths(from, NewLine(Shape{Delay: distance.Delay}, Shape{Delay: distance.Delay}, 0), to, &b.meter)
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
	if !b.cross(ctx, b.there) {
		return
	}
	far, err := net.Dial("tcp", b.address)
	if err == nil {
		context.AfterFunc(ctx, func() { far.Close() })
	}
	if !b.cross(ctx, b.back) || err != nil {
		return
	}
	var flows sync.WaitGroup
	flows.Go(func() { defer end(); b.carry(ctx, near, far, b.there, b.back) })
	flows.Go(func() { defer end(); b.carry(ctx, far, near, b.back, b.there) })
	flows.Wait()
}

// send calls arrive when a packet reaches the other site. It must not wait, since a line is locked meanwhile.
func (p path) send(sent packet, arrive func()) {
	next := func([]byte, time.Time) { arrive() }
	for _, stretch := range []*pipe{p.in, p.distance, p.out} {
		onward := sent
		onward.next = next
		next = func(_ []byte, at time.Time) { stretch.queue(onward, at) }
	}
	p.meter.pass(sent.ipBytes, nil, time.Now(), next)
}

func tcpPacket(payloadBytes int) packet {
	return packet{ipBytes: payloadBytes + tcpHeaderBytes, reliable: true}
}

// deliver sends a segment until it is not lost, and waits twice as long after each loss.
func (b *Bridge) deliver(p path, payloadBytes int, patience time.Duration, arrive func()) {
	b.mu.Lock()
	lost := b.random.Float64() < b.distance.Loss
	b.mu.Unlock()
	if !lost {
		p.send(tcpPacket(payloadBytes), arrive)
		return
	}
	p.send(tcpPacket(payloadBytes), func() {})
	time.AfterFunc(patience, func() { b.deliver(p, payloadBytes, 2*patience, arrive) })
}

// cross sends an empty segment, and reports whether it arrived before ctx ended.
func (b *Bridge) cross(ctx context.Context, p path) bool {
	arrived := make(chan struct{})
	b.deliver(p, 0, handshakePatience, func() { close(arrived) })
	select {
	case <-arrived:
		return true
	case <-ctx.Done():
		return false
	}
}

// carry is one direction of a connection. It returns when the sender's end has arrived.
func (b *Bridge) carry(ctx context.Context, from, to net.Conn, there, back path) {
	arrived, acknowledged := make(chan segment, largestWindow), make(chan int, largestWindow)
	go b.sendSegments(ctx, from, there, arrived, acknowledged)
	early, next := map[int][]byte{}, 0
	for unacknowledged := 1; ; unacknowledged++ {
		select {
		case <-ctx.Done():
			return
		case s := <-arrived:
			for early[s.number] = s.data; early[next] != nil; next++ {
				if len(early[next]) == 0 {
					return
				}
				_, _ = to.Write(early[next]) // The sender learns of a failure when the other direction ends.
				delete(early, next)
			}
			if segments := unacknowledged; segments == 2 || len(s.data) < segmentBytes {
				back.send(tcpPacket(0), func() { acknowledged <- segments })
				unacknowledged = 0
			}
		}
	}
}

// sendSegments sends what it reads, and then an empty segment.
func (b *Bridge) sendSegments(ctx context.Context, from net.Conn, there path, arrived chan<- segment, acknowledged <-chan int) {
	source, window, onTheirWay, most, lastSent := bufio.NewReaderSize(from, 16*segmentBytes), firstWindow, 0, 0, time.Now()
	for number, n := 0, 1; n > 0; number++ {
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
		b.deliver(there, n, 2*b.distance.Delay+lossPatience, func() { arrived <- segment{number, data} })
		onTheirWay, most, lastSent = onTheirWay+1, max(most, onTheirWay+1), time.Now()
	}
}
