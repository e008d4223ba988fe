package boltfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"crest/internal/base/durable"
)

// A page has a header, then its elements, and then their keys and values. The
// header holds the page's number (8 bytes), its kind (2), the count of elements (2)
// and how many more pages it runs over (4).
const (
	headerSize, elementSize = 16, 16

	branchPage, leafPage, freeListPage = 0x01, 0x02, 0x10

	// A bucket's value is the number of its top page and a counter. If that number is 0, the page follows.
	bucketFlag, bucketSize = 1, 16
)

var native = binary.NativeEndian

type page []byte

func (p page) number() uint64 { return native.Uint64(p) }
func (p page) kind() uint16   { return native.Uint16(p[8:]) }
func (p page) count() int64   { return int64(native.Uint16(p[10:])) }
func (p page) pages() uint64  { return 1 + uint64(native.Uint32(p[12:])) }

// element locates a key and a value, from the start of their page.
type element struct {
	flags           uint32
	key, value, end int64
	child           uint64
}

func (p page) leaf(i int64) element {
	at := headerSize + i*elementSize
	key := at + int64(native.Uint32(p[at+4:]))
	value := key + int64(native.Uint32(p[at+8:]))
	return element{flags: native.Uint32(p[at:]), key: key, value: value, end: value + int64(native.Uint32(p[at+12:]))}
}

func (p page) branch(i int64) element {
	at := headerSize + i*elementSize
	key := at + int64(native.Uint32(p[at:]))
	end := key + int64(native.Uint32(p[at+4:]))
	return element{key: key, value: end, end: end, child: native.Uint64(p[at+8:])}
}

// ErrFreeList comes with Check's ErrDamaged if the file can still be read, since only its list of free pages is damaged.
var ErrFreeList = errors.New("the list of free pages")

// Check returns ErrDamaged unless the pages of a file that nobody is writing fit together.
// bbolt trusts them: a wrong count can use up the memory, a wrong child the stack, and a
// wrong list of free pages lets it write over data. Check reads every page in use.
func Check(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return check(file, info.Size())
}

func check(file io.ReaderAt, size int64) error {
	file = durable.Patient(file)
	root, whole, err := NewestRoot(file)
	if err != nil {
		return err
	}
	if whole == 0 || root.pages() > uint64(size/root.PageSize()) {
		return fmt.Errorf("%w: it has no root, or is cut short", ErrDamaged)
	}
	c := checker{file: file, pageSize: root.PageSize(), claimed: make([]bool, root.pages()), due: []uint64{root.top()}}
	for len(c.due) > 0 {
		last := len(c.due) - 1
		number := c.due[last]
		c.due = c.due[:last]
		if err := c.tree(number); err != nil {
			return fmt.Errorf("page %d: %w", number, err)
		}
	}
	return c.freeList(root.FreeList())
}

type checker struct {
	file     io.ReaderAt
	pageSize int64
	claimed  []bool
	due      []uint64
	buffer   []byte
}

// claim reports whether some pages lie in the file, and had no other use.
func (c *checker) claim(first, pages uint64) bool {
	total := uint64(len(c.claimed))
	if first < 2 || first >= total || pages > total-first || slices.Contains(c.claimed[first:first+pages], true) {
		return false
	}
	for i := range pages {
		c.claimed[first+i] = true
	}
	return true
}

// read takes an unreadable part of the file for a damaged one, since bbolt would fault on it.
func (c *checker) read(at, size int64) ([]byte, error) {
	c.buffer = slices.Grow(c.buffer[:0], int(size))[:size]
	if _, err := c.file.ReadAt(c.buffer, at); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return c.buffer, nil
}

// open claims a page, and returns its header and its size.
func (c *checker) open(number uint64) (header page, size int64, err error) {
	if !c.claim(number, 1) {
		return nil, 0, ErrDamaged
	}
	if header, err = c.read(int64(number)*c.pageSize, headerSize); err != nil {
		return nil, 0, err
	}
	if header.number() != number {
		return nil, 0, ErrDamaged
	}
	if header.pages() > 1 && !c.claim(number+1, header.pages()-1) {
		return nil, 0, ErrDamaged
	}
	return header, int64(header.pages()) * c.pageSize, nil
}

func (c *checker) tree(number uint64) error {
	header, size, err := c.open(number)
	if err != nil {
		return err
	}
	return c.elements(header, int64(number)*c.pageSize, size, false)
}

// elements checks those of the page with the given header, place and size.
func (c *checker) elements(header page, at, size int64, inline bool) error {
	count, isBranch := header.count(), header.kind() == branchPage && !inline
	next := headerSize + count*elementSize
	if next > size || isBranch && count == 0 || !isBranch && header.kind() != leafPage {
		return ErrDamaged
	}
	p, err := c.read(at, next)
	if err != nil {
		return err
	}
	var buckets []element
	children := len(c.due)
	for i := range count {
		e := page(p).leaf(i)
		if isBranch {
			e = page(p).branch(i)
			c.due = append(c.due, e.child)
		}
		// Keys and values follow the elements without a gap, so a wrong count shows here too.
		if e.key != next || e.end > size || e.flags > bucketFlag || inline && e.flags != 0 {
			return ErrDamaged
		}
		if e.flags == bucketFlag {
			buckets = append(buckets, e)
		}
		next = e.end
	}
	slices.Reverse(c.due[children:]) // The first is read next, which mostly follows the file's order.
	for _, e := range buckets {
		if err := c.bucket(at+e.value, e.end-e.value); err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) bucket(at, size int64) error {
	value, err := c.read(at, min(size, bucketSize+headerSize))
	switch {
	case err != nil:
		return err
	case size == bucketSize:
		c.due = append(c.due, native.Uint64(value))
		return nil
	case size < bucketSize+headerSize || native.Uint64(value) != 0:
		return ErrDamaged
	}
	return c.elements(value[bucketSize:], at+bucketSize, size-bucketSize, true)
}

func (c *checker) freeList(number uint64) error {
	const unsaved, longList = 1<<64 - 1, 0xFFFF
	if number == unsaved {
		return nil
	}
	damaged := fmt.Errorf("%w: %w", ErrFreeList, ErrDamaged)
	header, size, err := c.open(number)
	if err != nil || header.kind() != freeListPage {
		return damaged
	}
	count := uint64(header.count())
	list, err := c.read(int64(number)*c.pageSize+headerSize, size-headerSize)
	if err != nil {
		return err
	}
	if count == longList {
		count, list = native.Uint64(list), list[8:]
	}
	if count > uint64(len(list)/8) {
		return damaged
	}
	for i := range count {
		if !c.claim(native.Uint64(list[8*i:]), 1) {
			return damaged
		}
	}
	return nil
}
