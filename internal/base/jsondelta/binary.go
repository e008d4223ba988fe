package jsondelta

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"

	"crest/internal/base/wire"
)

// binaryIn returns the bytes in a long string of base64, or nil.
func binaryIn(value []byte) []byte {
	const long = 28 // A 64-bit number in quotes is shorter.
	if len(value) < long || value[0] != '"' {
		return nil
	}
	data, err := base64.StdEncoding.Strict().AppendDecode(nil, value[1:len(value)-1])
	if err != nil {
		return nil
	}
	return data
}

// diffBinary writes runs, each as a number of new bytes, a number to copy, and from how far past where it would have gone on.
// The last copies none.
func diffBinary(runs, literals *wire.Writer, was, now []byte) {
	const leastRun = 4
	search := searchIn(was)
	written, expected := 0, 0
	for at := 0; at < len(now) && len(was) > 0; at++ {
		goesOn := expected + at - written
		from, length := goesOn, commonLength(was[min(goesOn, len(was)):], now[at:])
		if length < leastRun {
			if from = search(now[at:]); from < 0 {
				continue
			}
			length = commonLength(was[from:], now[at:])
		}
		for at > written && from > 0 && was[from-1] == now[at-1] {
			at, from, length, goesOn = at-1, from-1, length+1, goesOn-1
		}
		runs.Len(at - written)
		runs.Len(length)
		runs.Int(int64(from - goesOn))
		*literals = append(*literals, now[written:at]...)
		written, expected = at+length, from+length
		at = written - 1
	}
	runs.Len(len(now) - written)
	runs.Len(0)
	*literals = append(*literals, now[written:]...)
}

// searchIn returns a function that gives an offset in was from which a start of its argument is worth copying, or -1. A short string's offsets cost less.
func searchIn(was []byte) func(now []byte) int {
	const short, shortRun, word, longRun, tableBits = 512, 5, 8, 12, 18
	if len(was) < short {
		return func(now []byte) int {
			if len(now) < shortRun {
				return -1
			}
			return bytes.Index(was, now[:shortRun])
		}
	}
	slot := func(data []byte) uint64 {
		return binary.LittleEndian.Uint64(data) * 0x9e3779b97f4a7c15 >> (64 - tableBits)
	}
	offsets := make([]int32, 1<<tableBits)
	for at := 0; at+word <= len(was); at += 2 {
		offsets[slot(was[at:])] = int32(at)
	}
	return func(now []byte) int {
		if len(now) < longRun || !bytes.HasPrefix(was[offsets[slot(now)]:], now[:longRun]) {
			return -1
		}
		return int(offsets[slot(now)])
	}
}

func commonLength(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

func (p *patcher) binary(runs, literals *stream, was []byte) {
	now, from := make([]byte, 0, len(was)), 0
	for !p.failed {
		fresh := p.take(literals, p.length(runs))
		length := p.length(runs)
		if now = append(now, fresh...); length == 0 {
			break
		}
		if from += len(fresh) + int(p.signed(runs)); from < 0 || from > len(was)-length {
			p.failed = true
			return
		}
		now, from = append(now, was[from:from+length]...), from+length
	}
	p.text = append(base64.StdEncoding.AppendEncode(append(p.text, '"'), now), '"')
}
