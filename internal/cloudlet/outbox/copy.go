package outbox

import (
	"context"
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
	b.setCopied(make(chan struct{}))
	defer func() { close(b.setCopied(nil)) }()
	there := map[uint64]bool{}
	for {
		items, err := ask(Change{Known: len(there)})
		if err == nil {
			_, err = b.put(items)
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
		copied := b.setCopied(make(chan struct{}))
		err := b.updateCopy(there, ask)
		if close(copied); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-time.After(copyBeat):
		case <-ctx.Done():
		}
	}
	return nil
}

func (b *Box) setCopied(next chan struct{}) (last chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	last, b.copied = b.copied, next
	return last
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
