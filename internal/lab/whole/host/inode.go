//go:build linux

package host

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	pageBytes = 4096
	// A disk writes a sector whole or not at all.
	sectorBytes = 512
)

// page is never changed while a syncedContent holds it.
type page [pageBytes]byte

// reserved stands for each page that has its place on the disk, and has never been written.
var reserved = new(page)

// inode is a file or a folder.
type inode struct {
	number         uint64
	mode           uint32
	links          int
	born, modified time.Time

	entries map[string]*inode

	size int64
	// pages has nil for a hole. Bytes past the size are zero.
	pages []*page
	// synced is nil if the disk holds all of the content.
	synced *syncedContent
	// mappings are copies of the content, which each change reaches at once.
	mappings []*mapping
	lockers  []*file
}

// syncedContent is how the content on the disk differs from the one that processes see.
type syncedContent struct {
	size      int64
	pages     map[int]*page
	changedAt time.Time
}

type mapping struct {
	file   *inode
	offset int64
	memory []byte
}

func (w *World) newInode(mode uint32) *inode {
	w.lastInode++
	n := &inode{number: w.lastInode, mode: mode, born: time.Now(), modified: time.Now()}
	if n.isFolder() {
		n.entries = map[string]*inode{}
	}
	return n
}

func (n *inode) isFolder() bool { return n.mode&unix.S_IFMT == unix.S_IFDIR }

func (n *inode) setEntry(name string, file *inode) {
	if old := n.entries[name]; old != nil {
		old.links--
		delete(n.entries, name)
	}
	if file != nil {
		file.links++
		n.entries[name] = file
	}
}

func pagesFor(size int64) int { return int((size + pageBytes - 1) / pageBytes) }

func (n *inode) page(i int) *page {
	if i >= len(n.pages) {
		return nil
	}
	return n.pages[i]
}

func (n *inode) allocated() int64 { return int64(len(n.pages))*pageBytes - n.holes(0, n.size) }

// holes returns the space that it would take to write from one offset up to another.
func (n *inode) holes(from, to int64) (bytes int64) {
	for i := int(from / pageBytes); i < pagesFor(to); i++ {
		if n.page(i) == nil {
			bytes += pageBytes
		}
	}
	return bytes
}

func (n *inode) readAt(into []byte, offset int64) (read int) {
	into = into[:max(0, min(int64(len(into)), n.size-offset))]
	for read < len(into) {
		at := offset + int64(read)
		p := n.page(int(at / pageBytes))
		if p == nil {
			p = reserved
		}
		read += copy(into[read:], p[at%pageBytes:])
	}
	return read
}

// setPage keeps the page that it replaces, if that is the one on the disk.
func (n *inode) setPage(i int, p *page) {
	if n.isAsSynced(i) {
		n.synced.pages[i] = n.pages[i]
	}
	n.pages[i] = p
}

func (n *inode) isAsSynced(i int) bool {
	if n.synced == nil {
		return false
	}
	_, changed := n.synced.pages[i]
	return !changed
}

// writable returns a page that nothing else holds.
func (n *inode) writable(i int) *page {
	if old := n.pages[i]; old == nil || old == reserved {
		n.setPage(i, new(page))
	} else if n.isAsSynced(i) {
		n.setPage(i, new(*old))
	}
	return n.pages[i]
}

func (n *inode) writeAt(data []byte, offset int64) {
	n.resize(max(n.size, offset+int64(len(data))))
	for written := 0; written < len(data); {
		at := offset + int64(written)
		written += copy(n.writable(int(at / pageBytes))[at%pageBytes:], data[written:])
	}
	n.updateMappings(offset, offset+int64(len(data)))
}

func (n *inode) reserve(from, to int64) {
	n.resize(max(n.size, to))
	for i := int(from / pageBytes); i < pagesFor(to); i++ {
		if n.pages[i] == nil {
			n.setPage(i, reserved)
		}
	}
}

func (n *inode) resize(size int64) {
	old, count := n.size, pagesFor(size)
	if n.size = size; size >= old {
		n.pages = append(n.pages, make([]*page, count-len(n.pages))...)
		return
	}
	for i := count; i < len(n.pages); i++ {
		n.setPage(i, nil)
	}
	if n.pages = n.pages[:count]; size%pageBytes > 0 && n.pages[count-1] != nil {
		clear(n.writable(count - 1)[size%pageBytes:])
	}
	n.updateMappings(size, old)
}

func (n *inode) updateMappings(from, to int64) {
	for _, m := range n.mappings {
		if from, to := max(from, m.offset), min(to, m.offset+int64(len(m.memory))); from < to {
			part := m.memory[from-m.offset : to-m.offset]
			clear(part[n.readAt(part, from):])
		}
	}
}

// losePower keeps all changes since the last sync, none, or some of their sectors.
func (n *inode) losePower(dice *rand.Rand) {
	synced, outcome := n.synced, dice.IntN(4)
	if n.synced = nil; synced == nil || outcome == 0 {
		return
	}
	losesAll, size := outcome > 1, n.size
	// What was cut off stays so only if all else does.
	if losesAll || size < synced.size {
		losesAll, size = true, synced.size
	}
	n.resize(max(n.size, size))
	for _, i := range slices.Sorted(maps.Keys(synced.pages)) {
		switch old := synced.pages[i]; {
		case i >= len(n.pages):
		case losesAll:
			n.pages[i] = old
		default:
			if old == nil {
				old = reserved
			}
			for at := 0; at < pageBytes; at += sectorBytes {
				if dice.IntN(2) == 0 {
					copy(n.writable(i)[at:at+sectorBytes], old[at:])
				}
			}
		}
	}
	n.resize(size)
	n.updateMappings(0, size)
}
