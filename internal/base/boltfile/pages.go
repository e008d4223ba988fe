package boltfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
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

// ErrInnerPages comes with Check's ErrDamaged if each damaged page is a leaf or is gone, and
// none is on the way to a bucket's last key. Keys can then be appended without harm.
var ErrInnerPages = errors.New("the other pages are sound")

// ErrFreeList comes with Check's ErrDamaged if the file can still be read, since only its list of free pages is damaged.
var ErrFreeList = errors.New("the list of free pages")

// errNoPage is damage that bbolt refuses to follow.
var errNoPage = errors.New("the page is gone")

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
	file = &patientReader{file: file}
	root, whole, err := NewestRoot(file)
	if err != nil {
		return err
	}
	if whole == 0 || root.pages() > uint64(size/root.PageSize()) {
		return fmt.Errorf("%w: it has no root, or is cut short", ErrDamaged)
	}
	c := checker{file: file, pageSize: root.PageSize(), claimed: make([]bool, root.pages()), due: []uint64{root.top()}}
	c.rightmost = map[uint64]bool{root.top(): true}
	for len(c.due) > 0 {
		last := len(c.due) - 1
		number := c.due[last]
		c.due = c.due[:last]
		if err := c.tree(number); err != nil {
			return fmt.Errorf("page %d: %w", number, err)
		}
	}
	if err := c.freeList(root.FreeList()); err != nil {
		return err
	}
	return c.innerPage
}

type checker struct {
	file     io.ReaderAt
	pageSize int64
	claimed  []bool
	due      []uint64
	buffer   []byte
	// rightmost has the pages on the way to each bucket's last key.
	rightmost map[uint64]bool
	// innerPage is the fault of a page that is not among them, or nil.
	innerPage error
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
		return nil, 0, fmt.Errorf("%w: %w", err, errNoPage)
	}
	if header.number() != number {
		return nil, 0, fmt.Errorf("%w: %w", ErrDamaged, errNoPage)
	}
	if header.pages() > 1 && !c.claim(number+1, header.pages()-1) {
		return nil, 0, ErrDamaged
	}
	return header, int64(header.pages()) * c.pageSize, nil
}

func (c *checker) tree(number uint64) error {
	var kind uint16
	children := len(c.due)
	header, size, err := c.open(number)
	if err == nil {
		kind = header.kind() // The next read replaces the header.
		err = c.elements(header, int64(number)*c.pageSize, size, false)
	}
	leadsNowhere := kind == leafPage || errors.Is(err, errNoPage)
	switch {
	case err != nil && leadsNowhere && !c.rightmost[number]:
		c.innerPage = fmt.Errorf("page %d: %w: %w", number, err, ErrInnerPages)
		return nil
	case err == nil && kind == branchPage && c.rightmost[number]:
		c.rightmost[c.due[children]] = true
	}
	return err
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
		c.rightmost[native.Uint64(value)] = true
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

// Entry is what may be a key and its value, which follows it in the file.
type Entry struct {
	At         int64
	Key, Value []byte
}

// Carve finds the entries of a damaged file, without its tree or any page's header.
// Some are garbage, and some were deleted or never committed: only the caller's
// own checksums can tell. It leaves out those of over limit bytes. An entry is
// valid only during the visit. The error is that of any part that it could not read.
func Carve(file io.ReaderAt, size, limit int64, visit func(Entry)) (unreadable error) {
	file = &patientReader{file: file}
	pageSize := int64(os.Getpagesize())
	if root, whole, _ := NewestRoot(file); whole > 0 {
		pageSize = root.PageSize()
	}
	c := carver{file: file, size: size, limit: limit, visit: visit}
	p := make(page, pageSize)
	for at := 2 * pageSize; at < size; at += pageSize {
		if n, err := file.ReadAt(p, at); err == nil || errors.Is(err, io.EOF) {
			c.page(p[:n], at, false)
		} else {
			c.unreadable = err
		}
	}
	return c.unreadable
}

type carver struct {
	file        io.ReaderAt
	size, limit int64
	visit       func(Entry)
	unreadable  error
}

// page tries every place in p that could hold an element.
func (c *carver) page(p page, at int64, inline bool) {
	for i := int64(0); headerSize+(i+1)*elementSize <= int64(len(p)); i++ {
		e := p.leaf(i)
		if e.key == e.value || e.end-e.key > c.limit || at+e.end > c.size {
			continue
		}
		data := p[min(e.key, int64(len(p))):min(e.end, int64(len(p)))]
		if int64(len(data)) < e.end-e.key {
			data = make([]byte, e.end-e.key)
			if _, err := c.file.ReadAt(data, at+e.key); err != nil {
				c.unreadable = err
				continue
			}
		}
		key, value := data[:e.value-e.key], data[e.value-e.key:]
		c.visit(Entry{at + e.key, key, value})
		if !inline && e.flags != 0 && len(value) > bucketSize {
			c.page(value[bucketSize:], at+e.value+bucketSize, true)
		}
	}
}
