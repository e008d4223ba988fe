// Package hidden tells each cloudlet which photos commanders have hidden, for its own board.
//
// The hubs' list only grows, but for a restore. Each side names its copy by a digest, and the hub sends what follows that, or else all.
package hidden

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/durable"
	"crest/internal/base/wire"
	"crest/internal/photo"
)

// Entry says that a photo was hidden, or shown again.
type Entry struct {
	photo.Shot
	Hidden bool
}

// List has the oldest entry first.
type List []Entry

func (e Entry) write(w *wire.Writer) {
	w.Bytes(e.ID[:])
	w.Fixed64(e.Look)
	w.Bool(e.Hidden)
}

func (l List) appendTo(w wire.Writer) []byte {
	for _, e := range l {
		e.write(&w)
	}
	return w
}

func read(r *wire.Reader) (l List, _ error) {
	for r.More() && r.Err() == nil {
		var e Entry
		copy(e.ID[:], r.Bytes())
		e.Look, e.Hidden = r.Fixed64(), r.Bool()
		l = append(l, e)
	}
	return l, r.End()
}

// Digests returns one for each beginning of the list, from the empty one's, which is zero.
func (l List) Digests() []uint64 {
	digests := make([]uint64, 1, len(l)+1)
	for i, e := range l {
		var w wire.Writer
		w.Fixed64(digests[i])
		e.write(&w)
		digests = append(digests, xxhash.Sum64(w))
	}
	return digests
}

const fileName = "hidden.photos"

// Load returns the list in a folder. One that cannot be read is empty, and the hub sends it again on the next link.
func Load(dir string) List {
	data, _ := os.ReadFile(filepath.Join(dir, fileName))
	if l, err := read(wire.NewReader(data)); err == nil {
		return l
	}
	return nil
}

// Take returns the handler of dispatch.Hidden, which keeps the list in a folder. All links share one handler.
// A question is a digest and the entries that follow it, and the answer is the digest of what the cloudlet then holds.
func Take(dir string) func(context.Context, []byte) ([]byte, error) {
	// writing keeps an old link's last question apart from a new link's first.
	var writing sync.Mutex
	return func(_ context.Context, question []byte) ([]byte, error) {
		writing.Lock()
		defer writing.Unlock()
		r, held := wire.NewReader(question), Load(dir)
		shared := slices.Index(held.Digests(), r.Fixed64())
		more, err := read(r)
		if err == nil && shared >= 0 && len(more) > 0 {
			held = append(held[:shared], more...)
			if err = os.MkdirAll(dir, 0o700); err == nil {
				err = durable.WriteFile(filepath.Join(dir, fileName), held.appendTo(nil))
			}
		}
		return binary.BigEndian.AppendUint64(nil, held.Digests()[len(held)]), err
	}
}

// atOnce entries take about 400 bytes.
const atOnce = 16

// Question returns the next for a cloudlet that has given an answer, or none yet, given the list's Digests. It is nil if that holds the list.
func (l List) Question(digests []uint64, answer []byte) []byte {
	var w wire.Writer
	if answer == nil {
		w.Fixed64(0)
		return w
	}
	shared := max(slices.Index(digests, wire.NewReader(answer).Fixed64()), 0)
	if shared == len(l) {
		return nil
	}
	w.Fixed64(digests[shared])
	return l[shared:min(shared+atOnce, len(l))].appendTo(w)
}
