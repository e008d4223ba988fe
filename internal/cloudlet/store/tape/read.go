package tape

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"

	"crest/internal/base/durable"
)

// An entry's frame is its length (4 bytes), a stamp (4), the entry, and a CRC-32C that starts from the stamp (4).
const headBytes, frameBytes = 8, 12

const (
	maxEntryBytes = 1 << 20
	scanBytes     = 256 << 10
)

// stamp ties a frame to its file and its place, so that nothing inside an entry can pass for a frame.
func (r *root) stamp(place int64, size uint32) uint32 {
	const odd = 0x9e3779b97f4a7c15
	return uint32(((r.id+uint64(place))*odd^uint64(size))*odd>>32) | 1
}

func (r *root) appendFrame(to []byte, place int64, entry []byte) []byte {
	stamp := r.stamp(place, uint32(len(entry)))
	to = binary.BigEndian.AppendUint32(to, uint32(len(entry)))
	to = append(binary.BigEndian.AppendUint32(to, stamp), entry...)
	return binary.BigEndian.AppendUint32(to, crc32.Update(stamp, castagnoli, entry))
}

// cursor reads the entries of one commit. It never reuses a buffer, so they may be kept.
type cursor struct {
	*root
	file io.ReaderAt
	// Each read takes at least ahead bytes. The last gave buffer, from the place from.
	ahead, from int64
	buffer      []byte
}

func (c *cursor) bytes(place, size int64) ([]byte, error) {
	if place < 0 || place+size > c.end {
		return nil, ErrDamaged
	}
	if place < c.from || place+size > c.from+int64(len(c.buffer)) {
		buffer := make([]byte, min(max(size, c.ahead), c.end-place))
		inBody := min(max(c.bodyEnd()-place, 0), int64(len(buffer)))
		if _, err := c.file.ReadAt(buffer[:inBody], BodyAt+place); err != nil && !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		copy(buffer[inBody:], c.tail[max(place-c.bodyEnd(), 0):])
		c.from, c.buffer = place, buffer
	}
	return c.buffer[place-c.from:][:size], nil
}

func (c *cursor) entry(place int64) ([]byte, error) {
	head, err := c.bytes(place, headBytes)
	if err != nil {
		return nil, err
	}
	size, stamp := binary.BigEndian.Uint32(head), binary.BigEndian.Uint32(head[4:])
	if size > maxEntryBytes || stamp != c.stamp(place, size) {
		return nil, ErrDamaged
	}
	rest, err := c.bytes(place+headBytes, int64(size)+crc32.Size)
	if err != nil {
		return nil, err
	}
	if crc32.Update(stamp, castagnoli, rest[:size]) != binary.BigEndian.Uint32(rest[size:]) {
		return nil, ErrDamaged
	}
	return rest[:size:size], nil
}

// After returns the place that follows an entry.
func After(place int64, entry []byte) int64 { return place + int64(len(entry)) + frameBytes }

// Read visits the entries from a place on, until visit returns false or one is damaged. It reads ahead so many bytes.
func (t *Tape) Read(place, ahead int64, visit func(entry []byte) bool) error {
	for c := (cursor{root: t.newest.Load(), file: t.file, ahead: ahead}); place < c.end; {
		entry, err := c.entry(place)
		if err != nil || !visit(entry) {
			return err
		}
		place = After(place, entry)
	}
	return nil
}

// Scan gives every whole entry from a place on, and passes over damage. It waits for read errors to pass.
func (t *Tape) Scan(place int64) iter.Seq2[int64, []byte] { return t.Scanner().Scan(place) }

// Scanner makes scans that share one patience with read errors, so that a later one does not wait for them again.
type Scanner struct {
	Of   *Tape
	file io.ReaderAt
}

// Scanner returns one whose patience is whole.
func (t *Tape) Scanner() Scanner { return Scanner{t, durable.Patient(t.file)} }

// Scan is that of its Tape.
func (s Scanner) Scan(place int64) iter.Seq2[int64, []byte] { return s.scan(s.Of.newest.Load(), place) }

// Beyond is Scan for what a file of some size has after the last commit: parts of commits that failed, or whose root is bad.
// The first sequence is of the body, and the second of that root.
func (t *Tape) Beyond(size int64) (inBody, inRoot iter.Seq2[int64, []byte]) {
	last := t.newest.Load()
	tail := slices.Concat(last.tail, t.tailBeyond(last))
	return t.Scanner().scan(&root{id: last.id, end: size - BodyAt}, last.end),
		t.Scanner().scan(&root{id: last.id, end: last.bodyEnd() + int64(len(tail)), tail: tail}, last.end)
}

// tailBeyond returns what the root after last may have added to its tail. If that root's head is damaged, the first new frame shows where.
func (t *Tape) tailBeyond(last *root) []byte {
	file, at := pageByPage{durable.Patient(t.file)}, slotAt(last.number+1)
	if next := readRoot(file, at); next != nil {
		return next.tail[min(len(last.tail), len(next.tail)):]
	}
	slot := make([]byte, SlotBytes)
	for _, _ = file.ReadAt(slot, at); len(slot) >= PageBytes; slot = slot[1:] { // What cannot be read has no frames.
		if binary.BigEndian.Uint32(slot[4:]) == last.stamp(last.end, binary.BigEndian.Uint32(slot)) {
			return slot[:PageBytes]
		}
	}
	return nil
}

func (s Scanner) scan(r *root, place int64) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for c := (cursor{root: r, file: pageByPage{s.file}, ahead: scanBytes}); place < c.end; {
			if entry, err := c.entry(place); err != nil {
				place++
			} else if yield(place, entry) {
				place = After(place, entry)
			} else {
				return
			}
		}
	}
}

// Seal returns the checksum of the entry that ends at a place, or 0 if that cannot be read.
func (t *Tape) Seal(place int64) uint32 {
	c := cursor{root: t.newest.Load(), file: t.file}
	sum, err := c.bytes(place-crc32.Size, crc32.Size)
	if err != nil {
		return 0
	}
	return binary.BigEndian.Uint32(sum)
}

// pageByPage lets a page that cannot be read spoil no other.
type pageByPage struct{ file io.ReaderAt }

func (r pageByPage) ReadAt(p []byte, at int64) (int, error) {
	if n, err := r.file.ReadAt(p, at); err == nil || errors.Is(err, io.EOF) {
		return n, err
	}
	for done := 0; done < len(p); {
		size := min(len(p)-done, int(PageBytes-(at+int64(done))%PageBytes))
		_, _ = r.file.ReadAt(p[done:][:size], at+int64(done)) // Its entries fail their checksums.
		done += size
	}
	return len(p), nil
}
