package calls

import (
	"cmp"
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
	// Stubs are of the possible pleas that are still at each cloudlet, and Wanted has the keys of those that have been asked for.
	Stubs  map[string]call.Stubs
	Wanted []uint64
	// Closed are as in a ledger.Beginning.
	Closed []uint64
}

// Unfinished reads the whole index at one moment. It leaves out the messages, decisions and stubs unless they are wanted.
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
			u.Stubs, u.Wanted = x.openStubs()
			u.Messages, u.Decisions = x.ofOpenRows()
			u.Closed = x.closedUnsent(u)
		}
		return nil
	})
	return u, err
}

// openStubs returns each cloudlet's in the order of their arrival.
func (x index) openStubs() (at map[string]call.Stubs, wanted []uint64) {
	var open []stub
	for stored := range x.scan(key(stubsTable), nil, false) {
		var st stub
		if decode(stored.Value(), st.code); st.State != stubEnded {
			open = append(open, st)
		}
	}
	slices.SortFunc(open, func(a, b stub) int { return cmp.Compare(a.Number, b.Number) })
	at = map[string]call.Stubs{}
	for _, st := range open {
		messageKey := call.KeyOf(st.Origin)
		if st.Sender == messageKey {
			st.Sender = 0
		}
		if at[st.Producer] = append(at[st.Producer], call.Stub{Origin: st.Origin, Sender: st.Sender, PleaChance: st.PleaChance}); st.State == stubWanted {
			wanted = append(wanted, messageKey)
		}
	}
	return at, wanted
}

// isSent reports whether its first cloudlet has sent a message from its log. A hub's desk, a site's decision or a carrier may have brought it sooner, and a held one has no seq.
func (u Unfinished) isSent(m *message) bool {
	cursor := u.Cursors[m.Producer]
	return m.Producer == m.Home() && m.Seq != 0 && (m.Seq <= cursor.Marks[0].Seq || slices.Contains(cursor.Done, m.Seq))
}

// closedUnsent returns the keys, rising, of the decided messages that are neither sent nor among the Messages.
func (x index) closedUnsent(u Unfinished) (keys []uint64) {
	isOpen := map[uint64]bool{}
	for _, q := range u.Messages {
		isOpen[q.Key] = true
	}
	for stored := range x.scan(key(messagesTable), nil, false) {
		m := &message{}
		if decode(stored.Value(), m.code); m.hasCome() && len(m.Marks) > 0 && !isOpen[m.Key] && !u.isSent(m) {
			keys = append(keys, m.Key)
		}
	}
	slices.Sort(keys)
	return keys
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
	entries := []*call.Entry{{At: at, Wanted: u.Wanted}}
	for _, producer := range slices.Sorted(maps.Keys(u.Cursors)) {
		c := u.Cursors[producer]
		entries[0].Deliveries = append(entries[0].Deliveries, call.Delivery{Producer: producer, Batch: call.Batch{Stubs: u.Stubs[producer], Through: c.Marks[0], Done: c.Done, Top: c.Top}})
	}
	for some := range slices.Chunk(u.Messages, callsPerEntry) {
		entries = append(entries, &call.Entry{At: at, Quotes: some})
	}
	for _, d := range u.Decisions {
		entries = append(entries, &call.Entry{At: d.At, Decision: &d, Again: true})
	}
	return entries
}
