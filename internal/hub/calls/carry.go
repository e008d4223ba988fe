package calls

import (
	"context"
	"maps"
	"slices"
	"time"

	"crest/internal/model/call"
)

// Unfinished is what the next operation needs of this one's calls.
type Unfinished struct {
	// Entries is how far the journal had come.
	Entries uint64
	// Cursors say what each cloudlet has sent.
	Cursors map[string]call.Cursor
	// Rows counts the calls that are not closed. Messages and Decisions are theirs, and those of the possible pleas that nobody has closed.
	Rows      int
	Messages  []*call.Quote
	Decisions []call.Decision
}

// Unfinished reads the whole index at one moment. It leaves out the messages and decisions unless they are wanted.
func (r *Register) Unfinished(ctx context.Context, wanted bool) (u Unfinished, _ error) {
	err := r.viewWhole(ctx, func(x index) error {
		var at head
		x.getJSON(key(headTable), &at)
		u = Unfinished{Entries: at.Entries, Cursors: map[string]call.Cursor{}, Rows: at.Counts.Open + at.Counts.Acknowledged + at.Counts.Unread}
		for stored := range x.scan(key(cursorsTable), nil, false) {
			producer := string(stored.Key()[1:])
			u.Cursors[producer] = *x.cursor(producer)
		}
		if wanted {
			u.Messages, u.Decisions = x.ofOpenRows()
		}
		return nil
	})
	return u, err
}

// ofOpenRows returns messages in the order of their arrival, and decisions the oldest first.
func (x index) ofOpenRows() (quotes []*call.Quote, decisions []call.Decision) {
	byArrival, decided := map[uint64]*message{}, newExcerpt(x)
	for line := range uint64(closedLine) {
		for stored := range x.scan(key(linesTable, line), nil, false) {
			for it := range x.items(x.rowByID(lastNumber(stored.Key())), false) {
				if m := x.storedMessage(it.Key); m.hasCome() && byArrival[m.Arrival] == nil {
					byArrival[m.Arrival] = m
					decided.add(it.Key, func(uint64) bool { return true })
				}
			}
		}
	}
	for _, arrival := range slices.Sorted(maps.Keys(byArrival)) {
		quotes = append(quotes, call.QuoteOf(byArrival[arrival].Producer, byArrival[arrival].Call))
	}
	decisions = decided.newestFirst()
	slices.Reverse(decisions)
	return quotes, decisions
}

// Journal returns entries from which a new index has all of it.
func (u Unfinished) Journal(at time.Time) []*call.Entry {
	entries := []*call.Entry{{At: at}}
	for _, producer := range slices.Sorted(maps.Keys(u.Cursors)) {
		c := u.Cursors[producer]
		entries[0].Deliveries = append(entries[0].Deliveries, call.Delivery{Producer: producer, Batch: call.Batch{Through: c.Marks[0], Done: c.Done, Top: c.Top}})
	}
	for some := range slices.Chunk(u.Messages, callsPerEntry) {
		entries = append(entries, &call.Entry{At: at, Quotes: some})
	}
	for _, d := range u.Decisions {
		entries = append(entries, &call.Entry{At: d.At, Decision: &d, Again: true})
	}
	return entries
}
