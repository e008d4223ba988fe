package netem

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

// echoServer sends back what it gets.
func echoServer(t *testing.T, address string) net.Addr {
	t.Helper()
	server, err := net.Listen("tcp4", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	go func() {
		for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
			go func() { defer conn.Close(); _, _ = io.Copy(conn, conn) }()
		}
	}()
	return server.Addr()
}

// echoBehindBridge returns a bridge from one line to an echoServer behind another.
func echoBehindBridge(t *testing.T, near, far *Line, distance Distance) *Bridge {
	t.Helper()
	b, err := NewBridge(near, far, distance, echoServer(t, "127.0.0.1:0").String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { b.Close() })
	return b
}

func echo(b interface{ Addr() string }, sent []byte, patience time.Duration) (net.Conn, []byte, error) {
	conn, err := net.Dial("tcp4", b.Addr())
	if err != nil {
		return nil, nil, err
	}
	_ = conn.SetDeadline(time.Now().Add(patience))
	go func() { _, _ = conn.Write(sent) }()
	got := make([]byte, len(sent))
	_, err = io.ReadFull(conn, got)
	return conn, got, err
}

// A busy machine only makes it slower, so the times are lower bounds.
func TestABridgeKeepsEveryByteAndIsNoFasterThanItsWay(t *testing.T) {
	sent := make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	for name, c := range map[string]struct {
		out      Shape
		distance Distance
		least    time.Duration
	}{
		"a thin line, with a queue smaller than the burst": {Shape{Kbps: 2000, QueueBytes: 4000}, Distance{}, 400 * time.Millisecond},
		"a handshake, and windows of 10, 20 and 40":        {Shape{}, Distance{Delay: 50 * time.Millisecond}, 400 * time.Millisecond},
		"segments that are lost, and sent again":           {Shape{}, Distance{Loss: 0.03, Seed: 1}, lossPatience},
	} {
		b, began := echoBehindBridge(t, NewLine(Shape{}, c.out, 1), NewLine(Shape{}, Shape{}, 2), c.distance), time.Now()
		conn, got, err := echo(b, sent, time.Minute)
		if err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("%s: the bytes came back changed, or not at all: %v", name, err)
		}
		if conn.Close(); time.Since(began) < c.least {
			t.Errorf("%s: it took %v, under %v", name, time.Since(began), c.least)
		}
		if offered := b.Offered(began, time.Now()); offered < 207_000 || offered > 230_000 {
			t.Errorf("%s: 200,000 bytes with their headers and acknowledgements count as %d", name, offered)
		}
	}
}

func TestACutLineTellsNeitherEndUntilTheBridgeIsReset(t *testing.T) {
	far := NewLine(Shape{}, Shape{}, 2)
	b := echoBehindBridge(t, NewLine(Shape{}, Shape{}, 1), far, Distance{})
	far.SetCut(true)
	conn, _, err := echo(b, []byte("hello"), 200*time.Millisecond)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("across a cut, the connection gave %v", err)
	}
	b.Reset()
	far.SetCut(false)
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the old connection was not closed: %v", err)
	}
	if _, got, err := echo(b, []byte("again"), time.Minute); string(got) != "again" {
		t.Errorf("a new connection gave %q, %v", got, err)
	}
}
