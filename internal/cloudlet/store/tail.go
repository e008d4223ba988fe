package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/durable"
	"crest/internal/base/wire"
)

// A commit to bbolt writes seven pages or more, however small it is, and most reports come alone. So a commit that
// only adds a few reports goes into one page of tailFile, and the next commit of any other sort takes them along into bbolt.
//
// A page has the hash of the state in bbolt that it follows, its records and its state, with their length and a CRC-32C.
// Each commit has a page of its own, so a torn write harms no earlier one. A page that follows another state is stale.
const (
	tailPages, tailPageBytes = 64, 4096
	// mostTailBytes keeps the records that a cut must take along within the ballast.
	mostTailBytes = ballastBytes / 3
)

// tailPage is one commit.
type tailPage struct {
	follows uint64
	// entries holds those of its records, and then that of its state.
	entries []entry
}

func (p tailPage) encode() []byte {
	var w wire.Writer
	w.Fixed64(p.follows)
	for _, e := range p.entries {
		w.Bytes(e.key)
		w.Bytes(e.value)
	}
	var page wire.Writer
	page.Bytes(newEntry("", nil, w).value)
	return page
}

// readTailPages returns every page of the file in dir, and a zero one for each that is not whole.
func readTailPages(dir string) (pages []tailPage, err error) {
	content, err := os.ReadFile(filepath.Join(dir, tailFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for page := range slices.Chunk(content, tailPageBytes) {
		pages = append(pages, decodeTailPage(page))
	}
	return pages, err
}

func decodeTailPage(page []byte) (p tailPage) {
	payload, _ := verify(nil, wire.NewReader(page).Bytes())
	in := wire.NewReader(payload)
	for p.follows = in.Fixed64(); in.More(); {
		p.entries = append(p.entries, entry{logTable, in.Bytes(), in.Bytes()})
	}
	if in.End() != nil || len(p.entries) == 0 {
		return tailPage{}
	}
	p.entries[len(p.entries)-1].table = stateTable
	return p
}

// tailView is what the tail adds to bbolt. It is never modified.
type tailView struct {
	follows uint64
	pages   int
	// records holds the entries of the last records, in order, and state that of the last state.
	records []entry
	state   entry
	bytes   int
}

func (v tailView) with(entries []entry) *tailView {
	last := len(entries) - 1
	v.pages, v.records, v.state = v.pages+1, slices.Concat(v.records, entries[:last]), entries[last]
	for _, e := range entries[:last] {
		v.bytes += len(e.value)
	}
	return &v
}

// from returns the records from a key on, or all of them for an earlier key.
func (v *tailView) from(key []byte) []entry {
	i, _ := slices.BinarySearchFunc(v.records, key, func(e entry, key []byte) int { return bytes.Compare(e.key, key) })
	return v.records[i:]
}

// find returns the value of a key, or nil.
func (v *tailView) find(t table, key []byte) []byte {
	if t == stateTable {
		return v.state.value
	}
	if records := v.from(key); t == logTable && len(records) > 0 && bytes.Equal(records[0].key, key) {
		return records[0].value
	}
	return nil
}

// tail is the end of a log. Only the writer changes it.
type tail struct {
	// file is nil if nothing may be added.
	file *note
	view atomic.Pointer[tailView]
}

// openForWriting gives the file all its pages first, so that a commit needs no space. Without it, every commit goes to bbolt.
func (t *tail) openForWriting(dir string) {
	file, content, err := openNote(filepath.Join(dir, tailFile))
	if err != nil {
		return
	}
	if missing := tailPages*tailPageBytes - len(content); missing > 0 {
		_, err = file.file.WriteAt(make([]byte, missing), int64(len(content)))
	}
	if errors.Join(err, durable.Sync(dir)) != nil {
		_ = file.file.Close()
		return
	}
	t.file = file
}

// load finds the pages that follow the state that bbolt holds. It writes the last one again,
// since after a kill or a failed sync that may exist only in the kernel's cache.
func (t *tail) load(dir string, saved []byte) error {
	pages, err := readTailPages(dir)
	if err != nil {
		return err
	}
	v := &tailView{follows: xxhash.Sum64(saved)}
	follows := func(p tailPage) bool { return p.entries != nil && p.follows == v.follows }
	for v.pages < len(pages) && follows(pages[v.pages]) {
		v = v.with(pages[v.pages].entries)
	}
	if rest := pages[v.pages:]; len(rest) > 0 && rest[0].entries == nil && slices.ContainsFunc(rest, follows) {
		return fmt.Errorf("page %d of %s fails its checksum: %w", v.pages, tailFile, ErrCorrupt)
	}
	if v.pages > 0 && t.file != nil {
		if err := t.writePage(v.pages-1, pages[v.pages-1].encode()); err != nil {
			return err
		}
	}
	t.view.Store(v)
	return nil
}

func (t *tail) writePage(number int, page []byte) error {
	whole := make([]byte, tailPageBytes)
	copy(whole, page)
	_, err := t.file.file.WriteAt(whole, int64(number)*tailPageBytes)
	return err
}

// add makes a commit durable, if it only adds records and there is room.
func (t *tail) add(entries []entry) (fits bool, err error) {
	v, last := t.view.Load(), len(entries)-1
	if t.file == nil || v.pages == tailPages || last < 1 || entries[last].table != stateTable {
		return false, nil
	}
	size := 0
	for _, e := range entries[:last] {
		if size += len(e.value); e.table != logTable || e.value == nil || size > tailPageBytes {
			return false, nil
		}
	}
	page := tailPage{v.follows, entries}.encode()
	if len(page) > tailPageBytes || v.bytes+size > mostTailBytes {
		return false, nil
	}
	if err := t.writePage(v.pages, page); err != nil {
		return true, err
	}
	t.view.Store(v.with(entries))
	return true, nil
}

// before returns what must go into bbolt ahead of any other entry.
func (t *tail) before(entries []entry) []entry {
	v := t.view.Load()
	if v.pages == 0 {
		return entries
	}
	return slices.Concat(v.records, []entry{v.state}, entries)
}

// taken notes that bbolt now has the tail, and some entries.
func (t *tail) taken(entries []entry) {
	next := &tailView{follows: t.view.Load().follows}
	for _, e := range entries {
		if e.table == stateTable {
			payload, _ := verify(e.key, e.value)
			next.follows = xxhash.Sum64(payload)
		}
	}
	t.view.Store(next)
}

func (t *tail) close() error {
	if t.file == nil {
		return nil
	}
	return t.file.file.Close()
}
