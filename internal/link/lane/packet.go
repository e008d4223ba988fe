package lane

import (
	"encoding/binary"
	"time"

	"crest/internal/base/wire"
)

// Packet is what one datagram of the lane says:
//
//	flags
//	if flagAck:   echo, its arrival in two bytes, hold in ms, twice next plus one if later follows, later
//	if flagClock: Unix time in ns, 8 bytes
//	if flagData:  segment's number
//	if flagCoded: need and index in one byte, pad
//	if flagData:  bytes, to the end
//	else if flagRelayed: bytes, to the end
type Packet struct {
	// Number counts a sender's packets from 1. It travels outside the encoding,
	// as the cipher's nonce.
	Number uint64
	// Ask requests an acknowledgement at once.
	Ask bool
	// Held says that the sender's budget is holding back its messages.
	Held bool
	// Close says that the sender has closed the connection.
	Close bool
	// Claim, from a hub, asks for more of the budget than it may spend unasked. From a cloudlet it refuses that.
	Claim bool
	Ack   *Ack
	// Clock is the sender's time as the packet left, or zero.
	Clock time.Time
	Piece *Piece
	// Relayed is what the lane carries for another link, without making sure that it arrives.
	Relayed []byte
}

// Ack tells the peer what has arrived.
type Ack struct {
	// Echo is the newest packet that called for an acknowledgement, and Hold
	// the time since it arrived. They give a round trip that no resend confuses.
	Echo uint64
	Hold time.Duration
	// At is when that packet arrived, which tells a queue on the way there from one on the way back.
	At Tick
	// Next is the first segment missing. Bit i of Later stands for segment Next+1+i.
	Next, Later uint64
}

// Piece is a numbered segment of the stream of messages, or a part of one.
type Piece struct {
	Segment uint64
	// Need is zero for a whole segment. Otherwise it is how many pieces with
	// different indexes restore the segment, followed by Pad bytes.
	Need, Index, Pad int
	Data             []byte
}

const (
	flagAsk = 1 << iota
	flagHeld
	flagClose
	flagAck
	flagClock
	flagData
	flagCoded
	flagRelayed
)

// flagClaim is the flag that has no other meaning in such a packet.
func flagClaim(hasData bool) byte {
	if hasData {
		return flagRelayed
	}
	return flagCoded
}

const (
	// MaxPacket bounds an encoded packet, so that it fits an MTU of 1,000 on IPv6.
	MaxPacket = 922
	// MaxBare bounds an encoded packet without a piece.
	MaxBare = 42
	// pieceHeader bounds what describes a piece.
	pieceHeader = 10
	// MaxSegment is the most that one packet carries of the messages.
	MaxSegment = MaxPacket - MaxBare - pieceHeader
	// narrowSegment takes its place on a path that loses large packets, and fits an MTU of 576.
	narrowSegment = MaxSegment - (1000 - 576)
	maxHold       = time.Hour
)

// Encode returns the packet's bytes.
func (p *Packet) Encode() []byte {
	w := wire.Writer{0}
	flag := func(bit byte, set bool) bool {
		if set {
			w[0] |= bit
		}
		return set
	}
	flag(flagAsk, p.Ask)
	flag(flagHeld, p.Held)
	flag(flagClose, p.Close)
	flag(flagClaim(p.Piece != nil), p.Claim)
	if flag(flagAck, p.Ack != nil) {
		w.Uint(p.Ack.Echo)
		w = binary.BigEndian.AppendUint16(w, uint16(p.Ack.At))
		w.Uint(uint64(min(p.Ack.Hold, maxHold).Milliseconds()))
		if w.Uint(2*p.Ack.Next + min(p.Ack.Later, 1)); p.Ack.Later != 0 {
			w.Uint(p.Ack.Later)
		}
	}
	if flag(flagClock, !p.Clock.IsZero()) {
		w.Fixed64(uint64(p.Clock.UnixNano()))
	}
	if piece := p.Piece; flag(flagData, piece != nil) {
		w.Uint(piece.Segment)
		if flag(flagCoded, piece.Need > 0) {
			w.Byte(byte(piece.Need<<4 | piece.Index))
			w.Len(piece.Pad)
		}
		w = append(w, piece.Data...)
	} else if flag(flagRelayed, p.Relayed != nil) {
		w = append(w, p.Relayed...)
	}
	return w
}

// Decode reads the packet with the given number. Its piece aliases data.
func Decode(number uint64, data []byte) (*Packet, error) {
	r := wire.NewReader(data)
	flags := r.Byte()
	p := &Packet{Number: number, Ask: flags&flagAsk != 0, Held: flags&flagHeld != 0, Close: flags&flagClose != 0}
	p.Claim = flags&flagClaim(flags&flagData != 0) != 0
	if flags&flagAck != 0 {
		p.Ack = decodeAck(r)
	}
	if flags&flagClock != 0 {
		p.Clock = time.Unix(0, int64(r.Fixed64()))
	}
	if flags&flagData != 0 {
		p.Piece = decodePiece(r, flags&flagCoded != 0)
	} else if flags&flagRelayed != 0 {
		p.Relayed = r.Rest()
	}
	return p, r.End()
}

func decodeAck(r *wire.Reader) *Ack {
	a := &Ack{Echo: r.Uint(), At: Tick(r.Byte())<<8 | Tick(r.Byte())}
	a.Hold = time.Duration(r.UintUpTo(uint64(maxHold.Milliseconds()))) * time.Millisecond
	next := r.Uint()
	if a.Next = next / 2; next%2 == 1 {
		a.Later = r.Uint()
	}
	return a
}

func decodePiece(r *wire.Reader, coded bool) *Piece {
	p := &Piece{Segment: r.Uint()}
	if coded {
		place := int(r.Byte())
		p.Need, p.Index, p.Pad = place>>4, place&15, int(r.UintUpTo(maxNeed))
		if p.Pad >= p.Need || p.Need > maxNeed || p.Index >= p.Need+maxSpare {
			r.Fail()
		}
	}
	p.Data = r.Rest()
	return p
}
