package outbox

import (
	"context"
	"maps"
	"slices"
	"time"

	"crest/internal/model/homeward"
)

// A mirror has an outbox of its own, with the items that wait in its cloudlet's.

const (
	// copyPatience is how long a decision waits for the mirror, as a report does.
	copyPatience = time.Second
	// copyBeat is the longest that a cloudlet does not ask.
	copyBeat = time.Second
	// copyBytes is about the most JSON that one exchange carries.
	copyBytes = 1 << 20
)

// Change is what a cloudlet tells its mirror's outbox.
type Change struct {
	Put  []homeward.Item `json:"put,omitempty"`
	Home []uint64        `json:"home,omitempty"`
	// Known counts the items that wait there, as far as the cloudlet knows.
	Known int `json:"known"`
}

// Follow is the mirror's side. It returns some of the items that its cloudlet does not know to wait here.
func (b *Box) Follow(c Change) ([]homeward.Item, error) {
	err := b.Put(c.Put...)
	if err == nil {
		err = b.Hear(homeward.Question{Taken: c.Home})
	}
	waiting := b.Waiting()
	return homeward.Fitting(waiting[min(max(c.Known, 0), len(waiting)):], copyBytes), err
}

// CopyTo takes back what a mirror holds, and then keeps that in step until ask fails or ctx ends. Meanwhile Put waits for the mirror.
func (b *Box) CopyTo(ctx context.Context, ask func(Change) ([]homeward.Item, error)) error {
	there := map[uint64]bool{}
	b.noteCopied(there)
	defer b.noteCopied(nil)
	for {
		items, err := ask(Change{Known: len(there)})
		if err == nil {
			err = b.put(items)
		}
		if err != nil {
			return err
		} else if len(items) == 0 {
			break
		}
		for _, it := range items {
			there[it.Key()] = true
		}
	}
	for ctx.Err() == nil {
		_, changed := b.Decisions()
		if err := b.updateCopy(there, ask); err != nil {
			return err
		}
		b.noteCopied(there)
		select {
		case <-changed:
		case <-time.After(copyBeat):
		case <-ctx.Done():
		}
	}
	return nil
}

// copyState is what a cloudlet knows of its mirror's outbox.
type copyState struct {
	// held has the keys that the mirror has confirmed. It is nil unless CopyTo runs.
	held map[uint64]bool
	// moved is closed when held changes.
	moved chan struct{}
	// isUp is nil without a mirror.
	isUp func() bool
}

func isDecided(it homeward.Item) bool { return it.Decision != nil || it.Carried != nil }

// ExpectCopy has decisions wait whenever the mirror is up, even if CopyTo has yet to begin.
func (b *Box) ExpectCopy(isUp func() bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.copy.isUp = isUp
}

func (b *Box) noteCopied(held map[uint64]bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	close(b.copy.moved)
	b.copy.held, b.copy.moved = maps.Clone(held), make(chan struct{})
}

// onlyHere returns the items that neither the hubs nor the mirror are known to have.
func (b *Box) onlyHere() ([]homeward.Item, copyState) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(b.waiting), func(it homeward.Item) bool { return b.copy.held[it.Key()] }), b.copy
}

// IsMirrored reports whether a decision would outlast this disk.
func (b *Box) IsMirrored(decision uint64) bool {
	lacking, _ := b.onlyHere()
	return !hasKey(lacking, decision)
}

// AreAllMirrored reports whether every decision would.
func (b *Box) AreAllMirrored() bool {
	lacking, _ := b.onlyHere()
	return !slices.ContainsFunc(lacking, isDecided)
}

func hasKey(items []homeward.Item, key uint64) bool {
	return slices.ContainsFunc(items, func(it homeward.Item) bool { return it.Key() == key })
}

func (b *Box) awaitCopy(items []homeward.Item) {
	for impatient := time.After(copyPatience); ; {
		lacking, mirror := b.onlyHere()
		isUp := mirror.held != nil || mirror.isUp != nil && mirror.isUp()
		if !isUp || !slices.ContainsFunc(items, func(it homeward.Item) bool { return hasKey(lacking, it.Key()) }) {
			return
		}
		select {
		case <-mirror.moved:
		case <-impatient:
			return
		}
	}
}

// updateCopy makes the items that wait there the same as here.
func (b *Box) updateCopy(there map[uint64]bool, ask func(Change) ([]homeward.Item, error)) error {
	lacking, waits := b.Waiting(), map[uint64]bool{}
	c := Change{Known: len(lacking)}
	for _, it := range lacking {
		waits[it.Key()] = true
	}
	for key := range there {
		if !waits[key] {
			c.Home = append(c.Home, key)
			delete(there, key)
		}
	}
	for lacking = slices.DeleteFunc(lacking, func(it homeward.Item) bool { return there[it.Key()] }); ; c.Home = nil {
		c.Put = homeward.Fitting(lacking, copyBytes)
		for _, it := range c.Put {
			there[it.Key()] = true
		}
		lacking = lacking[len(c.Put):]
		if _, err := ask(c); err != nil || len(lacking) == 0 {
			return err
		}
	}
}
