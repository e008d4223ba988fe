package lan

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
)

// proofName is the server name by which a caller asks a node to prove that it knows a token.
const proofName = "token.cloudlet.invalid"

var errImpostor = errors.New(`the node does not know that token, so it was not sent; check the address and the "token" in the node's settings, and use the node's release of crest`)

func keyOf(token string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(proofName + " " + token))
	return ed25519.NewKeyFromSeed(seed[:])
}

// ServerTLS gives browsers the certificate. To Discreet it proves a key that only the token's holders can work out.
func ServerTLS(certificate *tls.Certificate, token string) *tls.Config {
	key, template := keyOf(token), &x509.Certificate{}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	proof := &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
	return &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if hello.ServerName == proofName {
			return proof, err
		}
		return certificate, nil
	}}
}

// demandingProof accepts only a server that knows the token.
func demandingProof(token string) *tls.Config {
	wanted := keyOf(token).Public().(ed25519.PublicKey)
	return &tls.Config{ServerName: proofName, InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		if !wanted.Equal(state.PeerCertificates[0].PublicKey) {
			return errImpostor
		}
		return nil
	}}
}
