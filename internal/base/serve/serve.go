// Package serve runs a node's HTTP server.
package serve

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"
)

const (
	headerTimeout = 30 * time.Second
	idleTimeout   = 2 * time.Minute
	// requestTimeout ends the wait for a body that never comes. It does not limit replies.
	requestTimeout = 10 * time.Minute
	maxHeaderBytes = 64 << 10
	// drainTimeout is how long requests under way may take once a node is stopping.
	drainTimeout = 2 * time.Second
)

// HTTP serves on addr until ctx ends.
func HTTP(ctx context.Context, addr string, handler http.Handler) error {
	return TLS(ctx, addr, nil, handler)
}

// TLS is HTTP with a certificate, if that is not nil.
func TLS(ctx context.Context, addr string, cert *tls.Certificate, handler http.Handler) error {
	listener, err := Listen(ctx, addr)
	if err != nil {
		return err
	}
	return On(ctx, listener, cert, handler)
}

// Listen opens the port for On.
func Listen(ctx context.Context, addr string) (listener net.Listener, err error) {
	if kept, ok := ctx.Value(portsKey{}).(*Ports); ok {
		listener, err = kept.listen(ctx, addr)
	} else {
		listener, err = new(net.ListenConfig).Listen(ctx, "tcp", addr)
	}
	if err != nil {
		return nil, fmt.Errorf(`%w; stop whatever has that port, or change "http" in the settings`, err)
	}
	return listener, nil
}

// On is TLS on a listener, which it closes.
func On(ctx context.Context, listener net.Listener, cert *tls.Certificate, handler http.Handler) error {
	return run(ctx, listener, handler, func(server *http.Server, waiting *crowd) error {
		if cert == nil {
			return server.Serve(waiting)
		}
		server.TLSConfig = &tls.Config{Certificates: []tls.Certificate{*cert}}
		return server.ServeTLS(waiting, "", "")
	})
}

func run(ctx context.Context, listener net.Listener, handler http.Handler, serve func(*http.Server, *crowd) error) error {
	waiting := &crowd{Listener: listener}
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: headerTimeout, ReadTimeout: requestTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ConnState:   waiting.follow,
		BaseContext: func(net.Listener) context.Context { return ctx }, // ends event streams
	}
	failed := make(chan error, 1)
	go func() { failed <- serve(server, waiting) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	if err := server.Shutdown(drain); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return server.Close()
}
