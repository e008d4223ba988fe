package tape

import (
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/s2"

	"crest/internal/base/wire"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// root is one commit. It is never modified. A slot holds the length of its head (4 bytes), the
// head's CRC-32C (4), the head, and then the tail. The head is id (8), number (8), previous (4), end (8),
// the tail's CRC-32C (4), and the state in S2, which mostly lets all that fit one page.
type root struct {
	// id is the file's random number, and previous the sum of the root before.
	id, number    uint64
	previous, sum uint32
	end           int64
	// tail is the part of the entries that does not fill a page.
	state, tail []byte

	encoded []byte
	// whole means that the tail passes its checksum too.
	whole bool
}

func slotAt(number uint64) int64 { return PrefaceBytes + int64(number%2)*SlotBytes }

func (r *root) bodyEnd() int64 { return r.end - int64(len(r.tail)) }

func (r *root) isWhole() bool { return r != nil && r.whole }

// rank puts a whole root above any other, and then the newer first.
func (r *root) rank() uint64 {
	switch {
	case r == nil:
		return 0
	case r.whole:
		return 1<<63 | r.number
	}
	return r.number
}

func (r *root) follows(other *root) bool {
	return r.number == other.number+1 && r.previous == other.sum
}

func (r *root) encode() {
	w := make(wire.Writer, 8, PageBytes)
	w.Fixed64(r.id)
	w.Fixed64(r.number)
	w.Fixed32(r.previous)
	w.Fixed64(uint64(r.end))
	w.Fixed32(crc32.Checksum(r.tail, castagnoli))
	w = append(w, s2.Encode(nil, r.state)...)
	r.sum, r.whole = crc32.Checksum(w[8:], castagnoli), true
	binary.BigEndian.PutUint32(w, uint32(len(w)-8))
	binary.BigEndian.PutUint32(w[4:], r.sum)
	w = append(w, r.tail...)
	r.encoded = append(w, make([]byte, -len(w)&(PageBytes-1))...) // Part of a page would have to be read first.
}

// readRoot returns nil unless the head is whole.
func readRoot(file io.ReaderAt, at int64) *root {
	read := func(size int64) []byte {
		data := make([]byte, min(size, SlotBytes))
		_, _ = file.ReadAt(data, at) // What cannot be read fails its checksum.
		return data
	}
	start := wire.NewReader(read(8))
	headEnd, sum := 8+int64(start.Fixed32()), start.Fixed32()
	head := read(headEnd)[8:]
	if headEnd > SlotBytes-PageBytes || crc32.Checksum(head, castagnoli) != sum {
		return nil
	}
	in := wire.NewReader(head)
	r := &root{id: in.Fixed64(), number: in.Fixed64(), previous: in.Fixed32(), end: int64(in.Fixed64()), sum: sum}
	tailSum := in.Fixed32()
	var err error
	if r.state, err = s2.Decode(nil, in.Rest()); err != nil || r.end < 0 {
		return nil
	}
	r.encoded = read(headEnd + r.end%PageBytes)
	r.tail = r.encoded[headEnd:]
	r.whole = crc32.Checksum(r.tail, castagnoli) == tailSum
	return r
}
