package calls

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/call"
)

// A call may wait at a cut-off cloudlet for days, while its sender writes at others. So the journal keeps every name that a cloudlet
// has given, and a late caller is looked for among those. Only the cloudlets that have named the caller hear of the call.

const (
	// The names are committed after saveGap, or once there are mostUnsaved.
	saveGap     = 5 * time.Minute
	mostUnsaved = 20_000
	// A search of the names is followed by a pause of leastSearchGap, and of pausePerName for each that it has read. That bounds their share of a core to about 0.3%.
	leastSearchGap = 5 * time.Second
	pausePerName   = 10 * time.Microsecond
	// mixedFor is how long after an earlier release's last entry some hub may still run that release, which drops the names.
	mixedFor = 24 * time.Hour
)

// named is the writers that one cloudlet has given at one length, up to a time.
type named struct {
	cloudlet string
	call.Names
	until time.Time
}

// encodeNames returns the Writers of a call.Entry.
func encodeNames(offers []*offer) (w wire.Writer) {
	type group struct {
		cloudlet string
		bits     int
	}
	groups := map[group]*named{}
	for _, o := range offers {
		g := group{o.from.cloudlet, o.Bits}
		if groups[g] == nil {
			groups[g] = &named{cloudlet: g.cloudlet, Names: call.Names{Bits: o.Bits, Since: o.Since}}
		}
		n := groups[g]
		n.Writers, n.Since, n.until = append(n.Writers, o.Writers...), slices.MinFunc([]time.Time{n.Since, o.Since}, time.Time.Compare), o.at
	}
	inOrder := func(a, b *named) int { return cmp.Or(cmp.Compare(a.cloudlet, b.cloudlet), a.Bits-b.Bits) }
	for _, n := range slices.SortedFunc(maps.Values(groups), inOrder) {
		slices.Sort(n.Writers)
		n.Writers = slices.Compact(n.Writers)
		w.Text(n.cloudlet)
		w.Len(n.Bits)
		w.Int(n.until.Unix() + 1)
		w.Int(n.until.Unix() + 1 - n.Since.Unix())
		w.Len(len(n.Writers))
		var last call.Writer
		for _, writer := range n.Writers {
			w.Uint(uint64(writer - last))
			last = writer
		}
	}
	return w
}

// read takes the next of an entry's Writers in place of what it has.
func (n *named) read(r *wire.Reader) {
	n.cloudlet, n.Bits = r.Text(), max(int(r.UintUpTo(call.MostBits)), call.LeastBits)
	until := r.Int()
	n.until, n.Since, n.Writers = time.Unix(until, 0), time.Unix(until-r.Int(), 0), n.Writers[:0]
	var writer call.Writer
	for range r.Len() {
		writer += call.Writer(r.Uint())
		n.Writers = append(n.Writers, writer)
	}
	must(r.Err())
}

// takeNames follows the head's change for an entry.
func (s *sorter) takeNames(e *call.Entry) {
	if e.Format < format8 {
		s.head.NamesFrom = e.At.Add(mixedFor)
	}
	if e.Restored.After(s.head.NamesFrom) {
		s.head.NamesFrom = e.Restored
	}
	if len(e.Writers) > 0 {
		s.put(key(writersTable, s.head.Mark, s.head.Entries), e.Writers)
	}
}

// lateCaller is one with its mark in the lateTable.
type lateCaller struct {
	listedCaller
	mark uint64
}

// needs reports whether a cloudlet has yet to hear of a late caller, if they have written there.
func (t *teller) needs(c *lateCaller) bool {
	knownThere := c.knownAt == t.cloudlet && c.mark > t.linked
	return c.mark > t.searched && mayGoWith(c.Caller, t.DoneUntil) && !knownThere
}

// searchLate gives each of some tellers the late callers who may have written at its cloudlet, and counts the names that it has read.
func (x index) searchLate(tellers map[string]*teller, at *head) (read int) {
	from, doneUntil, last := ^uint64(0), time.Time{}, x.lastMark(lateTable)
	for _, t := range tellers {
		from, doneUntil = min(from, t.searched), slices.MaxFunc([]time.Time{doneUntil, t.DoneUntil}, time.Time.Compare)
	}
	if from >= last {
		return 0
	}
	found, byStem, oldest := map[*teller][]*lateCaller{}, map[call.Writer][]*lateCaller{}, doneUntil
	for mark, listed := range x.callersAfter(lateTable, from) {
		c := &lateCaller{listed, mark}
		switch namesAreLost := at.Lost > 0 || mayGoWith(c.Caller, at.NamesFrom); {
		case !mayGoWith(c.Caller, doneUntil):
		case namesAreLost:
			for _, t := range tellers {
				if t.needs(c) {
					found[t] = append(found[t], c)
				}
			}
		default:
			stem := call.WriterOf(c.Sender, call.LeastBits)
			byStem[stem], oldest = append(byStem[stem], c), slices.MinFunc([]time.Time{oldest, c.At}, time.Time.Compare)
		}
	}
	if len(byStem) > 0 {
		read = x.namesSince(oldest.Add(-call.LeadIn-stampSlack), func(n *named, writer call.Writer) {
			for _, c := range byStem[stemOf(writer, n.Bits)] {
				isTheirs := call.WriterOf(c.Sender, n.Bits) == writer && mayGoWith(c.Caller, n.until) && (!c.Doubt || n.Since.Sub(c.At) < longestBefore)
				if t := tellers[n.cloudlet]; isTheirs && t != nil && t.needs(c) {
					found[t] = append(found[t], c)
				}
			}
		})
	}
	for _, t := range tellers {
		slices.SortFunc(found[t], func(a, b *lateCaller) int { return cmp.Compare(a.mark, b.mark) })
		t.late, t.searched = append(t.late, slices.Compact(found[t])...), max(t.searched, last)
	}
	return read
}

// namesSince visits and counts the names that were committed from a time on.
func (x index) namesSince(from time.Time, visit func(*named, call.Writer)) (read int) {
	n := &named{}
	for stored := range x.scan(key(writersTable), key(writersTable, milliOf(from)), false) {
		for r := wire.NewReader(stored.Value()); r.More(); read += len(n.Writers) {
			n.read(r)
			for _, writer := range n.Writers {
				visit(n, writer)
			}
		}
	}
	return read
}
