package link

import (
	"crypto/ed25519"
	"crypto/sha512"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"filippo.io/edwards25519"
	"github.com/flynn/noise"

	"crest/internal/base/build"
)

// GenerateKey returns a new private key as the content of its file, and the public key to enrol.
func GenerateKey() (content []byte, public string, err error) {
	pub, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, "", err
	}
	der, err := x509.MarshalPKCS8PrivateKey(private)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), base64.StdEncoding.EncodeToString(pub), err
}

// NewKey is GenerateKey into a file, which must not exist.
func NewKey(path string) (public string, err error) {
	content, public, err := GenerateKey()
	if err != nil {
		return "", err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return "", fmt.Errorf("writing a key: %w", err)
	}
	_, err = file.Write(content)
	return public, errors.Join(err, file.Close())
}

// PublicKey returns the public half of the key in a file.
func PublicKey(path string) (string, error) {
	content, err := readKey(path)
	if err != nil {
		return "", err
	}
	return PublicKeyIn(path, content)
}

// PublicKeyIn is PublicKey for content that is at hand. The path is for its error.
func PublicKeyIn(path string, content []byte) (string, error) {
	key, err := parseKey(path, content)
	if err != nil {
		return "", err
	}
	return base64.StdEncoding.EncodeToString(key.Public().(ed25519.PublicKey)), nil
}

func readKey(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; `crest init` writes the keys", err)
	}
	return content, nil
}

func parseKey(path string, content []byte) (ed25519.PrivateKey, error) {
	if block, _ := pem.Decode(content); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is not an Ed25519 private key in PEM; restore it, or enrol a new one", path)
}

// identity is a node's own key, and the same key as Noise takes it.
type identity struct {
	key     ed25519.PrivateKey
	static  noise.DHKey
	dialect byte
	// aside means that its handshakes are those of links aside.
	aside bool
}

func (id *identity) public() ed25519.PublicKey { return id.key.Public().(ed25519.PublicKey) }

func loadIdentity(path string) (*identity, error) {
	content, err := readKey(path)
	if err != nil {
		return nil, err
	}
	key, err := parseKey(path, content)
	if err != nil {
		return nil, err
	}
	// Ed25519 and X25519 share a curve, and both take the first half of this hash for the scalar.
	scalar := sha512.Sum512(key.Seed())
	id := &identity{key: key, dialect: build.Dialect()}
	id.static = noise.DHKey{Private: scalar[:32], Public: staticOf(id.public())}
	return id, nil
}

// staticOf returns an enrolled key as an X25519 key, or nil if it is no point of the curve.
func staticOf(key ed25519.PublicKey) []byte {
	point, err := new(edwards25519.Point).SetBytes(key)
	if err != nil {
		return nil
	}
	return point.BytesMontgomery()
}

// PrivateKey returns the key in a file.
func PrivateKey(path string) (ed25519.PrivateKey, error) {
	self, err := loadIdentity(path)
	if err != nil {
		return nil, err
	}
	return self.key, nil
}
