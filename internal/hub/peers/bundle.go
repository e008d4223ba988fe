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
// would take four round trips to reach a far hub. So entries go there over a bundle of connections, in frames that take turns:
//
//	first on each connection: bundleMark, the bundle's ID, the connection's index, their count
//	a frame: its length in two bytes, and then its data

const (
	// bundleWidth fills 2 Mbit/s over a round trip of 600 ms.
	bundleWidth = 12
	// A frame has at most largestFrame, which fits that first round trip. It has at least smallestFrame unless it ends a write.
	smallestFrame, largestFrame = 1400, 13_000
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

// bundle is one stream over several connections. The embedded one is the first.
type bundle struct {
	net.Conn
	conns []net.Conn
	// reading and writing count the frames. unread is what is left of the one that is being read.
	reading, writing, unread int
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
	return beginBundle(conns)
}

func beginBundle(conns []net.Conn) (net.Conn, error) {
	b, id := &bundle{Conn: conns[0], conns: conns}, bundleID{}
	_, _ = rand.Read(id[:]) // never fails
	for i, conn := range conns {
		if _, err := conn.Write(slices.Concat([]byte{bundleMark}, id[:], []byte{byte(i), byte(len(conns))})); err != nil {
			return nil, errors.Join(err, b.Close())
		}
	}
	return b, nil
}

func (b *bundle) Write(data []byte) (written int, _ error) {
	for frame := range slices.Chunk(data, min(max(len(data)/len(b.conns)+1, smallestFrame), largestFrame)) {
		if _, err := b.conns[b.writing%len(b.conns)].Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(frame))), frame...)); err != nil {
			return written, err
		}
		b.writing, written = b.writing+1, written+len(frame)
	}
	return written, nil
}

func (b *bundle) Read(data []byte) (int, error) {
	conn := b.conns[b.reading%len(b.conns)]
	if b.unread == 0 {
		var size uint16
		if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
			return 0, err
		}
		b.unread = int(size)
	}
	n, err := conn.Read(data[:min(len(data), b.unread)])
	if b.unread -= n; b.unread == 0 {
		b.reading++
	}
	return n, err
}

func (b *bundle) each(do func(net.Conn) error) (err error) {
	for _, conn := range b.conns {
		err = errors.Join(err, do(conn))
	}
	return err
}

func (b *bundle) Close() error { return b.each(net.Conn.Close) }

func (b *bundle) SetDeadline(t time.Time) error {
	return b.each(func(c net.Conn) error { return c.SetDeadline(t) })
}

func (b *bundle) SetReadDeadline(t time.Time) error {
	return b.each(func(c net.Conn) error { return c.SetReadDeadline(t) })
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
	return &bundle{Conn: conns[0], conns: conns}, nil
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
