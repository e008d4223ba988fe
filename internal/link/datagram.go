package link

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"slices"

	"crest/internal/link/lane"
)

// A UDP payload is a kind, a session ID and a body, unless it is brief.
type kind byte

// kindOverTCP is only in a tunnel between hubs, before a tcpNote.
const kindOverTCP kind = 1

const (
	// kindSealed is a lane's packet: a varint of its number and its lane, then its ciphertext.
	kindSealed kind = iota + 3
	// kindHello asks for a link: the version, the handshake's first message, and the cloudlet's signature.
	kindHello
	_
	// kindSpent says that the cloudlet has spent its daily cap: its signature.
	kindSpent
	_
	// kindVisit is a hello from a cloudlet whose link works, for a hub that may lead later.
	kindVisit
	// kindAlive has no body. With it a cloudlet on TCP, or a guest, asks whether the direct way works, and the hub says that it does.
	kindAlive
	// kindWelcome is the handshake's second message. A body as of kindSealed may follow.
	kindWelcome
	// kindUnknown says that the hub has no such session. Its body is the hub's version.
	kindUnknown
	// kindInvite is kindSealed, from a leader that has heard by a direct way a cloudlet whose link a follower forwards.
	kindInvite
	// kindAside is followed by a whole datagram of a link aside.
	kindAside
	// kindChallenge asks a leader whose key the cloudlet does not trust for a kindIntroduction.
	kindChallenge
	kindIntroduction
	// kindCap answers a kindSpent, under its session: the daily cap that the hubs have on record as a varint, and the hub's signature.
	kindCap
	// kindStandby is sent in a standby session: a varint of its number, then its ciphertext.
	kindStandby
	// kindBrief is kindSealed with a header of two bytes: the start of the session
	// ID, with this bit set. A hub tries the keys of each session that begins so.
	kindBrief kind = 0x80
)

const (
	headerSize = 1 + len(sessionID{})
	briefSize  = len(briefID{})
	// sealOverhead bounds what is added to a lane's packet above UDP, but for a welcome.
	sealOverhead = headerSize + 5 + tagSize
	maxDatagram  = lane.MaxPacket + sealOverhead
	// PacketOverhead is what a packet of a busy lane gains above UDP.
	PacketOverhead = briefSize + 2 + tagSize
)

// sessionID is the start of the cloudlet's public key, then three random bytes.
// It tells a hub whose budget to charge, whatever address a packet comes from.
type sessionID [8]byte

type (
	keyHint [5]byte
	briefID [2]byte
)

func newSessionID(key ed25519.PublicKey) (id sessionID) {
	n := copy(id[:], key[:len(keyHint{})])
	_, _ = rand.Read(id[n:]) // never fails
	return id
}

func (id sessionID) hint() keyHint { return keyHint(id[:]) }

func (id sessionID) brief() briefID { return briefID{id[0] | byte(kindBrief), id[1]} }

type datagram struct {
	kind    kind
	session sessionID
	body    []byte
}

func parseDatagram(data []byte) (datagram, bool) {
	switch {
	case len(data) < headerSize || len(data) > maxRelayed:
		return datagram{}, false
	case kind(data[0]) >= kindBrief:
		return datagram{kindBrief, sessionID{data[0], data[1]}, data[briefSize:]}, true
	}
	return datagram{kind(data[0]), sessionID(data[1:]), data[headerSize:]}, true
}

func (d datagram) header() []byte {
	if d.kind == kindBrief {
		brief := d.session.brief()
		return brief[:]
	}
	return append([]byte{byte(d.kind)}, d.session[:]...)
}

func (d datagram) bytes() []byte { return slices.Concat(d.header(), d.body) }

// ipSize is what the datagram costs a budget.
func (d datagram) ipSize(by route) int {
	if d.kind == kindBrief {
		return by.overhead() + briefSize + len(d.body)
	}
	return by.overhead() + headerSize + len(d.body)
}

func (d datagram) signedText() []byte { return slices.Concat([]byte("crest link header"), d.bytes()) }

// signed adds to the body a signature of the whole.
func (d datagram) signed(key ed25519.PrivateKey) datagram {
	d.body = slices.Concat(d.body, ed25519.Sign(key, d.signedText()))
	return d
}

// signer checks one cloudlet's signatures. It remembers the last good one, since a hello comes many times.
type signer struct {
	key  ed25519.PublicKey
	good []byte
}

// verify returns the datagram without its signature, and reports whether that is the key's.
func (s *signer) verify(d datagram) (datagram, bool) {
	end := len(d.body) - ed25519.SignatureSize
	if end < 0 {
		return d, false
	}
	bare, whole := datagram{d.kind, d.session, d.body[:end]}, d.bytes()
	if !bytes.Equal(whole, s.good) && !ed25519.Verify(s.key, bare.signedText(), d.body[end:]) {
		return bare, false
	}
	s.good = whole
	return bare, true
}
