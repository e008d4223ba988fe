package serve

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestACrowdOfLongHeadersIsThinnedAndOthersAreServed(t *testing.T) {
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		ended <- On(ctx, listener, nil, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) }))
	}()
	defer func() {
		stop()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	}()
	send := func(text string) net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = io.WriteString(conn, text) // It may be closed already.
		return conn
	}
	const start, size, room = "POST / HTTP/1.1\r\nHost: x\r\nConnection: close\r\nContent-Length: 4\r\n", 200, 60
	var lines strings.Builder
	for i := range 7400 {
		fmt.Fprintf(&lines, "h%x:\r\n", i)
	}
	slowHeader, slowBody := send(start), send(start+"\r\nhe")
	closed := make(chan struct{}, size)
	for i := range size {
		conn := send(start + lines.String() + strings.Repeat("\r\n", i%2)) // Every other one waits for its body.
		go func() { _, _ = io.ReadAll(conn); closed <- struct{}{} }()
	}
	for left, timeout := size, time.After(headerTimeout*2/3); left > room; left-- {
		select {
		case <-closed:
		case <-timeout:
			t.Fatalf("%d connections still hold a megabyte each", left)
		}
	}
	for conn, rest := range map[net.Conn]string{slowHeader: "\r\nhelp", slowBody: "lp", send(start): "\r\nhelp"} {
		_, _ = io.WriteString(conn, rest) // The reply tells.
		if reply, err := io.ReadAll(conn); !strings.HasSuffix(string(reply), "help") {
			t.Errorf("an ordinary request got %q, %v", reply, err)
		}
	}
}
