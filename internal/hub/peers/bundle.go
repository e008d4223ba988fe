package peers

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// After a second of silence, TCP sends only 14 KB in the first round trip, and twice as much in each next one. A region's ranking
// would take four round trips to reach a far hub, and two more for a lost packet. So entries go there over a bundle of connections,
// in frames that take turns, and so do their answers:
//
//	first on each connection: bundleMark, the bundle's ID, the connection's index, their count
//	then frames, each after its frameHead (stripe.go)

const (
	// bundleWidth fills 2 Mbit/s over a round trip of 600 ms, besides the spare frames.
	bundleWidth = 12 + mostSpares
	// bundleMark begins none of Raft's requests.
	bundleMark = 0xff
	// bundleSuffix, after a hub's ID, asks Dial for a bundle.
	bundleSuffix = "/bundle"
)

type bundleID [16]byte

// Bundled returns the address at which Streams dials a bundle of as many connections to a hub as are ready.
func Bundled(hub raft.ServerAddress) raft.ServerAddress { return hub + bundleSuffix }

// CanBundle reports whether a hub is far away, and most of a bundle of connections to it is ready.
func (n *Network) CanBundle(hub raft.ServerAddress) bool {
	return n.Spare.IsScarce() && n.warmTo(string(hub)).count.Load() >= bundleWidth*2/3
}

// bundle is one stream over several connections, which does not wait for one that is held up. The embedded one is the first.
type bundle struct {
	net.Conn
	conns []net.Conn
	// stripes and frames count those that have been written.
	stripes uint32
	frames  int
	// received has what the other end has written.
	received net.Conn
	// isUrgent is nil at the end that only answers.
	isUrgent func() bool
}

func newBundle(conns []net.Conn) *bundle {
	received, assembled := net.Pipe()
	go assemble(conns, assembled)
	return &bundle{Conn: conns[0], conns: conns, received: received}
}

// assemble writes the stream that some connections carry, until one of them fails or all have ended. It reads no further while
// that write waits. Nor does it hold more than the sockets do, since the other end stops once any connection's buffer is full.
func assemble(conns []net.Conn, to net.Conn) {
	defer to.Close()
	var (
		reading sync.WaitGroup
		adding  sync.Mutex
		all     stripes
	)
	add := func(f frame) error {
		adding.Lock()
		defer adding.Unlock()
		ready, err := all.add(f)
		if len(ready) > 0 {
			_, err = to.Write(ready)
		}
		return err
	}
	for _, conn := range conns {
		reading.Go(func() {
			var err error
			for err == nil {
				var f frame
				if f, err = readFrame(conn); err == nil {
					err = add(f)
				}
			}
			if !errors.Is(err, io.EOF) {
				to.Close()
			}
		})
	}
	reading.Wait()
}

func (s streams) openBundle(ctx context.Context, address string) (net.Conn, error) {
	id, isBundled := strings.CutSuffix(address, bundleSuffix)
	first, err := s.open(ctx, id)
	if err != nil || !isBundled {
		return first, err
	}
	conns := []net.Conn{first}
	for len(conns) < bundleWidth {
		conn := s.network.warmTo(id).take()
		if conn == nil {
			break
		}
		conns = append(conns, conn)
	}
	return beginBundle(conns, s.network.Spare.IsRankingDue)
}

func beginBundle(conns []net.Conn, isUrgent func() bool) (net.Conn, error) {
	b, id := newBundle(conns), bundleID{}
	b.isUrgent = isUrgent
	_, _ = rand.Read(id[:]) // never fails
	for i, conn := range conns {
		if _, err := conn.Write(slices.Concat([]byte{bundleMark}, id[:], []byte{byte(i), byte(len(conns))})); err != nil {
			return nil, errors.Join(err, b.Close())
		}
	}
	return b, nil
}

