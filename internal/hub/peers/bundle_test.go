package peers

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"pgregory.net/rapid"
)

func TestABundleCarriesAStreamBothWaysInWhateverOrderItsConnectionsCome(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, assembled := assembly{partial: map[bundleID][]net.Conn{}}, make(chan net.Conn, 1)
		var conns []net.Conn
		for range rapid.IntRange(1, bundleWidth).Draw(t, "width") {
			near, far := net.Pipe()
			conns = append(conns, near)
			go func() {
				if stream, _ := a.sort(far); stream != nil {
					assembled <- stream
				}
			}()
		}
		near, err := beginBundle(rapid.Permutation(conns).Draw(t, "order"))
		if err != nil {
			t.Fatal(err)
		}
		defer near.Close()
		far := <-assembled
		go func() { _, _ = io.Copy(far, far) }()
		sizes, source := rapid.SliceOfN(rapid.IntRange(1, 200_000), 1, 5).Draw(t, "writes"), rand.NewChaCha8([32]byte{})
		var writes [][]byte
		for _, size := range sizes {
			writes = append(writes, make([]byte, size))
			_, _ = source.Read(writes[len(writes)-1])
		}
		go func() {
			for _, data := range writes {
				_, _ = near.Write(data)
			}
		}()
		want := bytes.Join(writes, nil)
		if got, err := io.ReadAll(io.LimitReader(near, int64(len(want)))); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%d bytes of %d came back, or others: %v", len(got), len(want), err)
		}
	})
}

type countedConn struct {
	net.Conn
	written int
}

func (c *countedConn) Write(data []byte) (int, error) {
	c.written += len(data)
	return len(data), nil
}

func TestARegionsRankingFitsTheFirstWindowsOfABundle(t *testing.T) {
	var conns []net.Conn
	for range bundleWidth {
		conns = append(conns, &countedConn{})
	}
	b, _ := beginBundle(conns)
	_, _ = b.Write(make([]byte, 150_000))
	for i, conn := range conns {
		if written := conn.(*countedConn).written; written > 10*1400 {
			t.Errorf("connection %d was given %d bytes", i, written)
		}
	}
}
