package calls

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// editor brings rows up to date with their parts, and hands out their IDs, versions and places in line.
type editor struct {
	*sorter
	edits map[uint64]*edit
}

// edit is the change of one row.
type edit struct {
	// was is nil for a new row. The row itself has no Parts if it is gone.
	was *row
	*row
	removed, added []*scene.Part
	// fresh are the items that it did not have, in the order of their arrival.
	fresh []scene.Item
	// news means that a commander must see one of those before deciding.
	news bool
	// texts have words that its listing has yet to gain.
	texts []string
}

func (ed *editor) edit(number uint64) *edit {
	if ed.edits[number] == nil {
		e := &edit{was: decodeRow(ed.message(number).storedRow), row: &row{listing: listing{Row: number}}}
		ed.unsaved[number] = true
		if e.was != nil {
			*e.row = *e.was
			e.Decisions = slices.Clone(e.Decisions)
		}
		ed.edits[number] = e
	}
	return ed.edits[number]
}

// replace takes a thread's new parts in place of its old ones.
func (ed *editor) replace(old, parts []scene.Part) {
	isReread := func(it scene.Item) bool { return ed.reread[it.Key] }
	gone := make(map[uint64]*scene.Part, len(old))
	for i := range old {
		gone[digestOfPart(&old[i])] = &old[i]
	}
	for i := range parts {
		p := &parts[i]
		if len(gone) > 0 {
			if same := digestOfPart(p); gone[same] != nil && !slices.ContainsFunc(p.Items, isReread) {
				delete(gone, same)
				continue
			}
		}
		e := ed.edit(p.Row)
		e.added = append(e.added, p)
	}
	for _, p := range gone {
		e := ed.edit(p.Row)
		e.removed = append(e.removed, p)
	}
}

func digestOfPart(p *scene.Part) (digest uint64) {
	lend(func(c coder) { codePart(c, p) }, func(encoded []byte) { digest = xxhash.Sum64(encoded) })
	return digest
}

// finish completes the rows. All give up what they have lost before any takes it over.
func (ed *editor) finish() []*edit {
	edits := slices.Collect(maps.Values(ed.edits))
	for _, e := range edits {
		ed.addUp(e)
	}
	arrival := func(e *edit) uint64 {
		if len(e.fresh) == 0 {
			return math.MaxUint64
		}
		return ed.message(e.fresh[0].Key).Arrival<<8 | uint64(e.fresh[0].As)
	}
	slices.SortFunc(edits, func(a, b *edit) int {
		return cmp.Or(cmp.Compare(arrival(a), arrival(b)), cmp.Compare(a.number(), b.number()))
	})
	for _, e := range edits {
		ed.head.Counts.Version += uint64(max(len(e.fresh), 1))
		if e.Parts == 0 {
			ed.message(e.number()).storedRow = ""
			ed.noteChange(e)
		} else {
			ed.save(e)
		}
		if e.was != nil && (e.Parts == 0 || e.was.standing() != e.standing()) {
			ed.noteMove(e.was.standing())
		}
	}
	return edits
}

// write gives the rows their words, and puts them with their messages and in their lines.
func (ed *editor) write(edits []*edit) {
	writeAll(ed.index, ed.isLast, edits, func(x index, e *edit) {
		if e.Parts > 0 {
			e.listing.Words = e.listing.Words.with(e.texts...)
			e.WordsSum = hashOf(string(e.listing.Words)) >> 24
			lend(e.code, func(encoded []byte) { ed.messages[e.number()].storedRow = string(encoded) })
			x.list(e.row)
		}
	})
	ed.addToSieves(edits)
}

// addUp gives a row its new sums and history, and takes it out of its line.
func (ed *editor) addUp(e *edit) {
	counts, wasSaid := map[uint64]*scene.Said{}, map[uint64]bool{}
	code := func(said *scene.Said) func(coder) {
		return func(c coder) { numbers(c, &said.Decided, &said.Undecided, &said.Times) }
	}
	said := func(words uint64) *scene.Said {
		if counts[words] == nil {
			counts[words] = &scene.Said{}
			ed.load(key(saidTable, e.number(), words), code(counts[words]))
			wasSaid[words] = *counts[words] != scene.Said{}
		}
		return counts[words]
	}
	for _, p := range e.removed {
		e.Add(p, -1, said)
	}
	for _, p := range e.added {
		e.Add(p, 1, said)
	}
	for words, count := range counts {
		ed.store(key(saidTable, e.number(), words), code(count))
	}
	ed.writeHistory(e)
	e.news = slices.ContainsFunc(e.fresh, func(it scene.Item) bool { return !wasSaid[it.Words] })
	if e.was != nil {
		ed.unlist(e.was)
		ed.count(e.was, -1)
	}
}

