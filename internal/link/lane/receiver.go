package lane

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"crest/internal/base/wire"
)

// receiver puts segments in order and cuts messages out of them. Each message
// is preceded by its length, as a varint.
type receiver struct {
	newest uint64 // the highest packet number seen
	seen   uint64 // bit i stands for packet newest-i
	loss   lossMeter

	echo   uint64
	echoAt time.Time
	ackAt  time.Time // zero if no acknowledgement is owed
	asked  bool
	hold   time.Duration

	next   uint64
	early  map[uint64][]byte
	parts  map[uint64][]*Piece // of segments that are not whole yet
	stream []byte              // the start of an incomplete message
}

// firstSight is false for a replayed packet, and for one too old to tell.
func (r *receiver) firstSight(number uint64) bool {
	if number > r.newest {
		r.loss.count(number - r.newest - 1)
		r.seen = r.seen<<(number-r.newest) | 1
		r.newest = number
		return true
	}
	bit := uint64(1) << (r.newest - number)
	fresh := bit != 0 && r.seen&bit == 0
	r.seen |= bit
	return fresh
}

// take answers a coded segment once, when it is whole. Its other pieces draw no acknowledgement.
func (r *receiver) take(now time.Time, p *Packet) ([][]byte, error) {
	var data []byte
	if p.Piece != nil {
		var err error
		if data, err = r.restore(p.Piece); err != nil {
			return nil, err
		}
	}
	if !p.Ask && data == nil {
		return nil, nil
	}
	if p.Number > r.echo {
		r.echo, r.echoAt = p.Number, now
	}
	plain := data != nil && p.Piece.Need == 0 && p.Piece.Segment == r.next && len(r.early) == 0
	if data != nil && p.Piece.Segment >= r.next {
		r.early[p.Piece.Segment] = data
		delete(r.parts, p.Piece.Segment)
	}
	for ; r.early[r.next] != nil; r.next++ {
		r.stream = append(r.stream, r.early[r.next]...)
		delete(r.early, r.next)
	}
	msgs, err := r.messages()
	switch {
	case p.Ask:
		r.ackAt, r.asked = now, true
	case plain && len(r.stream) == 0: // nothing is missing, and the sender waits for no window
		r.ackAt = Earlier(r.ackAt, now.Add(max(r.hold, ackDelay)))
	default:
		r.ackAt = Earlier(r.ackAt, now.Add(ackDelay))
	}
	return msgs, err
}

// restore returns the segment that a piece is or completes, or nil.
func (r *receiver) restore(p *Piece) ([]byte, error) {
	switch {
	case p.Segment >= r.next+span || len(p.Data) == 0:
		return nil, wire.ErrMalformed
	case p.Need == 0:
		return p.Data, nil
	case p.Segment < r.next || r.early[p.Segment] != nil:
		return nil, nil
	}
	// A segment may be sent again in the same pieces, or cut another way.
	parts := append(slices.DeleteFunc(r.parts[p.Segment], func(old *Piece) bool { return old.Need != p.Need || old.Index == p.Index }), p)
	if r.parts[p.Segment] = parts; len(parts) < p.Need {
		return nil, nil
	}
	return join(parts)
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
	a := &Ack{Echo: r.echo, Hold: now.Sub(r.echoAt), At: tickOf(r.echoAt), Next: r.next}
	for number := range r.early {
		a.Later |= 1 << (number - r.next - 1)
	}
	return a
}
