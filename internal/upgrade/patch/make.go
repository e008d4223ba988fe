package patch

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
)

const (
	// The old file is indexed by the keyBytes at every stride of it.
	keyBytes, stride = 16, 2
	// A new alignment must match so many bytes more than the present one, to pay for its steps.
	worthMoving = 8
	// A run of equal bytes that is shorter than leastRun stays within a changed step.
	leastRun = 24
)

// Make writes the patch from old to next. With no old, it is next compressed. The same files give the same patch.
func Make(w io.Writer, old, next []byte) error {
	packed, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window))
	if err != nil {
		return err
	}
	m, known := &maker{bufio.NewWriter(packed), old, next}, indexOf(old)
	// From start on, next is lined up with old moved by shift.
	start, shift := 0, 0
	for at := 0; at < len(next); {
		if m.agrees(at, shift) {
			at++
			continue
		}
		from, length := known.longest(next[at:])
		if length > 0 && length >= m.agreement(at, length, shift)+worthMoving {
			start, shift = m.close(start, shift, at, at-m.reach(at-1, start-1, -1, from-at)), from-at
		}
		at += max(length, 1)
	}
	m.close(start, shift, len(next), len(next))
	return errors.Join(m.out.Flush(), packed.Close())
}

// maker leaves errors to the Flush of out.
type maker struct {
	out       *bufio.Writer
	old, next []byte
}

func (m *maker) agrees(at, shift int) bool {
	return at+shift >= 0 && at+shift < len(m.old) && m.old[at+shift] == m.next[at]
}

func (m *maker) agreement(at, length, shift int) (equal int) {
	for i := at; i < at+length; i++ {
		if m.agrees(i, shift) {
			equal++
		}
	}
	return equal
}

// reach returns how far, from one place toward another, an alignment is right most often on balance.
func (m *maker) reach(from, to, direction, shift int) (length int) {
	best, balance := 0, 0
	for at, n := from, 1; at != to; at, n = at+direction, n+1 {
		if balance--; m.agrees(at, shift) {
			balance += 2
		}
		if balance > best {
			best, length = balance, n
		}
	}
	return length
}

// close writes the stretch from start, whose alignment ends by limit, up to where the next alignment begins. It returns that place.
func (m *maker) close(start, shift, limit, next int) int {
	end := start + m.reach(start, limit, 1, shift)
	next = max(next, end)
	if end > start {
		m.step(seek, start+shift, nil)
	}
	for at := start; at < end; {
		equal := at
		for ; equal < end && m.agrees(equal, shift); equal++ {
		}
		m.step(same, equal-at, nil)
		at = m.writeChanges(equal, end, shift)
	}
	m.step(fresh, next-end, m.next[end:next])
	return next
}

// writeChanges writes the differences up to the next long run of equal bytes, and returns where that begins.
func (m *maker) writeChanges(from, end, shift int) int {
	to := from
	for at := from; at < end && at < to+leastRun; at++ {
		if !m.agrees(at, shift) {
			to = at + 1
		}
	}
	m.step(changed, to-from, nil)
	for at := from; at < to; at++ {
		_ = m.out.WriteByte(m.next[at] - m.old[at+shift])
	}
	return to
}

func (m *maker) step(kind uint64, length int, data []byte) {
	if length > 0 || kind == seek {
		_, _ = m.out.Write(binary.AppendUvarint(m.out.AvailableBuffer(), uint64(length)*kinds+kind))
		_, _ = m.out.Write(data)
	}
}

// index has one place in a file for each hash of keyBytes.
type index struct {
	file   []byte
	places []uint32
}

func indexOf(file []byte) index {
	x := index{file, make([]uint32, len(file)/stride+1)}
	for at := 0; at+keyBytes <= len(file); at += stride {
		x.places[x.slot(file[at:])] = uint32(at)
	}
	return x
}

func (x index) slot(key []byte) uint64 {
	return xxhash.Sum64(key[:keyBytes]) % uint64(len(x.places))
}

// longest returns a place at which the file has the start of text, and how much of it, or 0.
func (x index) longest(text []byte) (from, length int) {
	if len(text) < keyBytes {
		return 0, 0
	}
	from = int(x.places[x.slot(text)])
	for length < len(text) && from+length < len(x.file) && x.file[from+length] == text[length] {
		length++
	}
	if length < keyBytes {
		return 0, 0
	}
	return from, length
}
