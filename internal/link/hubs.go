package link

import (
	"crypto/ed25519"
	"crypto/tls"
	"net"

	"crest/internal/link/budget"
)

// Office is the right to speak to the cloudlets, which one hub holds at a time.
type Office interface {
	budget.Shared
	// Leads reports whether no other hub can have taken over yet.
	Leads() bool
}

// fencedSocket drops what a hub sends once it may have been replaced. Its
// successor counts its unspent leases against the budgets for one window only.
type fencedSocket struct {
	net.PacketConn
	office Office
}

func (s fencedSocket) WriteTo(data []byte, to net.Addr) (int, error) {
	if !s.office.Leads() {
		return len(data), nil
	}
	return s.PacketConn.WriteTo(data, to)
}

// PinnedTLS returns the TLS settings, for either end, of a node that proves the
// key in keyFile and accepts only a peer with one of the given public keys.
func PinnedTLS(keyFile string, trusted ...string) (*tls.Config, error) {
	self, err := loadIdentity(keyFile)
	if err != nil {
		return nil, err
	}
	keys := make([]ed25519.PublicKey, len(trusted))
	for i, text := range trusted {
		if keys[i], err = parsePublic(text); err != nil {
			return nil, err
		}
	}
	config := self.tlsConfig(keys...)
	config.MinVersion = tls.VersionTLS13
	return config, nil
}
