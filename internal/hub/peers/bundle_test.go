package peers

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func always() bool { return true }

// joined returns the two ends of a bundle. wrap may replace each connection at either end.
func joined(t *rapid.T, width int, wrap func(index int, conn net.Conn) net.Conn) (near, far net.Conn) {
	a, assembled := assembly{partial: map[bundleID][]net.Conn{}}, make(chan net.Conn, 1)
	var conns []net.Conn
	for i := range width {
		near, far := net.Pipe()
		conns = append(conns, wrap(i, near))
		go func() {
			if stream, _ := a.sort(wrap(i, far)); stream != nil {
				assembled <- stream
			}
		}()
	}
	near, err := beginBundle(rapid.Permutation(conns).Draw(t, "order"), always)
	if err != nil {
		t.Fatal(err)
	}
	return near, <-assembled
}

func drawWrites(t *rapid.T) (writes [][]byte) {
	source := rand.NewChaCha8([32]byte{})
	for _, size := range rapid.SliceOfN(rapid.IntRange(1, 200_000), 1, 5).Draw(t, "writes") {
		writes = append(writes, make([]byte, size))
		_, _ = source.Read(writes[len(writes)-1])
	}
	return writes
}

// echo writes to one end of a bundle, and expects the other to send it all back.
func echo(t *rapid.T, near, far net.Conn) {
	defer near.Close()
	go func() { _, _ = io.Copy(far, far); far.Close() }()
	writes := drawWrites(t)
	go func() {
		for _, data := range writes {
			_, _ = near.Write(data)
		}
	}()
	want := bytes.Join(writes, nil)
	_ = near.SetReadDeadline(time.Now().Add(time.Minute))
	if got, err := io.ReadAll(io.LimitReader(near, int64(len(want)))); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%d bytes of %d came back, or others: %v", len(got), len(want), err)
	}
}

func TestABundleCarriesAStreamBothWaysInWhateverOrderItsConnectionsCome(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		near, far := joined(t, rapid.IntRange(1, bundleWidth).Draw(t, "width"), func(_ int, conn net.Conn) net.Conn { return conn })
		echo(t, near, far)
	})
}

// heldUp is a connection whose first frame is lost, and never sent again.
type heldUp struct {
	net.Conn
	isUsed bool
}

func (c *heldUp) Write(data []byte) (int, error) {
	beginsBundle := !c.isUsed && data[0] == bundleMark
	c.isUsed = true
	if beginsBundle {
		return c.Conn.Write(data)
	}
	return len(data), nil
}

func TestABundleDoesNotWaitForAConnectionThatHasLostAPacket(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		width := rapid.IntRange(2, bundleWidth).Draw(t, "width")
		unlucky := rapid.IntRange(0, width-1).Draw(t, "unlucky")
		near, far := joined(t, width, func(index int, conn net.Conn) net.Conn {
			if index == unlucky {
				return &heldUp{Conn: conn}
			}
			return conn
		})
		echo(t, near, far)
	})
}

func TestAnyFramesThatAreAsManyAsAStripeNeedsRestoreItOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := stripes{next: rapid.SampledFrom([]uint32{0, math.MaxUint32 - 1}).Draw(t, "first")}
		var early, late []frame
		var want, got []byte
		for i, data := range drawWrites(t) {
			data = data[:min(len(data), mostNeeded(bundleWidth)*largestFrame)]
			needed, spare := cut(all.next+uint32(i), data, bundleWidth)
			frames, need := rapid.Permutation(slices.Concat(needed, spare)).Draw(t, "arrivals"), len(needed)
			if need > fewFrames && len(frames) != need+mostSpares {
				t.Fatalf("%d frames have %d spares", need, len(frames)-need)
			}
			early, late, want = append(early, frames[:need]...), append(late, frames[need:]...), append(want, data...)
		}
		for _, frames := range [][]frame{rapid.Permutation(early).Draw(t, "order"), late} {
			for _, f := range frames {
				f, err := readFrame(bytes.NewReader(bytes.Join(f.packets(), nil)))
				ready, failure := all.add(f)
				if got = append(got, ready...); err != nil || failure != nil {
					t.Fatal(err, failure)
				}
			}
			if !bytes.Equal(got, want) || len(all.open) > 0 {
				t.Fatalf("%d bytes of %d were passed on, or others, and %d stripes are open", len(got), len(want), len(all.open))
			}
		}
	})
}

type countedConn struct {
	net.Conn
	written int
}

func (*countedConn) Read([]byte) (int, error) { return 0, io.EOF }

func (c *countedConn) Write(data []byte) (int, error) {
	c.written += len(data)
	return len(data), nil
}

func TestARegionsRankingFitsTheFirstWindowsOfABundle(t *testing.T) {
	var conns []net.Conn
	for range bundleWidth {
		conns = append(conns, &countedConn{})
	}
	b, _ := beginBundle(conns, always)
	_, _ = b.Write(make([]byte, 150_000))
	for i, conn := range conns {
		if written := conn.(*countedConn).written; written > 10*1400 {
			t.Errorf("connection %d was given %d bytes", i, written)
		}
	}
}

func TestALongWriteHasFewSparesUnlessARankingIsDue(t *testing.T) {
	const size = 1 << 20
	for isDue, want := range map[bool]int{false: 1, true: 17} {
		all, conns := &countedConn{}, make([]net.Conn, bundleWidth)
		for i := range conns {
			conns[i] = all
		}
		b, _ := beginBundle(conns, func() bool { return isDue })
		_, _ = b.Write(make([]byte, size))
		if extra := 100 * (all.written - size) / size; extra > want || extra < want-1 {
			t.Errorf("with a ranking due: %t, it sends %d%% more", isDue, extra)
		}
	}
}
