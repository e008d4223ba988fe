package api

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"sync"

	"github.com/klauspost/compress/flate"
)

// Each text is deflated without reference to any before it. So all streams and replies that hold it can send the same bytes,
// and none needs a compressor of its own.

// gzipHeader begins a reply or a stream.
var gzipHeader = []byte{0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff}

// gzipEnd is the last, empty block of a reply, with the checksum and size of its text. A stream has none.
func gzipEnd(plain [][]byte) []byte {
	var sum uint32
	for _, p := range plain {
		sum = crc32.Update(sum, crc32.IEEETable, p)
	}
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32([]byte{3, 0}, sum), uint32(sizeOf(plain)))
}

// Deflating so few bytes saves none.
const tooShortToDeflate = 128

// A compressor takes a megabyte to set up. The tight one takes several times as long over a text.
var usualCompressors, tightCompressors = compressorsAt(flate.DefaultCompression), compressorsAt(flate.BestCompression)

func compressorsAt(level int) *sync.Pool {
	return &sync.Pool{New: func() any {
		z, _ := flate.NewWriter(nil, level) // Only a bad level fails.
		return z
	}}
}

// pack deflates a text, if that is wanted.
func pack(text []byte, wanted bool) []byte {
	if !wanted {
		return text
	}
	return deflate(usualCompressors, text)
}

func deflate(compressors *sync.Pool, text []byte) []byte {
	if len(text) <= tooShortToDeflate {
		return appendStored(appendStored(nil, text), nil) // Some readers pass nothing on until an empty block.
	}
	var out bytes.Buffer
	if len(text) <= onePacket {
		_ = flate.StatelessDeflate(&out, text, false, nil)
		return out.Bytes()
	}
	z := compressors.Get().(*flate.Writer)
	defer compressors.Put(z)
	z.Reset(&out)
	_, _ = z.Write(text) // A Buffer takes everything.
	_ = z.Flush()
	return out.Bytes()
}

// appendStored adds a deflate block that holds data as it is.
func appendStored(out, data []byte) []byte {
	size := uint16(len(data))
	return append(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(append(out, 0), size), ^size), data...)
}
