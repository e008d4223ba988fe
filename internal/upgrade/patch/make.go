package patch

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
)

const (
	// The old file is indexed by the keyBytes at every stride of it.
	keyBytes, stride = 16, 8
	// A new alignment must match so many bytes more than the present one, to pay for its steps.
	worthMoving = 8
	// A run of equal bytes that is shorter than leastRun stays within a changed step.
	leastRun = 8
)

// Make writes the patch from old to next. With no old, it is next compressed. The same files give the same patch.
func Make(w io.Writer, old, next []byte) error { return pack(w, nil, old, next) }

// MakeRelocating writes a patch that first relocates the old program, and is much smaller for it. Only a node whose
// release.Standing says so can apply it.
func MakeRelocating(w io.Writer, old, next []byte) error {
	// The references line up only roughly while they are blank, and well once most are right.
	m := movesBetween(old, next, align(withoutReferences(old), withoutReferences(next)))
	relocated := slices.Clone(old)
	m.relocate(relocated)
	m = movesBetween(old, next, align(relocated, next))
	copy(relocated, old)
	m.relocate(relocated)
	if _, err := io.WriteString(w, relocating); err != nil {
		return err
	}
	return pack(w, m.appendTo(binary.AppendUvarint(nil, uint64(len(old)))), relocated, next)
}

// pack compresses a head, and then the steps from old to next.
func pack(w io.Writer, head, old, next []byte) error {
	packed, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window))
	if err != nil {
		return err
	}
	m, written := &maker{bufio.NewWriter(packed), old, next}, 0
	_, _ = m.out.Write(head)
	for _, s := range align(old, next) {
		m.step(fresh, s.start-written, next[written:s.start])
		m.writeStretch(s)
		written = s.end
	}
	m.step(fresh, len(next)-written, next[written:])
	return errors.Join(m.out.Flush(), packed.Close())
}

// stretch is a part of the next file that mostly agrees with the old one, at shift bytes further on.
type stretch struct{ start, end, shift int }

// align returns the stretches of next, in order.
func align(old, next []byte) (stretches []stretch) {
	m, known := &maker{old: old, next: next}, indexOf(old)
	var s stretch
	closeBy := func(limit int) {
		if s.end = s.start + m.reach(s.start, limit, 1, s.shift); s.end > s.start {
			stretches = append(stretches, s)
		}
	}
	for at := 0; at < len(next); {
		if m.agrees(at, s.shift) {
			at++
			continue
		}
		from, length := known.longest(next[at:])
		if length > 0 && length >= m.agreement(at, length, s.shift)+worthMoving {
			closeBy(at)
			s = stretch{start: max(s.end, at-m.reach(at-1, s.start-1, -1, from-at)), shift: from - at}
		}
		at += max(length, 1)
	}
	closeBy(len(next))
	return stretches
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

func (m *maker) writeStretch(s stretch) {
	m.step(seek, s.start+s.shift, nil)
	for at := s.start; at < s.end; {
		equal := at
		for ; equal < s.end && m.agrees(equal, s.shift); equal++ {
		}
		m.step(same, equal-at, nil)
		at = m.writeChanges(equal, s.end, s.shift)
	}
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
