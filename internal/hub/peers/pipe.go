package peers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
)

// Pipe is a two-way stream between hubs, named by its path. It begins as a call, whose connection it then takes over.
type Pipe string

// Serve has this hub give each such stream to use, which must close it.
func (p Pipe) Serve(n *Network, use func(net.Conn)) {
	n.mux.HandleFunc(string(p), func(w http.ResponseWriter, _ *http.Request) {
		if conn, buffered, err := http.NewResponseController(w).Hijack(); err == nil {
			use(readAhead{conn, buffered})
		}
	})
}

// Open begins a stream to another hub.
func (p Pipe) Open(ctx context.Context, n *Network, id string) (net.Conn, error) {
	conn, err := n.dial(ctx, id, callProtocol)
	if err != nil {
		return nil, err
	}
	if _, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", p, id); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// readAhead is a connection of which some has been read into a buffer.
type readAhead struct {
	net.Conn
	buffered io.Reader
}

func (c readAhead) Read(data []byte) (int, error) { return c.buffered.Read(data) }
