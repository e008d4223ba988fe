package link

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/flynn/noise"
)

// The handshake is Noise_KX_25519_ChaChaPoly_SHA256, with the version and the
// session's ID in its prologue:
//
//	cloudlet: hello    e, its dialect
//	hub:      welcome  e, ee, se, s, es, its dialect
//
// The session's ID names the cloudlet's key. The hub sends its own, since a cloudlet
// does not know which hub has which address. A hello is signed, so that no stranger can make one. It may be
// a copy, so the cloudlet is believed only from its first sealed packet. journal/link-handshake.md has the reasons.

// version covers the link itself, which is frozen with the base protocol (package lifeline). What travels on it has a build.Dialect.
const version = 5

const otherVersion = "the other end of the link speaks another version of its protocol; run the same release of crest on both"

const (
	keySize     = 32
	tagSize     = 16
	helloSize   = keySize + 1
	welcomeSize = keySize + keySize + tagSize + 1 + tagSize
)

var (
	errBadHandshake = errors.New("the handshake is damaged")
	errStrangeHub   = errors.New("a hub answers with a key that is not in hub_keys")
)

var suite = noise.NewCipherSuite(noise.DH25519, noise.CipherChaChaPoly, noise.HashSHA256)

// keys seal the two directions of a Conn.
type keys struct {
	out, in noise.Cipher
	// foreign means that the other end has another dialect.
	foreign bool
}

func noiseConfig(self *identity, id sessionID) noise.Config {
	purpose := "crest link"
	if self.aside {
		purpose = "crest link aside"
	}
	return noise.Config{
		CipherSuite: suite, Pattern: noise.HandshakeKX, StaticKeypair: self.static,
		Prologue: slices.Concat([]byte(purpose), []byte{version}, id[:]),
	}
}

// hello is a handshake that a cloudlet has begun. It may be sent any number of times.
type hello struct {
	self    *identity
	id      sessionID
	secret  [keySize]byte
	message []byte
	// vouches is as for budget.Account.Vouch, and may differ between copies.
	vouches bool
}

func newHello(self *identity, id sessionID) *hello {
	h := &hello{self: self, id: id}
	_, _ = rand.Read(h.secret[:]) // never fails
	_, h.message = h.begin()
	return h
}

// begin is called afresh for each welcome, since a bad one spoils the library's state.
func (h *hello) begin() (*noise.HandshakeState, []byte) {
	c := noiseConfig(h.self, h.id)
	c.Initiator, c.Random = true, bytes.NewReader(h.secret[:])
	state, _ := noise.NewHandshakeState(c)                              // fails only for a preshared key
	message, _, _, _ := state.WriteMessage(nil, []byte{h.self.dialect}) // fails only without randomness
	return state, message
}

// datagram has one more byte if the hello vouches.
func (h *hello) datagram(k kind) datagram {
	body := append([]byte{version}, h.message...)
	if h.vouches {
		body = append(body, 1)
	}
	return datagram{k, h.id, body}.signed(h.self.key)
}

// helloIn takes the body of a hello without its signature.
func helloIn(body []byte) (message []byte, vouches bool) {
	return body[min(len(body), 1):min(len(body), 1+helloSize)], len(body) > 1+helloSize
}

// finish returns the session's keys, and the hub's among those that are trusted.
func (h *hello) finish(welcome []byte, trusted []ed25519.PublicKey) (*keys, ed25519.PublicKey, error) {
	state, _ := h.begin()
	dialect, up, down, err := state.ReadMessage(nil, welcome)
	if err != nil || len(dialect) != 1 {
		return nil, nil, errBadHandshake
	}
	for _, hub := range trusted {
		if bytes.Equal(staticOf(hub), state.PeerStatic()) {
			return &keys{up.Cipher(), down.Cipher(), dialect[0] != h.self.dialect}, hub, nil
		}
	}
	return nil, nil, errStrangeHub
}

// answerHello is the hub's half. Only the holder of the cloudlet's key can use the welcome.
func answerHello(self *identity, cloudlet ed25519.PublicKey, id sessionID, hello []byte) (welcome []byte, _ *keys, _ error) {
	c := noiseConfig(self, id)
	c.PeerStatic = staticOf(cloudlet)
	state, _ := noise.NewHandshakeState(c) // fails only for a preshared key
	dialect, _, _, err := state.ReadMessage(nil, hello)
	// A link aside has no use for the base protocol.
	if err != nil || len(hello) != helloSize || self.aside && dialect[0] != self.dialect {
		return nil, nil, errBadHandshake
	}
	welcome, up, down, err := state.WriteMessage(nil, []byte{self.dialect})
	if err != nil {
		return nil, nil, errBadHandshake
	}
	return welcome, &keys{down.Cipher(), up.Cipher(), dialect[0] != self.dialect}, nil
}

// versionIn reads the version at the start of a body. The first version gave none.
func versionIn(body []byte) int {
	if len(body) == 0 {
		return 1
	}
	return int(body[0])
}
