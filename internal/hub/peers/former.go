package peers

import (
	"context"
	"crypto"
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"
	"slices"

	"crest/internal/model/config"
)

// A former hub may not know that it is one. It still gets a connection, over which it is told.

// Removed is the error of a call to a hub that has the caller among its former hubs.
type Removed struct{ Roster config.Roster }

func (*Removed) Error() string { return "it no longer counts this hub among the cluster's" }

// caller hides its tls.Conn, for which net/http would refuse the protocol's name.
type caller struct {
	net.Conn
	key crypto.PublicKey
}

type callerKey struct{}

func keyOf(conn *tls.Conn) crypto.PublicKey {
	return conn.ConnectionState().PeerCertificates[0].PublicKey
}

func withCaller(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, callerKey{}, conn.(caller).key)
}

// holderOf returns the ID of the other hub, present or former, that has a key, or "".
func (n *Network) holderOf(key crypto.PublicKey) string {
	for id, to := range n.members.Load().routes {
		if to.key.Equal(key) {
			return id
		}
	}
	return ""
}

func (n *Network) isMember(key crypto.PublicKey) bool {
	return slices.Contains(n.Others(), n.holderOf(key))
}

// answer checks each call, since a connection may outlast its hub's removal.
func (n *Network) answer(w http.ResponseWriter, r *http.Request) {
	if n.isMember(r.Context().Value(callerKey{})) {
		n.mux.ServeHTTP(w, r)
	} else {
		n.forFormer.ServeHTTP(w, r)
	}
}

func (n *Network) tellRemoved(w http.ResponseWriter, _ *http.Request) {
	w.WriteHeader(http.StatusGone)
	_ = json.NewEncoder(w).Encode(n.Roster()) // It asks again.
}
