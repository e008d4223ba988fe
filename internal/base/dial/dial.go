// Package dial connects one node to another over TLS.
package dial

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"time"
)

// noProtocol is the alert of a server that speaks none of the protocols offered.
const noProtocol = tls.AlertError(120)

// TLS returns a connection whose handshake has ended within patience. The
// config's NextProtos name the protocol and its version.
func TLS(ctx context.Context, address string, config *tls.Config, patience time.Duration) (net.Conn, error) {
	return Through(ctx, address, config, patience, func(tcp net.Conn) net.Conn { return tcp })
}

// Through is TLS over what wrap makes of the TCP connection.
func Through(ctx context.Context, address string, config *tls.Config, patience time.Duration, wrap func(net.Conn) net.Conn) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // It has just been dialled.
	}
	conn := tls.Client(wrap(tcp), config)
	if err = conn.HandshakeContext(ctx); err == nil {
		return conn, nil
	}
	tcp.Close()
	// Over TCP, crypto/tls gives a peer's alert a type that it does not export.
	if strings.HasSuffix(err.Error(), noProtocol.Error()) {
		return nil, fmt.Errorf("%s does not speak %s; run the same release of crest at both ends", address, strings.Join(config.NextProtos, " or "))
	}
	return nil, err
}
