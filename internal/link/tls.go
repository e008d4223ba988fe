package link

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"slices"

	"crest/internal/model/config"
)

// tlsConfig serves either end, and accepts only a peer that holds one of the keys.
func tlsConfig(cert tls.Certificate, trusted []ed25519.PublicKey) *tls.Config {
	return &tls.Config{
		Certificates:           []tls.Certificate{cert},
		MinVersion:             tls.VersionTLS13,
		ServerName:             "hub",
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert,
		// Pinned keys take the place of chains, which would need a wall clock.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			presented := func(key ed25519.PublicKey) bool { return key.Equal(state.PeerCertificates[0].PublicKey) }
			if len(state.PeerCertificates) == 0 || !slices.ContainsFunc(trusted, presented) {
				return errors.New("the peer's key is not enrolled")
			}
			return nil
		},
	}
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
		if keys[i], err = config.ParsePublicKey(text); err != nil {
			return nil, err
		}
	}
	// Peers check only the key, so the certificate has no names and no useful dates.
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, self.public(), self.key)
	if err != nil {
		return nil, err
	}
	return tlsConfig(tls.Certificate{Certificate: [][]byte{der}, PrivateKey: self.key}, keys), nil
}

// PairTLS is PinnedTLS for two nodes that speak the named protocol.
func PairTLS(keyFile, peerKey, protocol string) (*tls.Config, error) {
	config, err := PinnedTLS(keyFile, peerKey)
	if err != nil {
		return nil, err
	}
	config.NextProtos = []string{protocol}
	return config, nil
}
