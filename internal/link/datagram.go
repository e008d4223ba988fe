package link

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"slices"

	"crest/internal/link/lane"
)

// Every UDP payload is a kind, a session ID and a body.
type kind byte

const (
	// kindCall opens a session: the cloudlet's signature of the header, then QUIC's first datagram.
	kindCall kind = iota + 1
	// kindQUIC is any later QUIC datagram.
	kindQUIC
	// kindSealed is a packet of the ranking lane: its number as a varint, then its ciphertext.
	kindSealed
	// kindKnock has no body. It asks for a reset, to learn cheaply whether a hub can be reached.
	kindKnock
	// kindReset says that the hub has no such session: the hub's signature of the header.
	kindReset
	// kindSpent says that the cloudlet has spent its daily cap: its signature of the header.
	kindSpent
)

const (
	headerSize = 1 + len(sessionID{})
	// quicSize is the size of QUIC's datagrams, and the least that it allows.
	quicSize    = 1200
	maxDatagram = headerSize + ed25519.SignatureSize + quicSize
	// sealOverhead bounds what is added to a lane packet above UDP.
	sealOverhead = headerSize + 5 + 16
)

// sessionID is the start of the cloudlet's public key, then three random bytes.
// It tells a hub whose budget to charge, whatever address a packet comes from.
type sessionID [8]byte

type keyHint [5]byte

func newSessionID(key ed25519.PublicKey) (id sessionID) {
	n := copy(id[:], key[:len(keyHint{})])
	_, _ = rand.Read(id[n:]) // never fails
	return id
}

func (id sessionID) hint() keyHint { return keyHint(id[:]) }

type datagram struct {
	kind    kind
	session sessionID
	body    []byte
}

func parseDatagram(data []byte) (datagram, bool) {
	if len(data) < headerSize || len(data) > maxDatagram {
		return datagram{}, false
	}
	return datagram{kind(data[0]), sessionID(data[1:]), data[headerSize:]}, true
}

func (d datagram) bytes() []byte { return slices.Concat([]byte{byte(d.kind)}, d.session[:], d.body) }

// ipSize is what the datagram costs a budget.
func (d datagram) ipSize(to net.Addr) int { return ipOverhead(to) + headerSize + len(d.body) }

func (d datagram) signedText() []byte {
	return slices.Concat([]byte("crest link header"), datagram{kind: d.kind, session: d.session}.bytes())
}

// signed puts a signature of the header in front of the body.
func (d datagram) signed(key ed25519.PrivateKey) datagram {
	d.body = append(ed25519.Sign(key, d.signedText()), d.body...)
	return d
}

func (d datagram) signedBy(key ed25519.PublicKey) bool {
	return len(d.body) >= ed25519.SignatureSize && ed25519.Verify(key, d.signedText(), d.body[:ed25519.SignatureSize])
}

// ipOverhead is the size of the IP and UDP headers of a packet to addr.
func ipOverhead(addr net.Addr) int {
	if udp, ok := addr.(*net.UDPAddr); ok && udp.IP.To4() != nil {
		return 28
	}
	return 48
}

// seal protects one direction of the ranking lane, with a key that TLS exports.
type seal struct{ aead cipher.AEAD }

func newSeal(state *tls.ConnectionState, fromHub bool) (seal, error) {
	label := "EXPORTER-crest lane up"
	if fromHub {
		label = "EXPORTER-crest lane down"
	}
	key, err := state.ExportKeyingMaterial(label, nil, 32)
	if err != nil {
		return seal{}, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return seal{}, err
	}
	aead, err := cipher.NewGCM(block)
	return seal{aead}, err
}

func nonce(number uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 4, 12), number) }

func (s seal) close(p *lane.Packet) []byte {
	return s.aead.Seal(binary.AppendUvarint(nil, p.Number), nonce(p.Number), p.Encode(), nil)
}

// open reports false for a body that the peer did not seal.
func (s seal) open(body []byte) (number uint64, plain []byte, ok bool) {
	number, n := binary.Uvarint(body)
	if n <= 0 {
		return 0, nil, false
	}
	plain, err := s.aead.Open(nil, nonce(number), body[n:], nil)
	return number, plain, err == nil
}

// readDatagrams passes each well-formed datagram to handle, until the socket is
// closed. The body is only valid during the call.
func readDatagrams(socket net.PacketConn, handle func(datagram, net.Addr)) {
	buf := make([]byte, maxDatagram+1)
	for {
		n, from, err := socket.ReadFrom(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if d, ok := parseDatagram(buf[:n]); ok && err == nil {
			handle(d, from)
		}
	}
}
