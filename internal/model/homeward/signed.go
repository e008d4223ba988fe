package homeward

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/config"
)

// Manifest says what a bundle holds.
type Manifest struct {
	Cluster   string    `json:"cluster"`
	PublicKey string    `json:"public_key"`
	Taken     time.Time `json:"taken"`
	// Files gives the SHA-256 of each, by its name.
	Files map[string]string `json:"files"`
}

// Signable is what travels by hand: a cloudlet's news, the manifest of its bundle, and a hub's reply.
type Signable interface {
	[]Item | Manifest | Question
}

// Signed is JSON with a signature. Node is the cloudlet that has made it, or that a hub has made it for.
type Signed[T Signable] struct {
	Node      string `json:"node"`
	Text      []byte `json:"text"`
	Signature []byte `json:"signature"`
}

// ErrForged means that none of the keys has signed a text.
var ErrForged = errors.New("it has been changed or damaged, or its key is revoked or of another cluster")

// Sign is the reverse of Open.
func Sign[T Signable](node string, content T, key ed25519.PrivateKey) *Signed[T] {
	s := &Signed[T]{Node: node}
	s.Text, _ = json.Marshal(content) // These types always encode.
	s.Signature = ed25519.Sign(key, s.signedText())
	return s
}

// Open returns the content, if one of some public keys has signed it.
func (s *Signed[T]) Open(keys ...string) (content T, _ error) {
	hasSigned := func(text string) bool {
		key, err := config.ParsePublicKey(text)
		return err == nil && ed25519.Verify(key, s.signedText(), s.Signature)
	}
	if !slices.ContainsFunc(keys, hasSigned) {
		return content, fmt.Errorf("the signature for %.80q does not fit: %w", s.Node, ErrForged)
	}
	return content, json.Unmarshal(s.Text, &content)
}

// signedText keeps a signature from serving for another purpose, or another node.
func (s *Signed[T]) signedText() []byte {
	var w wire.Writer
	switch any(s).(type) {
	case *Signed[Manifest]:
		w.Text("crest bundle")
	case *Signed[Question]:
		w.Text("crest return bundle")
	default:
		w.Text("crest news")
	}
	w.Text(s.Node)
	return append(w, s.Text...)
}

// Visit is what the bearer of a bundle tells a hub and asks of it.
type Visit struct {
	Node string            `json:"node"`
	News []*Signed[[]Item] `json:"news"`
	// Reports has the call.KeyOf of each report whose decisions the return bundle should have.
	Reports []uint64 `json:"reports"`
}
