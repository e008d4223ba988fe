// Package outbox keeps what a node has decided by itself until the hubs have it, and the decisions that it has heard of.
package outbox

import (
	"slices"
	"sync"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/homeward"
)

// record is a line of the files. Beside N, it has one of its fields set.
type record struct {
	// N counts the records from 1, so that a lost one shows. Those of earlier releases have none.
	N uint64 `json:"n,omitempty"`
	// Put is news for the hubs, and Heard a decision that has come from them.
	Put   *homeward.Item `json:"put,omitempty"`
	Heard *call.Decision `json:"heard,omitempty"`
	// Home has the keys of items that the hubs have taken.
	Home []uint64 `json:"home,omitempty"`
	// Restored is that of a homeward.Question. The hubs may have lost any decision from before it.
	Restored uint64 `json:"restored,omitempty"`
	// Lost is when some earlier record was found to be missing.
	Lost time.Time `json:"lost,omitzero"`
	// Watch follows the decisions that it counts.
	Watch *homeward.Watch `json:"watch,omitempty"`
}

// Box is safe for concurrent use.
type Box struct {
	// Wants, if it is set before any Put, leaves out the items that a mirror or a bundle brings from an ended operation.
	Wants homeward.Sieve

	mu      sync.Mutex
	files   *files
	known   map[uint64]bool
	waiting []homeward.Item
	// again has what goes home once more, since the hubs were restored at restored.
	again     []homeward.Item
	restored  uint64
	decisions []call.Decision
	events    []homeward.Event
	texted    []homeward.Item
	// heard goes by cloudlet, and watched has those to ask about next.
	heard   map[string]homeward.Watch
	watched []string
	changed chan struct{}
	// inquiries holds the cloudlet that each channel awaits the fate of.
	inquiries map[chan bool]string
	pace      pace
	copy      copyState
	// lostAt is set only by Open.
	lostAt time.Time
}

// Open reads the outbox in a node's folder. It writes nothing until there is something to keep.
func Open(dir string) (*Box, error) {
	files, records, err := openFiles(dir)
	if err != nil {
		return nil, err
	}
	b := &Box{files: files, known: map[uint64]bool{}, heard: map[string]homeward.Watch{}, changed: make(chan struct{}), inquiries: map[chan bool]string{}}
	b.copy.moved = make(chan struct{})
	for _, r := range records {
		b.absorb(r)
	}
	return b, nil
}

// HasLost reports whether a record was lately found damaged in both files.
func (b *Box) HasLost() bool {
	const toldFor = 7 * 24 * time.Hour
	return time.Since(b.lostAt) < toldFor
}

func (b *Box) absorb(r record) {
	if it := r.Put; it != nil && !b.known[it.Key()] {
		b.known[it.Key()], b.waiting = true, append(b.waiting, *it)
		if r.Heard = it.Decision; it.Event != nil {
			b.events = append(b.events, *it.Event)
		} else if it.Texted != 0 {
			b.texted = append(b.texted, *it)
		}
	}
	switch {
	case r.Heard != nil:
		b.known[r.Heard.Key], b.decisions = true, append(b.decisions, *r.Heard)
	case r.Watch != nil:
		b.heard[r.Watch.Cloudlet] = *r.Watch
	case !r.Lost.IsZero():
		b.lostAt = r.Lost
		clear(b.heard)
	case r.Home != nil:
		isHome := func(it homeward.Item) bool { return slices.Contains(r.Home, it.Key()) }
		b.waiting, b.again = slices.DeleteFunc(b.waiting, isHome), slices.DeleteFunc(b.again, isHome)
	case r.Restored != 0:
		b.restored, b.again = r.Restored, b.onceHome()
	}
}

