package link

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"
	"time"
)

// The handshake is Diffie-Hellman with signatures:
//
//	cloudlet: knock  version
//	hub:      offer  signature of the header, version and share; version; the hub's share
//	cloudlet: call   signature of the transcript; the cloudlet's share; a packet of the lane
//
// A share is an X25519 public key that serves for one session. The transcript
// holds the version, the session's ID, both enrolled keys and both shares. A hub
// forgets its share at the first good call, so no call can be replayed. An offer
// can be, and the hub has proved itself only with its first sealed packet.
// journal/link-handshake.md says why neither TLS nor Noise does this job.

// version covers everything that travels on a link, the rounds' messages included.
const version = 3

const (
	otherVersion = "the other end of the link speaks another version of its protocol; run the same release of crest on both"
	// complaintGap spaces the log's lines about one peer.
	complaintGap = time.Minute
)

const (
	shareSize = 32
	// callSize is what a call adds to a packet of the lane.
	callSize = ed25519.SignatureSize + shareSize
)

var errBadCall = errors.New("the call does not answer the latest offer with the enrolled key")

// versionIn reads the version at the start of a knock's body, or of an offer's
// after the signature. The first version gave none.
func versionIn(body []byte) int {
	if len(body) == 0 {
		return 1
	}
	return int(body[0])
}

func newShare() *ecdh.PrivateKey {
	share, _ := ecdh.X25519().GenerateKey(rand.Reader) // never fails
	return share
}

// offer is a hub's invitation to call, as a cloudlet has verified it.
type offer struct {
	hub   int // the index of its address
	key   ed25519.PublicKey
	share []byte
}

func newOffer(id sessionID, hub ed25519.PrivateKey, share *ecdh.PrivateKey) datagram {
	return datagram{kindOffer, id, append([]byte{version}, share.PublicKey().Bytes()...)}.signed(hub)
}

func transcript(id sessionID, hub, cloudlet ed25519.PublicKey, hubShare, cloudletShare []byte) []byte {
	return slices.Concat([]byte("crest link call"), []byte{version}, id[:], hub, cloudlet, hubShare, cloudletShare)
}

// take returns the start of a call that takes up the offer, and the session's keys.
func (o offer) take(id sessionID, self *identity) (call []byte, _ keys, _ error) {
	share := newShare()
	public := share.PublicKey().Bytes()
	text := transcript(id, o.key, self.public(), o.share, public)
	k, err := agree(share, o.share, text)
	return append(ed25519.Sign(self.key, text), public...), k, err
}

// checkCall returns the session's keys, if the call takes up the offer of that share.
func checkCall(call datagram, self *identity, share *ecdh.PrivateKey, cloudlet ed25519.PublicKey) (keys, error) {
	if len(call.body) < callSize {
		return keys{}, errBadCall
	}
	signature, theirs := call.body[:ed25519.SignatureSize], call.body[ed25519.SignatureSize:callSize]
	text := transcript(call.session, self.public(), cloudlet, share.PublicKey().Bytes(), theirs)
	if !ed25519.Verify(cloudlet, text, signature) {
		return keys{}, errBadCall
	}
	return agree(share, theirs, text)
}

// keys protect the two directions of the ranking lane.
type keys struct{ up, down seal }

func agree(own *ecdh.PrivateKey, theirs, transcript []byte) (k keys, _ error) {
	public, err := ecdh.X25519().NewPublicKey(theirs)
	if err != nil {
		return k, err
	}
	secret, err := own.ECDH(public)
	if err != nil {
		return k, err
	}
	both, err := hkdf.Key(sha256.New, secret, nil, string(transcript), 2*keySize)
	if err != nil {
		return k, err
	}
	var errUp, errDown error
	k.up, errUp = newSeal(both[:keySize])
	k.down, errDown = newSeal(both[keySize:])
	return k, errors.Join(errUp, errDown)
}