func (ed *editor) writeHistory(e *edit) {
	if e.was == nil && len(e.added) == 1 && len(e.added[0].Items) == 1 {
		e.fresh = slices.Clone(e.added[0].Items)
		e.Sole = slices.Clone(e.fresh)
		e.Sole[0].State = ""
		return
	}
	for _, it := range e.Sole {
		ed.store(historyKey(e.number(), it), func(c coder) { codeItem(c, &it) })
	}
	e.Sole = nil
	gone := map[call.Ref]scene.Item{}
	for _, p := range e.removed {
		for _, it := range p.Items {
			it.State = ""
			gone[it.Ref] = it
		}
	}
	for _, p := range e.added {
		for _, it := range p.Items {
			old, had := gone[it.Ref]
			if delete(gone, it.Ref); !had {
				e.fresh = append(e.fresh, it)
			} else if old.Moment != it.Moment {
				ed.put(historyKey(e.number(), old), nil)
			}
			if it.State = ""; it != old {
				ed.store(historyKey(e.number(), it), func(c coder) { codeItem(c, &it) })
			}
		}
	}
	for _, it := range gone {
		ed.put(historyKey(e.number(), it), nil)
	}
	if _, lost := gone[e.Bearer]; lost {
		ed.giveUpID(e)
	}
	slices.SortFunc(e.fresh, func(a, b scene.Item) int {
		return cmp.Or(cmp.Compare(ed.message(a.Key).Arrival, ed.message(b.Key).Arrival), cmp.Compare(a.As, b.As))
	})
}

// giveUpID leaves a row's ID to whichever row has its bearer now.
func (ed *editor) giveUpID(e *edit) {
	l := label{Bearer: e.Bearer, Version: e.Version}
	if e.was.State() != call.Closed {
		l.Turn = e.Turn
	}
	ed.store(key(idsTable, hashOf(e.ID)), l.code)
	e.ID = ""
}

// save completes a row, but for its words.
func (ed *editor) save(e *edit) {
	history := func(newestFirst bool) iter.Seq[scene.Item] { return ed.items(e.row, newestFirst) }
	if e.Parts == 1 && len(e.added) == 1 {
		history = scene.History(e.added[0].Items)
	}
	e.Show(history, ed.partOf)
	first, heading := ed.message(e.First), e.Shown(ed.reading)
	e.Sender = call.SenderKey(first.Reporter)
	e.listing = listing{Row: e.number(), Producer: first.Home(), Placed: heading.PrecisionM > 0, At: heading.At, Listed: heading.Listed}
	e.Version += len(e.fresh) + e.freshDecisions()
	if e.wasState() != call.Closed && e.Elsewhere > e.was.Elsewhere {
		e.Version, e.news = max(e.Version, e.was.Version+1), true
	}
	renamed := e.ID == ""
	if renamed {
		ed.giveID(e, history(false))
	}
	ed.noteState(e, renamed)
	if restored := ed.head.Restored; e.Raised == ed.head.Counts.Version && e.Version > 1 && first.Received.Before(restored) && ed.get(switchKey(restored)) == nil {
		e.Retold = uint64(restored.UnixMilli())
	}
	ed.triage(e, &heading, history(false))
	ed.noteClosedPlace(e.row, &heading)
	ed.noteChange(e)
	ed.count(e.row, 1)
}

func (e *edit) freshDecisions() int {
	if e.was == nil {
		return len(e.Decisions)
	}
	return max(len(e.Decisions)-len(e.was.Decisions), 0)
}

// wasState takes a new row to have been closed.
func (e *edit) wasState() call.State {
	if e.was == nil {
		return call.Closed
	}
	return e.was.State()
}

