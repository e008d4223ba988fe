package peers

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"slices"

	"crest/internal/model/config"
)

// A hub whose roster is out of date may know none of the hubs that run. They still call it, and so give themselves away.

// noteStranger takes a connection whose handshake has failed.
func (n *Network) noteStranger(conn *tls.Conn) {
	presented := conn.ConnectionState().PeerCertificates
	if len(presented) == 0 {
		return
	}
	key, isANodes := presented[0].PublicKey.(ed25519.PublicKey)
	isKnown := slices.ContainsFunc(n.Roster().Keys(), func(text string) bool {
		known, err := config.ParsePublicKey(text)
		return err == nil && key.Equal(known)
	})
	if isANodes && !isKnown {
		host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
		n.stranger.Store(&host)
	}
}

// Stranger returns the host of the last caller with a key that the roster has never had, or "".
func (n *Network) Stranger() string {
	if host := n.stranger.Load(); host != nil {
		return *host
	}
	return ""
}

// IsRebuff reports whether a call failed since the other end runs, and refuses this hub.
func IsRebuff(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "remote error" || errors.As(err, new(*Removed))
}
