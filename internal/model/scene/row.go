package scene

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"crest/internal/model/call"
)

// Row is the sum of some parts.
type Row struct {
	// Face is that of the part with the first call. Show sets it, and Updated, which is the Unix millisecond of the newest item.
	Face
	Updated uint64

	Parts, Items, Calls, Reporters, Elsewhere int
	// These count the parts that are so.
	Cleared, Crowds, Floods, Reals, RealOnlookers int
	// Open, Acknowledged and Closed count the items that are so, but Open leaves out the Repeats.
	Open, Acknowledged, Closed int
	// Repeats counts a crowd's calls that nobody has decided on, and NewWords their texts that no decided call has too.
	Repeats, NewWords int
	// CrowdEvent means nothing without Crowds.
	CrowdEvent uint64
	Decisions  []Decided
}

// Said counts the calls of one crowd that have one text, or else the Times that the row's parts count one Witness.
type Said struct{ Decided, Undecided, Times int }

func (s *Said) isNew() bool { return s.Undecided > 0 && s.Decided == 0 }

// Add adds a part if by is 1, and takes it away if by is -1. said gives the row's own count for an item's Words, or a witness's Name.
func (r *Row) Add(p *Part, by int, said func(words uint64) *Said) {
	r.Parts += by
	r.Items += by * len(p.Items)
	r.Calls += by * p.Calls
	r.Elsewhere += by * p.Elsewhere
	r.Reporters += by * (1 + p.Others)
	r.Cleared += by * oneIf(p.Cleared)
	r.Floods += by * oneIf(p.Flood)
	r.Reals += by * oneIf(p.Real)
	r.RealOnlookers += by * oneIf(p.RealOnlooker)
	if r.Crowds += by * oneIf(p.Crowd); p.Crowd {
		r.CrowdEvent = p.Event
	}
	for _, w := range p.Witnesses {
		s := said(w.Name)
		if countedElsewhere := min(s.Times, s.Times+by) > 0; countedElsewhere {
			r.Calls, r.Reporters = r.Calls-by, r.Reporters-by*oneIf(w.Nameless)
		}
		s.Times += by
	}
	for _, d := range p.Decisions {
		r.Decisions = addDecided(r.Decisions, Decided{d.Stamp, d.State, by * d.Names, by * d.Holds})
	}
	for _, it := range p.Items {
		switch {
		case it.State == call.Closed:
			r.Closed += by
		case it.State == call.Acknowledged:
			r.Acknowledged += by
		case it.State == "" && it.Words != 0:
			r.Repeats += by
		default:
			r.Open += by
		}
		if it.Words != 0 {
			r.countWords(said(it.Words), it.State != "", by)
		}
	}
}

func (r *Row) countWords(s *Said, decided bool, by int) {
	r.NewWords -= oneIf(s.isNew())
	if decided {
		s.Decided += by
	} else {
		s.Undecided += by
	}
	r.NewWords += oneIf(s.isNew())
}

// State is Closed only if a closing stands on every item. Only a crowd's repeats of words that were seen leave a row Acknowledged.
func (r *Row) State() call.State {
	switch {
	case r.Closed == r.Items:
		return call.Closed
	case r.Acknowledged > 0 && r.Open+r.NewWords == 0:
		return call.Acknowledged
	}
	return call.Open
}

// Shared reports whether a row is more than one device's.
func (r *Row) Shared() bool { return r.Crowds > 0 || r.Reporters > 1 }

// IsReal reports whether a row is no part of a drill. What one of a crowd has written elsewhere says nothing of its scene.
func (r *Row) IsReal() bool { return r.Reals > 0 || r.RealOnlookers > 0 && r.Reporters <= 1 }

// Flood reports whether only devices that flood, or are muted, have called.
func (r *Row) Flood() bool { return r.Floods == r.Parts }