// noteState notes what a decision on a row must have seen. A row keeps its place in the wait, unless a message opens it after a close.
func (ed *editor) noteState(e *edit, renamed bool) {
	was, state := e.wasState(), e.State()
	calledAgain := e.was != nil && was == call.Closed && state != call.Closed && len(e.fresh) > 0
	if e.Turn == 0 || calledAgain {
		ed.head.Turns++
		e.Turn = ed.head.Turns
	}
	if opened := state == call.Open && was != call.Open; opened || e.news || renamed {
		e.Alarmed, e.Raised = e.Version, ed.head.Counts.Version
	}
	if e.freshDecisions() > 0 && slices.ContainsFunc(e.Decisions, func(d scene.Decided) bool { return !e.was.has(d.Key) && ed.storedDecision(d.Key).bearsOnOthers() }) {
		e.Noted, e.NotedAt = e.Version, ed.head.Counts.Version
	}
	if state == call.Closed && (was != call.Closed || renamed) {
		e.Ended = e.Version
	}
}

// partOf returns the part that has an item.
func (ed *editor) partOf(item scene.Item) *scene.Part {
	m := ed.message(item.Key)
	parts := ed.thread(cmp.Or(ed.threadOf(m, call.SenderKey(m.Reporter)), m.Threads[0])).Parts
	for i := range parts {
		if slices.ContainsFunc(parts[i].Items, func(it scene.Item) bool { return it.Ref == item.Ref }) {
			return &parts[i]
		}
	}
	panic(failure{errDamaged})
}

// giveID gives a row an ID that one of its items bears, and else a new one.
func (ed *editor) giveID(e *edit, history iter.Seq[scene.Item]) {
	candidates := e.fresh
	if e.was != nil {
		candidates = append([]scene.Item{scene.Leading(history)}, candidates...)
	}
	for _, it := range candidates {
		bears := ed.message(it.Key).Bears
		if i := slices.IndexFunc(bears, func(b borneID) bool { return b.As == it.As }); i >= 0 {
			e.ID, e.Bearer = bears[i].ID, it.Ref
			break
		}
	}
	if e.ID == "" {
		e.Bearer = scene.Leading(slices.Values(candidates)).Ref
		e.ID = ed.newID(e.Bearer)
	} else {
		var former label
		ed.load(key(idsTable, hashOf(e.ID)), former.code)
		e.Version, e.Turn = max(e.Version, former.Version+1), cmp.Or(e.Turn, former.Turn)
	}
	ed.store(key(idsTable, hashOf(e.ID)), (&label{Bearer: e.Bearer, Row: e.number()}).code)
}

// newID makes an ID from a message's receipt, so that it comes back the same after a restore.
func (ed *editor) newID(bearer call.Ref) string {
	m := ed.message(bearer.Key)
	taken := func(id string) bool { return ed.get(key(idsTable, hashOf(id))) != nil || ed.wasAnothersID(id, m) }
	id := fmt.Sprintf("C-%s-%d", m.Producer, m.Seq)
	if m.Seq == 0 || !ed.useFresh(hashOf("ids", m.Producer), m.Seq) && taken(id) { // it is held for a mirror, or another log had this seq
		for id += fmt.Sprintf("x%04x", uint16(m.Key)); taken(id); {
			id += "x"
		}
	}
	m.Bears, ed.unsaved[m.Key] = append(m.Bears, borneID{bearer.As, id}), true
	return id
}

// count counts a row if by is 1, and no longer if by is -1.
func (ed *editor) count(r *row, by int) {
	ed.head.Counts.Calls += by * r.Calls
	ed.head.Counts.addToLine(r.line(), by)
	ed.memo.shifts = append(ed.memo.shifts, shift{&r.listing, r.standing(), by})
}

func (c *Counts) addToLine(line uint64, by int) {
	if isDoubtfulLine(line) {
		c.Doubtful += by * oneIf(line != noPleaLine)
		return
	}
	switch line {
	case closedLine:
		c.Closed += by
	case acknowledgedLine:
		c.Acknowledged += by
	case unreadLine:
		c.Unread += by
	case floodLine:
		c.Open, c.Flood = c.Open+by, c.Flood+by
	default:
		c.Open += by
	}
}
