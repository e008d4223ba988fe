package intake

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"crest/internal/base/durable"
)

const (
	notebookFile = "open-forms"
	maxNotes     = 1 << 15
	// diskPatience is how long a page waits for the notebook's disk. If that hangs, the store says so.
	diskPatience = 2 * time.Second
)

// notebook keeps the latest notes by name, in memory and in a file. Each line of the file is one
// change: a CRC-32 in hex, a space, and the changed notes in JSON. When in doubt it forgets all.
type notebook struct {
	path string

	mu    sync.Mutex
	notes *simplelru.LRU[string, note]
	// unwritten is what the file lacks, or nil. While writing is true, a goroutine is on its way to take it.
	unwritten *pendingLines
	writing   bool
	// room is how many lines the file takes before it is written anew.
	room int
}

type pendingLines struct {
	lines   []byte
	written chan struct{}
}

func openNotebook(path string) *notebook {
	n := &notebook{path: path}
	n.notes, _ = simplelru.NewLRU[string, note](maxNotes, nil) // It fails only for a size below 1.
	if data, err := os.ReadFile(path); err == nil {
		n.load(data)
	} else if !errors.Is(err, os.ErrNotExist) {
		slog.Error("cannot read which forms are open, so earlier reports can be corrected only in browsers with cookies", "error", err)
	}
	return n
}

func (n *notebook) load(data []byte) {
	for line := range bytes.Lines(data) {
		var changed map[string]note
		_, content, _ := bytes.Cut(line, []byte(" "))
		switch {
		case json.Unmarshal(content, &changed) == nil && bytes.Equal(line, lineOf(changed)):
			n.add(changed)
		case bytes.HasSuffix(line, []byte("\n")): // One without its end was still being written.
			n.notes.Purge()
		}
	}
}

func lineOf(changed map[string]note) []byte {
	content, _ := json.Marshal(changed) // It has only strings and flags.
	return fmt.Appendf(nil, "%08x %s\n", crc32.ChecksumIEEE(content), content)
}

func (n *notebook) add(changed map[string]note) {
	for name, note := range changed {
		n.notes.Add(name, note)
	}
}

func (n *notebook) read(name string) note {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.peek(name)
}

// peek is read for those who hold the lock.
func (n *notebook) peek(name string) note {
	found, _ := n.notes.Peek(name)
	return found
}

// change stores the notes that decide returns, and waits until they are on disk. decide holds the lock.
func (n *notebook) change(decide func() map[string]note) {
	if written := n.queue(decide); written != nil {
		select {
		case <-written:
		case <-time.After(diskPatience):
		}
	}
}

func (n *notebook) queue(decide func() map[string]note) (written <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	changed := decide()
	if len(changed) == 0 {
		return nil
	}
	n.add(changed)
	if n.unwritten == nil {
		n.unwritten = &pendingLines{written: make(chan struct{})}
	}
	if n.room--; n.room >= 0 {
		n.unwritten.lines = append(n.unwritten.lines, lineOf(changed)...)
	}
	if !n.writing {
		n.writing = true
		go n.writeAll()
	}
	return n.unwritten.written
}

func (n *notebook) writeAll() {
	for pending, whole := n.take(); pending != nil; pending, whole = n.take() {
		write := appendDurably
		if whole {
			write = durable.WriteFile
		}
		if err := write(n.path, pending.lines); err != nil {
			n.discardFile(err)
		}
		close(pending.written)
	}
}

// take returns the next lines to write, and whether they replace the file.
func (n *notebook) take() (pending *pendingLines, whole bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	pending, n.unwritten = n.unwritten, nil
	if n.writing = pending != nil; !n.writing || n.room >= 0 {
		return pending, false
	}
	pending.lines, n.room = nil, maxNotes
	for _, name := range n.notes.Keys() {
		pending.lines = append(pending.lines, lineOf(map[string]note{name: n.peek(name)})...)
	}
	return pending, true
}

// discardFile removes a file that lacks a change, which works on a full disk too.
func (n *notebook) discardFile(cause error) {
	slog.Error("cannot write which forms are open; after a restart, earlier reports could be corrected only in browsers with cookies",
		"error", errors.Join(cause, os.RemoveAll(n.path)))
	n.mu.Lock()
	defer n.mu.Unlock()
	n.room = -1
}

func appendDurably(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}
