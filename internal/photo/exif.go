package photo

import (
	"bytes"
	"encoding/binary"
	"iter"
)

// Only the orientation and the position are read from EXIF, each straight from its
// directory, so that damage elsewhere in the metadata costs neither time nor memory.

var exifPrefix = []byte("Exif\x00\x00")

// tiff is an EXIF block, with whatever follows it in the file. Past its end, all reads as zero.
type tiff []byte

// entry is one field of a directory: a tag, a type, a count, and a short value or a long one's offset.
type entry [12]byte

func (t tiff) order() binary.ByteOrder {
	if bytes.HasPrefix(t, []byte("I")) {
		return binary.LittleEndian
	}
	return binary.BigEndian
}

func (t tiff) entryAt(offset int64) (e entry) {
	copy(e[:], skip(t, offset))
	return e
}

// root returns the offset of the first directory.
func (t tiff) root() int64 {
	header := t.entryAt(0)
	return int64(t.order().Uint32(header[4:]))
}

// find returns a tag's entry in the directory at an offset, or zero.
func (t tiff) find(directory int64, tag uint16) entry {
	count := t.entryAt(directory)
	for i := range int64(t.order().Uint16(count[:])) {
		if e := t.entryAt(directory + 2 + 12*i); t.order().Uint16(e[:]) == tag {
			return e
		}
	}
	return entry{}
}

func (t tiff) offset(e entry) int64 { return int64(t.order().Uint32(e[8:])) }

// fraction returns an entry's ith fraction. One that is absent or has no denominator is 0.
func (t tiff) fraction(e entry, i uint32) float64 {
	const unsigned, signed = 5, 10
	kind, pair := t.order().Uint16(e[2:]), t.entryAt(t.offset(e)+8*int64(i))
	above, below := t.order().Uint32(pair[:]), t.order().Uint32(pair[4:])
	switch {
	case i >= t.order().Uint32(e[4:]) || below == 0:
	case kind == unsigned:
		return float64(above) / float64(below)
	case kind == signed:
		return float64(int32(above)) / float64(int32(below))
	}
	return 0
}

// orientation gives 0 if the block states none.
func orientation(t tiff) uint16 {
	const tag = 0x0112
	e := t.find(t.root(), tag)
	return t.order().Uint16(e[8:])
}

const startOfScan = 0xDA

// jpegSegments yields the marker of each segment before the scan, and the file
// from its body on. A segment is 0xFF, a marker, a length that counts itself, and a body.
func jpegSegments(file []byte) iter.Seq2[byte, []byte] {
	return func(yield func(byte, []byte) bool) {
		for rest := skip(file, 2); len(rest) >= 4; {
			switch {
			case rest[0] != 0xFF || rest[1] == 0xFF || rest[1] == 0: // padding, or junk that the decoder skips too
				rest = rest[1:]
			case rest[1] == startOfScan || !yield(rest[1], rest[4:]):
				return
			default:
				rest = skip(rest, 2+int64(binary.BigEndian.Uint16(rest[2:])))
			}
		}
	}
}

func jpegExif(file []byte) []byte {
	const app1 = 0xE1
	for marker, body := range jpegSegments(file) {
		if block, ok := bytes.CutPrefix(body, exifPrefix); ok && marker == app1 {
			return block
		}
	}
	return nil
}

// pngExif walks the chunks: a length, a kind, a body and a checksum.
func pngExif(file []byte) []byte {
	for rest := skip(file, 8); len(rest) >= 8; {
		if string(rest[4:8]) == "eXIf" {
			return rest[8:]
		}
		rest = skip(rest, 12+int64(binary.BigEndian.Uint32(rest)))
	}
	return nil
}

// webpExif walks the chunks: a kind, a length, and a body padded to an even size.
func webpExif(file []byte) []byte {
	for rest := skip(file, 12); len(rest) >= 8; {
		if string(rest[:4]) == "EXIF" {
			return bytes.TrimPrefix(rest[8:], exifPrefix)
		}
		size := int64(binary.LittleEndian.Uint32(rest[4:]))
		rest = skip(rest, 8+size+size%2)
	}
	return nil
}

// heicExif finds the listed EXIF item by how it begins: a prefix, or a length of 0 for none, and a TIFF header.
func heicExif(file []byte) []byte {
	if !bytes.Contains(findBox(metaOf(file), "iinf"), []byte("Exif")) {
		return nil
	}
	for _, start := range []string{string(exifPrefix), "\x00\x00\x00\x00"} {
		for _, header := range []string{"MM\x00*", "II*\x00"} {
			if at := bytes.Index(file, []byte(start+header)); at >= 0 {
				return file[at+len(start):]
			}
		}
	}
	return nil
}

func skip(data []byte, n int64) []byte { return data[min(n, int64(len(data))):] }
