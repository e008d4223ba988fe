package boltfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"
	"sync/atomic"
)

// Root is the start of one of bbolt's two meta pages, which its commits write in
// turn: a page header of 16 bytes, then fields that end in the transaction's
// number and their FNV-1a sum.
type Root [80]byte

// Transaction is the number of the commit that wrote the root.
func (r *Root) Transaction() uint64 { return binary.NativeEndian.Uint64(r[64:]) }

// PageSize is that of the whole file.
func (r *Root) PageSize() int64 { return int64(binary.NativeEndian.Uint32(r[24:])) }

// FreeList is the page that lists the free ones.
func (r *Root) FreeList() uint64 { return binary.NativeEndian.Uint64(r[48:]) }

func (r *Root) top() uint64   { return binary.NativeEndian.Uint64(r[32:]) }
func (r *Root) pages() uint64 { return binary.NativeEndian.Uint64(r[56:]) }

// Whole reports whether the root passes its checksum.
func (r *Root) Whole() bool {
	sum := fnv.New64a()
	sum.Write(r[16:72])
	return sum.Sum64() == binary.NativeEndian.Uint64(r[72:])
}

// readRoot gives a root that is not whole if the file ends before it.
func readRoot(file io.ReaderAt, at int64) (r Root, err error) {
	if _, err := file.ReadAt(r[:], at); !errors.Is(err, io.EOF) {
		return r, err
	}
	return Root{}, nil
}

// NewestRoot returns the later of a file's whole roots, and how many are whole.
func NewestRoot(file io.ReaderAt) (newest Root, whole int, err error) {
	const leastPage, largestPage = 1 << 10, 64 << 10
	if newest, err = readRoot(file, 0); err != nil {
		return Root{}, 0, err
	}
	from, to := int64(leastPage), int64(largestPage)
	if newest.Whole() {
		whole, from, to = 1, newest.PageSize(), newest.PageSize()
	}
	for size := from; size > 0 && size <= to; size *= 2 {
		second, err := readRoot(file, size)
		if err != nil {
			return Root{}, 0, err
		}
		if second.Whole() && second.PageSize() == size {
			if whole == 0 || second.Transaction() > newest.Transaction() {
				newest = second
			}
			return newest, whole + 1, nil
		}
	}
	return newest, whole, nil
}

// rootWatch sees damage to the roots of an open file before bbolt does. Without the
// newest, bbolt drops the last commit. Without either, it panics and keeps its locks.
type rootWatch struct {
	file      *os.File
	pageSize  int64
	committed atomic.Uint64
}

func (w *rootWatch) check() error {
	committed := w.committed.Load()
	// A root that later commits are writing over is torn for a moment, while the other is whole.
	for try := range uint64(4) {
		r, err := readRoot(w.file, int64((committed+try)%2)*w.pageSize)
		if errors.Is(err, os.ErrClosed) { // bbolt says so itself.
			return nil
		}
		if err != nil || r.Whole() && r.Transaction() >= committed {
			return err
		}
	}
	return fmt.Errorf("%w: its newest root is gone", ErrDamaged)
}

// checkFreeList must come before the commit after the given one, which frees as many pages
// as the header of the free list claims, and takes memory for each.
func (w *rootWatch) checkFreeList(transaction uint64) error {
	r, err := readRoot(w.file, int64(transaction%2)*w.pageSize)
	number := r.FreeList()
	if err != nil || !r.Whole() || number >= r.pages() { // The last means that no list is saved.
		return err
	}
	header := make(page, headerSize)
	if _, err := w.file.ReadAt(header, int64(number)*w.pageSize); err != nil {
		return err
	}
	if header.number() != number || header.pages() > r.pages()-number {
		return fmt.Errorf("the list of free pages: %w", ErrDamaged)
	}
	return nil
}
