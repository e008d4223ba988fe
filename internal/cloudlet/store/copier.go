package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// copier fills a new file from one that may be damaged.
type copier struct {
	// from is nil if the old file's tree cannot be trusted. Its wreck is made when that first fails.
	from  *disk
	path  string
	wreck *wreck
	// heldIn, if set, has the held reports in place of from.
	heldIn *disk
	// old is the state of the old file, and next that of the new one.
	old, next state
	to        *disk

	// A record that the old file lacks is left out if leavesGaps, and else fetched or given up.
	leavesGaps bool
	fetch      Fetch
	fetched    *Extract

	retries retryIndex
	last    record
	lost    int

	// unwritten waits for one commit, along with the keys of the records after seq indexed.
	unwritten []entry
	keys      [][]retryKey
	indexed   uint64
	size      int
}

// run copies the records up to keep. It holds the rest if holdRest.
func (c *copier) run(ctx context.Context, keep uint64, holdRest bool) error {
	if err := c.to.reopen(); err != nil {
		return err
	}
	c.next.Head, c.next.Hash, c.next.Held.After = 0, c.next.LogID, c.next.Held.Through
	if err := c.each(ctx, 0, keep, c.copyRecord); err != nil {
		return err
	}
	if c.leavesGaps && keep == c.old.Head && c.old.Hash != 0 {
		c.next.Hash = c.old.Hash
	}
	if holdRest {
		err := c.each(ctx, keep, c.old.Head, func(seq uint64, r *record) error {
			if r == nil {
				c.lost++
			}
			if r == nil || r.void() {
				return nil
			}
			return c.add(c.next.Held.add(view{state: &c.old}.unnumber(seq, *r, keep+1, false)))
		})
		if err != nil {
			return err
		}
	}
	if err := c.copyHeld(); err != nil {
		return err
	}
	c.next.lose(c.lost)
	c.unwritten = append(c.unwritten, c.next.entry())
	return c.flush()
}

// each visits the old file's records in order, and nil for each that it has lost.
func (c *copier) each(ctx context.Context, after, through uint64, visit func(seq uint64, r *record) error) error {
	for after < through {
		records, err := c.read(after, through)
		if err == nil && len(records) == 0 {
			after++
			err = visit(after, nil)
		}
		for i := 0; err == nil && i < len(records); i++ {
			after++
			err = visit(after, &records[i])
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// read returns the next whole records, which are none if the next is lost.
func (c *copier) read(after, through uint64) ([]record, error) {
	if c.from != nil {
		if records, err := c.from.records(after, through, extractBytes); len(records) > 0 {
			return records, nil
		} else if !errors.Is(err, ErrCorrupt) {
			return nil, err
		}
	}
	if err := c.openWreck(); err != nil {
		return nil, err
	}
	found := numbered(c.wreck.records, after+1)
	if len(found) == 0 {
		return nil, nil
	}
	r, err := c.wreck.record(found[0])
	return []record{r}, err
}

func (c *copier) openWreck() (err error) {
	if c.wreck != nil {
		return nil
	}
	if c.wreck, err = openWreck(c.path); err != nil {
		return err
	}
	return c.wreck.sift(c.old)
}

func (c *copier) copyRecord(seq uint64, r *record) (err error) {
	if r == nil && c.leavesGaps {
		c.next.Head, c.keys = seq, append(c.keys, nil)
		return nil
	}
	if r != nil {
		c.last = *r
	} else if c.last, err = c.replacement(seq - 1); err != nil {
		return err
	}
	c.keys = append(c.keys, c.last.keys(seq))
	return c.add(c.next.grow([]record{c.last}))
}

// replacement returns the twin's record after a seq if it continues this log, or else a void.
func (c *copier) replacement(after uint64) (r record, err error) {
	if c.fetch != nil && !c.fetched.holds(after+1) {
		if c.fetched, err = c.fetch(after); err != nil {
			return record{}, fmt.Errorf("fetch report %d: %w", after+1, err)
		}
	}
	if e := c.fetched; e.holds(after + 1) {
		// A log's first hash is its identity, which a loss changes.
		continues := e.hashAt(after) == c.next.Hash || after == 0 && c.old.Voids+e.source.Voids > 0
		if r = e.records[after-e.after]; continues && !r.void() {
			return r, nil
		}
	}
	c.lost++
	return c.last.voidAfter(after), nil
}

func (c *copier) copyHeld() error {
	hold := func(a arrival) error { return c.add(c.next.Held.add(a)) }
	keep := func(fragments []fragment) error {
		for _, f := range fragments {
			payload, err := c.wreck.read(f)
			if err == nil {
				err = hold(decodeArrival(payload))
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	for place := c.old.Held.After + 1; place <= c.old.Held.Through; place++ {
		held, err := arrival{}, ErrCorrupt
		if file := cmp.Or(c.heldIn, c.from); file != nil {
			held, err = file.held(place)
		}
		if err == nil {
			err = hold(held)
		} else if errors.Is(err, ErrCorrupt) {
			err = c.carveHeld(place, keep)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// carveHeld keeps every report that is found at a place. A repeat is dropped when it is admitted.
func (c *copier) carveHeld(place uint64, keep func([]fragment) error) error {
	if err := c.openWreck(); err != nil {
		return err
	}
	found := numbered(c.wreck.held, place)
	if len(found) == 0 {
		c.lost++
	}
	return keep(found)
}

func (c *copier) add(entries []entry) error {
	for _, e := range entries {
		c.unwritten, c.size = append(c.unwritten, e), c.size+len(e.value)
	}
	if c.size < extractBytes {
		return nil
	}
	return c.flush()
}

func (c *copier) flush() error {
	if err := c.to.write(slices.Concat(c.unwritten, c.retries.entries(c.indexed, c.keys))); err != nil {
		return err
	}
	c.retries.committed(c.indexed, c.keys)
	c.unwritten, c.keys, c.indexed, c.size = nil, nil, c.next.Head, 0
	return nil
}
