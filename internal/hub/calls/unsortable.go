package calls

import (
	"errors"
	"maps"

	"crest/internal/base/contain"
	"crest/internal/model/call"
)

// Every hub sorts the same entries, and sorts them again at each start. So a panic over one entry would end all hubs, for good.
// Instead the entry is taken with less and less of what it says, until that succeeds. Its messages then have a row each, as calls.

// sortIn takes an entry into the index, and returns the head after it.
func (r *Register) sortIn(at head, e *call.Entry) (next head, err error) {
	withoutWords := func(c *call.Call) {
		c.Text, c.Place, c.Contact = "crest could not show this message; its cloudlet has it", "", ""
	}
	for attempt, version := range []func() *call.Entry{
		func() *call.Entry { return e },
		func() *call.Entry { return withPlainCalls(e, func(*call.Call) {}) },
		func() *call.Entry { return withPlainCalls(e, withoutWords) },
		func() *call.Entry { return &call.Entry{At: e.At, Format: e.Format, Restored: e.Restored} },
	} {
		next = at
		next.Waiting, next.Unsorted = map[string]int{}, at.Unsorted+uint64(min(attempt, 1))
		maps.Copy(next.Waiting, at.Waiting)
		err = contain.Run(func() error {
			return update(r.db, func(x index) {
				if newSorter(x, &next, r.memo).take(version()); attempt > 0 {
					next.Digest = digestOf(e)
					x.putJSON(key(headTable), &next)
				}
			})
		})
		if err != nil {
			r.memo = newMemo()
		}
		if !errors.As(err, new(*contain.Panic)) {
			break
		}
	}
	return next, err
}

// withPlainCalls returns an entry's messages alone, as calls that name no sender and no house, and so join nothing.
func withPlainCalls(e *call.Entry, change func(*call.Call)) *call.Entry {
	plain := &call.Entry{At: e.At, Format: e.Format, Restored: e.Restored, Waiting: e.Waiting}
	for _, d := range e.Deliveries {
		calls := make([]call.Call, len(d.Calls))
		for i, c := range d.Calls {
			calls[i] = call.Call{Seq: c.Seq, Origin: c.Origin, Key: c.Key, Received: c.Received, Says: call.Danger, Text: c.Text, Contact: c.Contact, Plight: c.Plight}
			calls[i].Where = call.Where{At: c.At, PrecisionM: c.PrecisionM, AtSite: c.AtSite, Place: c.Place}
			change(&calls[i])
		}
		d.Calls = calls
		plain.Deliveries = append(plain.Deliveries, d)
	}
	return plain
}

// Unsorted counts the entries of the journal that the rows have only in part, because of a bug.
func (r *Register) Unsorted() uint64 {
	at, _ := r.position()
	return at.Unsorted
}
