package lane

import (
	"bytes"
	"encoding/binary"
	"time"

	"crest/internal/wire"
)

// receiver puts segments in order and cuts messages out of them. Each message
// is preceded by its length, as a varint.
type receiver struct {
	newest uint64 // the highest packet number seen
	seen   uint64 // bit i stands for packet newest-i

	echo   uint64
	echoAt time.Time
	ackAt  time.Time // zero if no acknowledgement is owed
	asked  bool

	next   uint64
	early  map[uint64][]byte
	stream []byte // the start of an incomplete message
}

// firstSight is false for a replayed packet, and for one too old to tell.
func (r *receiver) firstSight(number uint64) bool {
	if number > r.newest {
		r.seen = r.seen<<(number-r.newest) | 1
		r.newest = number
		return true
	}
	bit := uint64(1) << (r.newest - number)
	fresh := bit != 0 && r.seen&bit == 0
	r.seen |= bit
	return fresh
}

func (r *receiver) take(now time.Time, p *Packet) ([][]byte, error) {
	if !p.Ask && len(p.Segments) == 0 {
		return nil, nil
	}
	if p.Number > r.echo {
		r.echo, r.echoAt = p.Number, now
	}
	r.ackAt = Earlier(r.ackAt, now.Add(ackDelay))
	if p.Ask {
		r.ackAt, r.asked = now, true
	}
	for _, s := range p.Segments {
		if s.Number >= r.next+span || len(s.Data) == 0 {
			return nil, wire.ErrMalformed
		}
		if s.Number < r.next {
			continue
		}
		if r.early == nil {
			r.early = map[uint64][]byte{}
		}
		r.early[s.Number] = s.Data
		for ; r.early[r.next] != nil; r.next++ {
			r.stream = append(r.stream, r.early[r.next]...)
			delete(r.early, r.next)
		}
	}
	return r.messages()
}

func (r *receiver) messages() (msgs [][]byte, err error) {
	for {
		size, n := binary.Uvarint(r.stream)
		if n < 0 || size > MaxMessage {
			return nil, wire.ErrMalformed
		}
		end := n + int(size)
		if n == 0 || end > len(r.stream) {
			break
		}
		msgs = append(msgs, r.stream[n:end:end])
		r.stream = r.stream[end:]
	}
	if len(msgs) > 0 {
		r.stream = bytes.Clone(r.stream) // the messages now own the buffer
	}
	return msgs, nil
}

// ack returns the acknowledgement that is owed, or nil.
func (r *receiver) ack(now time.Time) *Ack {
	if r.ackAt.IsZero() {
		return nil
	}
	r.ackAt, r.asked = time.Time{}, false
	a := &Ack{Echo: r.echo, Hold: now.Sub(r.echoAt), Next: r.next}
	for number := range r.early {
		a.Later |= 1 << (number - r.next - 1)
	}
	return a
}