// Decision returns the last decision that stands on any of a row's items. It is zero if there is none.
func (r *Row) Decision() Decided {
	for _, d := range slices.Backward(r.Decisions) {
		if d.Holds > 0 {
			return d
		}
	}
	return Decided{}
}

// Show sets what a row shows, once its parts are added. It reads only the two ends of the row's history.
func (r *Row) Show(history func(newestFirst bool) iter.Seq[Item], partOf func(Item) *Part) {
	r.Face, r.Updated = partOf(Leading(history(false))).Face, 0
	if r.Crowds > 0 {
		r.Event = r.CrowdEvent
	}
	for it := range history(true) {
		if r.Updated = max(r.Updated, it.Milli); r.Parts == 1 {
			return
		}
		if it.Speaks {
			r.Latest = it.Key
			return
		}
	}
}

// Leading returns the first call among some items, or the first item if none is a call.
func Leading(items iter.Seq[Item]) (first Item) {
	for it := range items {
		if it.Says == call.Danger {
			return it
		}
		first = cmp.Or(first, it)
	}
	return first
}

// History goes through sorted items, as Show wants them.
func History(items []Item) func(newestFirst bool) iter.Seq[Item] {
	return func(newestFirst bool) iter.Seq[Item] {
		ordered := items
		if newestFirst && len(items) > 1 {
			ordered = slices.Clone(items)
			slices.Reverse(ordered)
		}
		return slices.Values(ordered)
	}
}

// Whole is a row with its heading and its messages, the oldest first.
type Whole struct {
	Row
	Heading Message
	History []Item
}

// Rows returns the rows of some messages and decisions, the oldest first. Either may come in any order, and more than once.
func Rows(readings []Message, decisions []call.Effect) (rows []*Whole) {
	messages := map[uint64]*Message{}
	for _, m := range readings {
		if known := messages[m.Key]; known == nil {
			messages[m.Key] = &m
		} else {
			messages[m.Key], _ = known.With(&m)
		}
	}
	for i := range decisions {
		for key, mark := range Marks(&decisions[i]) {
			if m := messages[key]; m != nil {
				m.Note(mark)
			}
		}
	}
	for _, parts := range partsByRow(messages) {
		row := wholeOf(parts)
		row.Heading = row.Shown(func(key uint64) *Message { return messages[key] })
		rows = append(rows, row)
	}
	slices.SortFunc(rows, func(a, b *Whole) int { return a.History[0].Compare(b.History[0]) })
	return rows
}

func partsByRow(messages map[uint64]*Message) map[uint64][]Part {
	bySender := map[uint64][]*Message{}
	for m := range maps.Values(messages) {
		senders := m.Callers()
		if m.Sender() == "" {
			senders = append(senders, 0)
		}
		for _, sender := range senders {
			bySender[sender] = append(bySender[sender], m)
		}
	}
	var parts []Part
	for sender, theirs := range bySender {
		parts = append(parts, Sort(sender, theirs)...)
	}
	slices.SortFunc(parts, func(a, b Part) int { return a.CompareAsLead(&b) })
	leads, byRow := map[uint64]Lead{}, map[uint64][]Part{}
	for _, p := range parts {
		leads[p.Sign] = cmp.Or(leads[p.Sign], p.AsLead())
		p.Follow(leads[p.Sign])
		byRow[p.Row] = append(byRow[p.Row], p)
	}
	return byRow
}

func wholeOf(parts []Part) *Whole {
	row, counts, owners := &Whole{}, map[uint64]*Said{}, map[call.Ref]*Part{}
	for i := range parts {
		row.Add(&parts[i], 1, func(words uint64) *Said {
			counts[words] = cmp.Or(counts[words], &Said{})
			return counts[words]
		})
		for _, it := range parts[i].Items {
			row.History, owners[it.Ref] = append(row.History, it), &parts[i]
		}
	}
	slices.SortFunc(row.History, Item.Compare)
	row.Show(History(row.History), func(it Item) *Part { return owners[it.Ref] })
	return row
}
