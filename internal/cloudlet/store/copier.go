package store

import (
	"context"
	"errors"
	"fmt"
)

// copier fills a new file from one that may be damaged.
type copier struct {
	from, to *disk
	fetch    Fetch
	next     state
	retries  retryIndex
	last     record
	lost     int
}

func (c *copier) run(ctx context.Context, keep uint64, holdRest bool) error {
	if err := c.to.reopen(); err != nil {
		return err
	}
	head := c.next.Head
	for c.next.Head, c.next.Hash = 0, c.next.LogID; c.next.Head < keep; {
		if err := errors.Join(ctx.Err(), c.copyRecords(keep)); err != nil {
			return err
		}
	}
	for after := keep; holdRest && after < head; {
		records, _ := c.from.records(after, head, extractBytes)
		if len(records) == 0 {
			c.lost++
		} else if err := c.to.write(heldEntries(records)); err != nil {
			return err
		}
		after += uint64(max(len(records), 1))
	}
	if err := c.copyHeld(); err != nil {
		return err
	}
	c.next.lose(c.lost)
	return c.to.write([]entry{c.next.entry()})
}

// copyRecords copies the next whole records, or replaces one that is damaged.
func (c *copier) copyRecords(keep uint64) error {
	after := c.next.Head
	records, err := c.from.records(after, keep, extractBytes)
	if len(records) == 0 {
		if !errors.Is(err, ErrCorrupt) {
			return err
		}
		r, err := c.replacement(after)
		if err != nil {
			return err
		}
		records = []record{r}
	}
	keys := make([]retryKey, len(records))
	for i, r := range records {
		keys[i], _ = r.key() // It has passed its checksum.
	}
	if err := c.to.write(append(c.next.grow(records), c.retries.entries(after, keys)...)); err != nil {
		return err
	}
	c.retries.committed(after, keys)
	c.last = records[len(records)-1]
	return nil
}

// replacement returns the twin's record after a seq if it continues this log, or else a void.
func (c *copier) replacement(after uint64) (record, error) {
	if c.fetch != nil {
		e, err := c.fetch(after)
		if err != nil {
			return record{}, fmt.Errorf("fetch report %d: %w", after+1, err)
		}
		if e != nil && e.after == after && len(e.records) > 0 && (e.base == c.next.Hash || after == 0) && !e.records[0].void() {
			return e.records[0], nil
		}
	}
	c.lost++
	return c.last.voidAfter(after), nil
}

func (c *copier) copyHeld() error {
	for after := []byte(nil); ; {
		entries, err := c.from.held(after)
		if err != nil {
			c.lost++
		}
		if len(entries) == 0 {
			return nil
		}
		if err := c.to.write(entries); err != nil {
			return err
		}
		after = entries[len(entries)-1].key
	}
}
