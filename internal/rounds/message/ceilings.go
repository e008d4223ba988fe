package message

import (
	"math/bits"

	"crest/internal/rounds/bounds"
	"crest/internal/step/guard"
	"crest/internal/wire"
)

// Ceilings are most of a push, so they are Rice coded: each is the gap to its
// bucket, then its level above the floor's, in under two bytes together. A Rice
// code is a number's high part in unary, then its low bits as they are.

// levelBits suits levels that are mostly within twice the floor.
const levelBits = 2

// gapBits suits n buckets that are spread evenly.
func gapBits(n int) int { return bits.Len(uint(guard.Buckets/(n+1)) / 2) }

func encodeCeilings(w *wire.Writer, s *bounds.Summary) {
	var out bitString
	var next guard.Bucket
	lowest := bounds.LevelOf(s.GuardFloor)
	for _, c := range s.Ceilings {
		out.writeRice(uint64(c.Bucket-next), gapBits(len(s.Ceilings)))
		out.writeRice(uint64(c.Level-lowest), levelBits)
		next = c.Bucket + 1
	}
	w.Len(len(s.Ceilings))
	w.Bytes(out.bytes)
}

func decodeCeilings(r *wire.Reader, floor uint64) (ceilings []bounds.Ceiling) {
	count := int(r.UintUpTo(guard.Buckets))
	in := bitString{bytes: r.Bytes()}
	lowest, highest := uint64(bounds.LevelOf(floor)), uint64(bounds.LevelOf(bounds.MaxValue))
	for next := uint64(0); len(ceilings) < count; next++ {
		next += in.readRice(gapBits(count))
		level := lowest + in.readRice(levelBits)
		if next >= guard.Buckets || level > highest || in.position > 8*len(in.bytes) {
			r.Fail()
			return nil
		}
		ceilings = append(ceilings, bounds.Ceiling{Bucket: guard.Bucket(next), Level: bounds.Level(level)})
	}
	return ceilings
}

// bitString is written or read from its start. Past its end it reads as zeros.
type bitString struct {
	bytes    []byte
	position int
}

func (s *bitString) write(bit uint64) {
	if s.position%8 == 0 {
		s.bytes = append(s.bytes, 0)
	}
	s.bytes[s.position/8] |= byte(bit&1) << (s.position % 8)
	s.position++
}

func (s *bitString) read() (bit uint64) {
	if s.position < 8*len(s.bytes) {
		bit = uint64(s.bytes[s.position/8]>>(s.position%8)) & 1
	}
	s.position++
	return bit
}

func (s *bitString) writeRice(n uint64, low int) {
	for range n >> low {
		s.write(1)
	}
	s.write(0)
	for i := range low {
		s.write(n >> i)
	}
}

func (s *bitString) readRice(low int) (n uint64) {
	for s.read() == 1 {
		n += 1 << low
	}
	for i := range low {
		n |= s.read() << i
	}
	return n
}
