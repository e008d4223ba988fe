package store

import (
	"context"
	"errors"
	"fmt"

	"crest/internal/cloudlet/store/tape"
)

// copier fills a new file from one that may be damaged. It needs no index.
type copier struct {
	from *disk
	to   *draft
	// scanner reads the old file.
	scanner tape.Scanner
	// old is the state of the old file, and next that of the new one.
	old, next state

	// A record that the old file lacks is fetched, or else given up.
	fetch   Fetch
	fetched *Extract

	last record
	lost int
}

// run copies the records up to keep. It holds the rest if holdRest.
func (c *copier) run(ctx context.Context, keep uint64, holdRest bool) error {
	c.next.Head, c.next.Hash, c.next.Held.After = 0, c.next.LogID, c.next.Held.Through
	err := c.each(ctx, logTable, span{0, c.old.Head}, func(seq uint64, payload []byte) error {
		r, err := decodeRecord(seq, payload)
		switch {
		case seq <= keep:
			return c.copyRecord(r, err == nil)
		case holdRest && err != nil:
			c.lost++
		case holdRest && !r.void():
			return c.to.add(c.next.Held.add(view{state: &c.old}.unnumber(seq, r, keep+1, false)))
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = c.each(ctx, waitingTable, c.old.Held, func(_ uint64, payload []byte) error {
		if payload == nil {
			c.lost++
			return nil
		}
		return c.to.add(c.next.Held.add(decodeArrival(payload)))
	})
	if err != nil {
		return err
	}
	c.next.lose(c.lost)
	return c.to.finish(c.next)
}

// each visits some of the old file's entries in order, with no payload for each that it has lost.
func (c *copier) each(ctx context.Context, t table, left span, visit func(number uint64, payload []byte) error) error {
	upTo := func(e entry) (err error) {
		for left.After < min(e.number, left.Through) && err == nil {
			var payload []byte
			if left.After++; left.After == e.number {
				payload = e.payload
			}
			err = errors.Join(visit(left.After, payload), ctx.Err(), c.from.injected())
		}
		return err
	}
	for _, data := range c.scanner.Scan(0) {
		if left.count() == 0 {
			break
		}
		if e := decodeEntry(data); e.table == t {
			if err := upTo(e); err != nil {
				return err
			}
		}
	}
	return upTo(entry{number: left.Through})
}

func (c *copier) copyRecord(r record, intact bool) (err error) {
	if !intact {
		if r, err = c.replacement(c.next.Head); err != nil {
			return err
		}
	}
	c.last = r
	return c.to.add(c.next.grow([]record{r}))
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
