// Package authority makes the certificates of a cluster's hubs, and lets
// whoever holds a token trust them.
//
// A token is "SECRET", or "SECRET.PIN" in a cluster with an authority of its
// own. The pin is a hash of the authority's certificate, so that a token is all
// that crest needs to know a hub before it sends the secret.
package authority

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base32"
	"encoding/pem"
	"errors"
	"net"
	"slices"
	"strings"
	"time"
)

const (
	organization = "crest"
	pinBytes     = 20
)

// Clocks in the field may be decades off, so certificates are valid at any
// time. RFC 5280 gives the second date to mean "does not expire".
var (
	notBefore = time.Unix(0, 0)
	notAfter  = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
)

// Authority signs hubs' certificates. Its key is never stored, so that trusting
// it in a browser trusts those hubs and nothing else.
type Authority struct {
	cert *x509.Certificate
	key  *ecdsa.PrivateKey
}

// New makes an authority.
func New() (*Authority, error) {
	a := &Authority{}
	der, key, err := a.sign(&x509.Certificate{
		Subject: pkix.Name{Organization: []string{organization}, CommonName: "crest hubs " + rand.Text()[:8]},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	})
	if err != nil {
		return nil, err
	}
	a.key = key
	a.cert, err = x509.ParseCertificate(der)
	return a, err
}

// sign uses P-256, since browsers refuse Ed25519. An authority without a key signs itself.
func (a *Authority) sign(template *x509.Certificate) ([]byte, *ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template.NotBefore, template.NotAfter = notBefore, notAfter
	parent, signer := a.cert, a.key
	if signer == nil {
		parent, signer = template, key
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	return der, key, err
}

// PEM returns the authority's certificate, for browsers and curl.
func (a *Authority) PEM() []byte { return certificatePEM(a.cert.Raw) }

func certificatePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// Issue returns a hub's certificate, followed by the authority's, and the hub's key, in PEM.
func (a *Authority) Issue(host string) (chain, key []byte, _ error) {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "crest hub"},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{host}
	}
	der, private, err := a.sign(template)
	if err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalPKCS8PrivateKey(private)
	return append(certificatePEM(der), a.PEM()...), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}

// Pin returns what tokens carry to name the authority.
func (a *Authority) Pin() string { return pinOf(a.cert) }

func pinOf(cert *x509.Certificate) string {
	sum := sha256.Sum256(cert.Raw)
	return base32.StdEncoding.EncodeToString(sum[:pinBytes])
}

// PinOfChain returns the pin for a hub's certificate, or "" if an outside authority issued it.
func PinOfChain(c tls.Certificate) string {
	last, err := x509.ParseCertificate(c.Certificate[len(c.Certificate)-1])
	if err != nil || !last.IsCA || !slices.Equal(last.Subject.Organization, []string{organization}) {
		return ""
	}
	return pinOf(last)
}

// NewToken returns a new token that carries a pin, which may be empty.
func NewToken(pin string) string { return strings.TrimSuffix(rand.Text()+"."+pin, ".") }

// Trust returns the TLS settings for calling the hub at host with a token. They
// accept any hub of the token's own cluster, by whatever name it is reached,
// and any certificate for host that this machine trusts.
func Trust(host, token string) *tls.Config {
	token, further, _ := strings.Cut(token, " ")
	_, pin, _ := strings.Cut(token, ".")
	pins := append(strings.Fields(further), pin)
	return &tls.Config{
		// The roots to verify against are known only once the hub has shown its chain.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			options := x509.VerifyOptions{DNSName: host, Intermediates: x509.NewCertPool()}
			for _, cert := range state.PeerCertificates[1:] {
				if options.Intermediates.AddCert(cert); slices.Contains(pins, pinOf(cert)) {
					options.DNSName, options.Roots = "", x509.NewCertPool()
					options.Roots.AddCert(cert)
				}
			}
			if _, err := state.PeerCertificates[0].Verify(options); err != nil {
				return errors.Join(ErrUntrusted, err)
			}
			return nil
		},
	}
}

// AlsoTrusting returns a token with which Trust accepts the authorities in some PEM text too. Send only its Bearer.
func AlsoTrusting(token string, authorities []byte) string {
	for block, rest := pem.Decode(authorities); block != nil; block, rest = pem.Decode(rest) {
		token += " " + pinOf(&x509.Certificate{Raw: block.Bytes})
	}
	return token
}

// Bearer returns the Authorization header for a token.
func Bearer(token string) string {
	secret, _, _ := strings.Cut(token, " ")
	return "Bearer " + secret
}

// ErrUntrusted means that a server could not prove itself a hub, and so was not sent the token.
var ErrUntrusted = errors.New("the server is not a hub of this token's cluster; check the address and that the token is whole, " +
	"or, if the hubs have a certificate of your own, name its authority in $SSL_CERT_FILE")
