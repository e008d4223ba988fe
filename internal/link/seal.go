package link

import (
	"encoding/binary"
	"time"

	"crest/internal/link/lane"
)

const (
	// A cloudlet renews the keys between one and two renewAfter from their making, by a
	// handshake on the control lane. Either end closes a Conn whose keys are expireAfter old.
	renewAfter  = 30 * time.Minute
	expireAfter = 3 * time.Hour
)

// seal returns the body for a packet. The nonce is its number and its lane, which
// never repeat: a resend gets a new number.
func (k *keys) seal(id laneID, p *lane.Packet) []byte {
	nonce := p.Number*uint64(laneCount) + uint64(id)
	return k.out.Encrypt(binary.AppendUvarint(nil, nonce), nonce, nil, p.Encode())
}

// open reports false for a body that the peer did not seal.
func (k *keys) open(body []byte) (nonce uint64, plain []byte, ok bool) {
	nonce, n := binary.Uvarint(body)
	if k == nil || n <= 0 {
		return 0, nil, false
	}
	plain, err := k.in.Decrypt(nil, nonce, nil, body[n:])
	return nonce, plain, err == nil
}

// keyring holds a Conn's keys through renewals.
type keyring struct {
	current *keys
	madeAt  time.Time
	// A hub holds next until the cloudlet uses them, and a cloudlet holds previous until the hub follows.
	next, previous *keys
}

func (r *keyring) open(body []byte) (nonce uint64, plain []byte, ok bool) {
	if nonce, plain, ok = r.current.open(body); ok {
		r.previous = nil
	} else if nonce, plain, ok = r.next.open(body); ok {
		*r = keyring{current: r.next, madeAt: time.Now()}
	} else {
		return r.previous.open(body)
	}
	return nonce, plain, true
}
