package link

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/crypto/chacha20"
)

// Neighbours hand round the common parts of the hub's messages. After wantPart or havePart comes the part's name, which
// is the hash of its hash, and an offset in four bytes. havePart goes on with the part from there, enciphered under
// its hash. So only one to whom the hub has sent that hash can read it.
const (
	partHeader = 1 + sha256.Size + 4
	// A request draws up to chunksAtOnce of chunkSize.
	chunkSize, chunksAtOnce = 900, 8
	// askGap spaces a cloudlet's requests, each to a neighbour drawn at random. Those that have the part about double with each.
	askGap = 15 * time.Millisecond
	// handTime is how long that may take once the part has crossed the terminal. After that, requests are slowGap apart.
	handTime, slowGap = 600 * time.Millisecond, 60 * time.Millisecond
	// The wait before each request to the hub doubles, up to mostWaits times the first.
	mostWaits = 4
)

// handRound is a cloudlet's side of that.
type handRound struct {
	neighbours *neighbours
	changed    chan struct{}

	mu    sync.Mutex
	parts []heldPart // oldest first
	// wanted is the part that is being fetched, as far as it has come. It is to have wantedSize.
	wanted     heldPart
	wantedSize int
}

type heldPart struct {
	name       commonKey
	enciphered []byte
}

func (k commonKey) name() commonKey { return sha256.Sum256(k[:]) }

// cipher enciphers the part that has this key, or deciphers it. A key serves no other text, so it needs no nonce.
func (k commonKey) cipher(data []byte) []byte {
	stream, _ := chacha20.NewUnauthenticatedCipher(k[:], make([]byte, chacha20.NonceSize)) // fails only for other sizes
	out := make([]byte, len(data))
	stream.XORKeyStream(out, data)
	return out
}

func (r *handRound) keep(part []byte) {
	key := commonKey(sha256.Sum256(part))
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.find(key.name()) == nil {
		r.parts = append(last(r.parts, keptCommon-1), heldPart{key.name(), key.cipher(part)})
	}
	signal(r.changed)
}

func (r *handRound) find(name commonKey) []byte {
	if i := slices.IndexFunc(r.parts, func(p heldPart) bool { return p.name == name }); i >= 0 {
		return r.parts[i].enciphered
	}
	return nil
}

// fetch asks the neighbours for a part, and after a while the hub as well.
func (r *handRound) fetch(ctx context.Context, c *Conn, key commonKey, size int) ([]byte, error) {
	r.mu.Lock()
	r.wanted, r.wantedSize = heldPart{name: key.name()}, size
	r.mu.Unlock()
	asking := time.NewTicker(askGap)
	defer asking.Stop()
	wait, waits := handTime+c.RoundTrip(), time.Duration(1)
	for askHub := time.After(wait); ; {
		part, offset := r.progress(key)
		if part != nil {
			return part, nil
		}
		r.send(wantPart, key.name(), offset, nil, route{remote: r.neighbours.addresses[rand.IntN(len(r.neighbours.addresses))]})
		select {
		case <-r.changed:
		case <-asking.C:
		case <-askHub:
			asking.Reset(slowGap)
			askHub, waits = time.After(wait*waits), min(2*waits, mostWaits)
			c.request(key)
		case <-c.Done():
			return nil, c.Err()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// request asks the hub for a part, unless the last request is still on its way. Two that came together would draw a needless copy.
func (c *Conn) request(key commonKey) {
	c.locked(func() {
		if l := c.lane(controlLane); l.Pending() == 0 {
			_ = l.Queue(append([]byte{controlCommon}, key[:]...), true) // the lane is empty
			c.pump()
		}
	})
}

// progress returns the wanted part, or else how much of it has come. What does not have the right hash is thrown away.
func (r *handRound) progress(key commonKey) (part []byte, offset int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if held := r.find(key.name()); held != nil {
		return key.cipher(held), 0
	}
	if len(r.wanted.enciphered) >= r.wantedSize {
		if part = key.cipher(r.wanted.enciphered); sha256.Sum256(part) == key {
			return part, 0
		}
		r.wanted.enciphered = nil
	}
	return nil, len(r.wanted.enciphered)
}

func (r *handRound) send(kind byte, name commonKey, offset int, chunk []byte, to route) {
	_ = r.neighbours.packetSocket.write(slices.Concat([]byte{kind}, name[:], binary.BigEndian.AppendUint32(nil, uint32(offset)), chunk), to) // it is asked again
}

// take takes a neighbour's request, or its answer.
func (r *handRound) take(data []byte, from route) {
	if r == nil || len(data) < partHeader {
		return
	}
	name, offset := commonKey(data[1:]), int64(binary.BigEndian.Uint32(data[1+sha256.Size:]))
	r.mu.Lock()
	defer r.mu.Unlock()
	switch held, w := r.find(name), &r.wanted; {
	case data[0] == wantPart:
		for at := offset; at < min(int64(len(held)), offset+chunksAtOnce*chunkSize); at += chunkSize {
			r.send(havePart, name, int(at), held[at:min(at+chunkSize, int64(len(held)))], from)
		}
	case name == w.name && offset == int64(len(w.enciphered)) && len(w.enciphered) < r.wantedSize:
		if w.enciphered = append(w.enciphered, data[partHeader:]...); len(w.enciphered) >= r.wantedSize {
			signal(r.changed)
		}
	}
}