// onceHome returns what the hubs have had: which answers were texted, then the decisions, whole, and then the provisional events, each the newest first.
func (b *Box) onceHome() (items []homeward.Item) {
	byKey, waits := map[uint64]*call.Decision{}, map[uint64]bool{}
	for _, it := range b.waiting {
		waits[it.Key()] = true
	}
	for _, d := range b.decisions {
		if whole := byKey[d.Key]; whole != nil {
			whole.Covers = slices.Concat(whole.Covers, d.Covers)
		} else {
			d.Resent = true
			byKey[d.Key], items = &d, append(items, homeward.Item{Decision: &d})
		}
	}
	items = append(items, b.texted...)
	slices.Reverse(items)
	for _, e := range slices.Backward(b.events) {
		items = append(items, homeward.Item{Event: &e})
	}
	return slices.DeleteFunc(items, func(it homeward.Item) bool { return waits[it.Key()] })
}

// write makes some records durable, and then visible. The caller holds b.mu.
func (b *Box) write(records []record) error {
	if len(records) == 0 {
		return nil
	}
	if err := b.files.append(records); err != nil {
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

// Put keeps items for the hubs, but for those that it has had before. A decision waits a while for a mirror that is up.
func (b *Box) Put(items ...homeward.Item) error {
	err := b.put(items)
	if err == nil && slices.ContainsFunc(items, isDecided) {
		b.awaitCopy(items)
	}
	return err
}

func (b *Box) put(items []homeward.Item) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	var records []record
	for _, it := range items {
		isWanted := !b.known[it.Key()]
		if isWanted && b.Wants != nil {
			it, isWanted = b.Wants(it)
		}
		if isWanted {
			records = append(records, record{Put: &it})
		}
	}
	return b.write(records)
}

// NoteTexted tells the hubs that a gateway has taken an answer.
func (b *Box) NoteTexted(answer uint64) error { return b.Put(homeward.Item{Texted: answer}) }

// Hear takes the hubs' word: which items they have, and what has been decided elsewhere.
func (b *Box) Hear(q homeward.Question) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.tellFates(q.Fates)
	var records []record
	if q.Restored > b.restored {
		records = append(records, record{Restored: q.Restored})
	}
	if slices.ContainsFunc(slices.Concat(b.waiting, b.again), func(it homeward.Item) bool { return slices.Contains(q.Taken, it.Key()) }) {
		records = append(records, record{Home: q.Taken})
	}
	for _, d := range q.Decisions {
		if !b.known[d.Key] || !slices.ContainsFunc(b.decisions, func(kept call.Decision) bool { return coversAll(kept, d) }) {
			records = append(records, record{Heard: &d})
		}
	}
	for _, w := range q.Heard {
		records = append(records, record{Watch: &w})
		if !slices.Contains(b.watched, w.Cloudlet) { // The hubs may have had more than one question holds.
			b.watched = append(slices.Clip(b.watched), w.Cloudlet)
		}
	}
	return b.write(records)
}

// coversAll reports whether kept is a copy of d that names all of its messages. The hubs send only the part that was asked about.
func coversAll(kept, d call.Decision) bool {
	return kept.Key == d.Key && !slices.ContainsFunc(d.Covers, func(c call.Cover) bool {
		return slices.ContainsFunc(c.Seen, func(ref call.Ref) bool {
			return !slices.ContainsFunc(kept.Covers, func(k call.Cover) bool { return (k.Lapsed || !c.Lapsed) && slices.Contains(k.Seen, ref) })
		})
	})
}

// Waiting returns the items that the hubs are not known to have, the oldest first.
func (b *Box) Waiting() []homeward.Item {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.waiting)
}

// Owed returns those, and then the items that the hubs may have lost in a restore.
func (b *Box) Owed() []homeward.Item {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Concat(b.waiting, b.again)
}

// WaitingDecisions counts the node's own decisions that are Waiting.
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

// HasHeardOf reports whether the hubs have told of any decision on a cloudlet's calls.
func (b *Box) HasHeardOf(cloudlet string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, has := b.heard[cloudlet]
	return has
}

// Watch has the hubs asked once what they have decided on the calls of some cloudlets.
func (b *Box) Watch(cloudlets []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.watched = cloudlets
	b.announce()
}
