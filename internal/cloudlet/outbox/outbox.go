// Package outbox keeps what a node has decided by itself until the hubs have it, and the decisions that it has heard of.
//
// Its file has a line of JSON for each record, and only grows. A record is synced before it is
// confirmed, so a line that is torn was never confirmed, and is passed over.
package outbox

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"crest/internal/base/durable"
	"crest/internal/model/call"
	"crest/internal/model/homeward"
)

// File is the outbox's name in a node's folder.
const File = "decisions.jsonl"

// record has one of its fields set.
type record struct {
	// Put is news for the hubs, and Heard a decision that has come from them.
	Put   *homeward.Item `json:"put,omitempty"`
	Heard *call.Decision `json:"heard,omitempty"`
	// Home has the keys of items that the hubs have taken.
	Home []uint64 `json:"home,omitempty"`
}

// Box is safe for concurrent use.
type Box struct {
	path string

	mu        sync.Mutex
	known     map[uint64]bool
	waiting   []homeward.Item
	decisions []call.Decision
	events    []homeward.Event
	watched   []homeward.Watch
	changed   chan struct{}
	// inquiries holds the cloudlet that each channel awaits the fate of.
	inquiries map[chan bool]string
}

// Open reads the outbox in a node's folder. It makes no file until there is something to keep.
func Open(dir string) (*Box, error) {
	b := &Box{path: filepath.Join(dir, File), known: map[uint64]bool{}, changed: make(chan struct{}), inquiries: map[chan bool]string{}}
	data, err := os.ReadFile(b.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading the decisions that were made here: %w", err)
	}
	for line := range bytes.Lines(data) {
		var r record
		if json.Unmarshal(line, &r) == nil {
			b.absorb(r)
		}
	}
	return b, nil
}

func (b *Box) absorb(r record) {
	if it := r.Put; it != nil && !b.known[it.Key()] {
		b.known[it.Key()], b.waiting = true, append(b.waiting, *it)
		if r.Heard = it.Decision; it.Event != nil {
			b.events = append(b.events, *it.Event)
		}
	}
	if r.Heard != nil {
		b.known[r.Heard.Key], b.decisions = true, append(b.decisions, *r.Heard)
	}
	b.waiting = slices.DeleteFunc(b.waiting, func(it homeward.Item) bool { return slices.Contains(r.Home, it.Key()) })
}

// write makes some records durable, and then visible. The caller holds b.mu.
func (b *Box) write(records []record) error {
	if len(records) == 0 {
		return nil
	}
	text := bytes.NewBufferString("\n") // It ends a torn line.
	for _, r := range records {
		if err := json.NewEncoder(text).Encode(r); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text.Bytes())
	if err = errors.Join(err, file.Sync(), file.Close(), durable.Sync(filepath.Dir(b.path))); err != nil {
		return err
	}
	for _, r := range records {
		b.absorb(r)
	}
	b.announce()
	return nil
}

func (b *Box) announce() {
	close(b.changed)
	b.changed = make(chan struct{})
}

// Put keeps items for the hubs, but for those that it has had before.
func (b *Box) Put(items ...homeward.Item) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	var records []record
	for _, it := range items {
		if !b.known[it.Key()] {
			records = append(records, record{Put: &it})
		}
	}
	return b.write(records)
}

// Hear takes the hubs' word: which items they have, and what has been decided elsewhere.
func (b *Box) Hear(q homeward.Question) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.tellFates(q.Fates)
	var records []record
	if slices.ContainsFunc(b.waiting, func(it homeward.Item) bool { return slices.Contains(q.Taken, it.Key()) }) {
		records = append(records, record{Home: q.Taken})
	}
	for _, d := range q.Decisions {
		if !b.known[d.Key] || !slices.ContainsFunc(b.decisions, func(kept call.Decision) bool { return coversAll(kept, d) }) {
			records = append(records, record{Heard: &d})
		}
	}
	return b.write(records)
}

// coversAll reports whether kept is a copy of d that names all of its messages. The hubs send only the part that was asked about.
func coversAll(kept, d call.Decision) bool {
	return kept.Key == d.Key && !slices.ContainsFunc(d.Covers, func(c call.Cover) bool {
		return slices.ContainsFunc(c.Seen, func(ref call.Ref) bool {
			return !slices.ContainsFunc(kept.Covers, func(k call.Cover) bool { return slices.Contains(k.Seen, ref) })
		})
	})
}

// Waiting returns the items that the hubs are not known to have, the oldest first.
func (b *Box) Waiting() []homeward.Item {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.waiting)
}

// WaitingDecisions counts the node's own decisions among them.
func (b *Box) WaitingDecisions() int {
	return len(slices.DeleteFunc(b.Waiting(), func(it homeward.Item) bool { return it.Decision == nil }))
}

// Decisions returns all that were made or heard of, in that order, and a channel that is closed at the next change.
func (b *Box) Decisions() ([]call.Decision, <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clip(b.decisions), b.changed
}

// Events returns all that were shown under provisional IDs.
func (b *Box) Events() []homeward.Event {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clip(b.events)
}

// Watch has the hubs asked once what they have decided on some messages.
func (b *Box) Watch(messages []homeward.Watch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.watched = messages
	b.announce()
}

// Answer returns a dispatch.Handler whose answers have about so many bytes.
func (b *Box) Answer(bytes int) func(context.Context, []byte) ([]byte, error) {
	return func(ctx context.Context, question []byte) ([]byte, error) {
		q, err := homeward.DecodeQuestion(question)
		if err == nil {
			err = b.Hear(q)
		}
		for err == nil {
			answer, changed := b.news(bytes)
			if len(answer.Items)+len(answer.Watched)+len(answer.About) > 0 {
				return answer.Encode(), nil
			}
			select {
			case <-changed:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		return nil, err
	}
}

// news puts decisions before all else.
func (b *Box) news(bytes int) (a homeward.Answer, changed <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	a.Items = slices.DeleteFunc(slices.Clone(b.waiting), func(it homeward.Item) bool { return it.Event != nil })
	if len(a.Items) == 0 {
		a.Items = slices.Clone(b.waiting)
	}
	if a.Items = homeward.Fitting(a.Items, bytes); len(a.Items) == 0 {
		a.Watched, b.watched = b.watched, nil
	}
	a.About = slices.Collect(maps.Values(b.inquiries))
	return a, b.changed
}