func (b *bundle) Write(data []byte) (written int, _ error) {
	for stripe := range slices.Chunk(data, mostNeeded(len(b.conns))*largestFrame) {
		needed, spare := cut(b.stripes, stripe, len(b.conns))
		// Amid a long write, TCP soon mends a loss by itself, and the line is what counts.
		if goesOn := written+len(stripe) < len(data); goesOn && b.isUrgent != nil && !b.isUrgent() {
			spare = nil
		}
		for _, frames := range [][]frame{needed, spare} {
			if err := b.send(frames); err != nil {
				return written, err
			}
		}
		b.stripes, written = b.stripes+1, written+len(stripe)
	}
	return written, nil
}

// send writes some frames side by side. A TCP that paces each connection at its share of the line would let the last frame lag.
func (b *bundle) send(frames []frame) error {
	var packets [][][]byte
	for _, f := range frames {
		packets = append(packets, f.packets())
	}
	for n := 0; len(packets) > 0 && n < len(packets[0]); n++ {
		for i := range frames {
			if _, err := b.conns[(b.frames+i)%len(b.conns)].Write(packets[i][n]); err != nil {
				return err
			}
		}
	}
	b.frames += len(frames)
	return nil
}

func (b *bundle) Read(data []byte) (int, error) {
	n, err := b.received.Read(data)
	if errors.Is(err, io.ErrClosedPipe) {
		err = net.ErrClosed
	}
	return n, err
}

func (b *bundle) each(do func(net.Conn) error) (err error) {
	for _, conn := range b.conns {
		err = errors.Join(err, do(conn))
	}
	return err
}

func (b *bundle) Close() error { return errors.Join(b.received.Close(), b.each(net.Conn.Close)) }

func (b *bundle) SetDeadline(t time.Time) error {
	return errors.Join(b.SetReadDeadline(t), b.SetWriteDeadline(t))
}

func (b *bundle) SetReadDeadline(t time.Time) error {
	_ = b.received.SetReadDeadline(t) // It fails only once the stream has ended, which Read reports.
	return nil
}

func (b *bundle) SetWriteDeadline(t time.Time) error {
	return b.each(func(c net.Conn) error { return c.SetWriteDeadline(t) })
}

// assembly holds the bundles of which some connections have come.
type assembly struct {
	mu      sync.Mutex
	partial map[bundleID][]net.Conn
}

// sort waits until a connection is used. It returns the stream that this begins or completes, or else nil.
func (a *assembly) sort(conn net.Conn) (net.Conn, error) {
	var first [1]byte
	if _, err := io.ReadFull(conn, first[:]); err != nil {
		return nil, err
	}
	if first[0] != bundleMark {
		return readAhead{conn, io.MultiReader(bytes.NewReader(first[:]), conn)}, nil
	}
	var head struct {
		ID           bundleID
		Index, Count uint8
	}
	if err := binary.Read(conn, binary.BigEndian, &head); err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.partial[head.ID] == nil {
		a.partial[head.ID] = make([]net.Conn, head.Count)
		time.AfterFunc(idleTimeout, func() { a.giveUp(head.ID) })
	}
	conns := a.partial[head.ID]
	if int(head.Index) >= len(conns) || conns[head.Index] != nil {
		return nil, errors.New("the connection has no place in its bundle")
	}
	if conns[head.Index] = conn; slices.Contains(conns, nil) {
		return nil, nil //nolint:nilnil // The last to come returns them all.
	}
	delete(a.partial, head.ID)
	return newBundle(conns), nil
}

func (a *assembly) giveUp(id bundleID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, conn := range a.partial[id] {
		if conn != nil {
			conn.Close()
		}
	}
	delete(a.partial, id)
}

// admitStream gives Raft a connection once it is used, or its bundle once that is whole.
func (n *Network) admitStream(conn net.Conn) {
	defer context.AfterFunc(n.ctx, func() { conn.Close() })()
	stream, err := n.assembly.sort(conn)
	if err != nil {
		conn.Close()
	} else if stream != nil {
		ctx, cancel := context.WithTimeout(n.ctx, Timeout)
		defer cancel()
		n.raft.offer(ctx, stream)
	}
}
