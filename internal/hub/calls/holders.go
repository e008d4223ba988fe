package calls

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/homeward"
	"crest/internal/model/report"
	"crest/internal/model/scene"
)

// Each cloudlet that holds a message learns what is decided on it, whichever of the two reaches the hubs first. Its
// sender hears that it was seen. For its staff, the decisions are numbered, so that they can say exactly which they have.

// noteCarrier reports whether a reading is the first from a cloudlet that carries the message.
func (m *message) noteCarrier(reading *scene.Message) bool {
	isNew := reading.Producer != m.Home() && !slices.Contains(m.Carriers, reading.Producer)
	if isNew {
		m.Carriers = append(m.Carriers, reading.Producer)
	}
	return isNew
}

// told is a decision on one message.
type told struct{ Message, Decision uint64 }

func (t *told) code(c coder) { hashes(c, &t.Message, &t.Decision) }

// toldTo counts a cloudlet's.
func (x index) toldTo(cloudlet string) (n uint64) {
	x.load(key(toldTable, hashOf(cloudlet)), func(c coder) { numbers(c, &n) })
	return n
}

// tell lists a message's decisions that one holder lacks, and reports whether it had none.
func (s *sorter) tell(cloudlet string, m *message) (first bool) {
	holder := hashOf(cloudlet)
	telling := func(mark scene.Mark) uint64 { return holder ^ mark.Key ^ uint64(oneIf(mark.Lapsed))<<63 }
	isTold := func(mark scene.Mark) bool { return slices.Contains(m.Told, telling(mark)) }
	first = !slices.ContainsFunc(m.Marks, isTold)
	for _, mark := range m.ownMarks() {
		if !isTold(mark) {
			n := s.toldTo(cloudlet) + 1
			m.Told = append(m.Told, telling(mark))
			s.store(key(toldTable, holder), func(c coder) { numbers(c, &n) })
			s.store(key(toldTable, holder, n), (&told{m.Key, mark.Key}).code)
		}
	}
	return first
}

// tellHolders goes before the changed messages are saved.
func (s *sorter) tellHolders() {
	seen, newest := map[string][]report.OriginID{}, uint64(0)
	for _, messageKey := range slices.Sorted(maps.Keys(s.unsaved)) {
		m := s.message(messageKey)
		if !m.hasCome() || len(m.ownMarks()) == 0 {
			continue
		}
		newest = max(newest, m.Marks[len(m.Marks)-1].Order)
		for _, cloudlet := range append([]string{m.Home()}, m.Carriers...) {
			if isNews := s.tell(cloudlet, m) || s.reread[messageKey]; isNews && !m.Origin.IsZero() {
				seen[cloudlet] = append(append(seen[cloudlet], m.Witnesses()...), m.Origin)
			}
		}
	}
	for _, cloudlet := range slices.Sorted(maps.Keys(seen)) {
		slices.SortFunc(seen[cloudlet], report.OriginID.Compare)
		for some := range slices.Chunk(slices.Compact(seen[cloudlet]), mostAddressed) {
			s.listReply(cloudlet, call.Sightings, call.Reply{To: some, At: timeOfMark(newest)})
		}
	}
}

// Restored returns the Unix millisecond at which the journal last went on from an earlier state, or 0.
func (r *Register) Restored() uint64 { return milliOf(r.journal.RebornAt()) }

// Unheard returns about so many bytes of JSON of the decisions that a node lacks, the newest first, and what it has heard with them.
func (r *Register) Unheard(watched []homeward.Watch, bytes int) (decisions []call.Decision, heard []homeward.Watch, _ error) {
	_ = r.CatchUp(context.Background(), Patience) // A node may ask only once, just after a switch. An index that stays behind says what it has.
	err := r.view(func(x index) error {
		decisions, heard = x.unheard(watched, bytes)
		return nil
	})
	return decisions, heard, err
}

func (x index) unheard(watched []homeward.Watch, bytes int) (_ []call.Decision, heard []homeward.Watch) {
	var at head
	if x.getJSON(key(headTable), &at); at.Counts.Partial { // It has other numbers.
		return nil, nil
	}
	list, found := uint32(hashOf(fmt.Sprint(format, milliOf(at.Restored), at.Lost))), newExcerpt(x)
	for _, w := range watched {
		if w.Runs = slices.Clone(w.Runs); w.List != list {
			w.List, w.Runs = list, nil
		}
		before, last := found.bytes, x.toldTo(w.Cloudlet)
		for n := w.Newest(last); n > 0 && found.bytes < bytes; n = w.Newest(last) {
			var t told
			x.load(key(toldTable, hashOf(w.Cloudlet), n), t.code)
			found.add(t.Message, func(decisionKey uint64) bool { return decisionKey == t.Decision })
			w.Add(n)
		}
		if found.bytes > before {
			heard = append(heard, w)
		}
	}
	return found.newestFirst(), heard
}

// DecisionsOn returns the decisions on some messages, as far as they name them, the newest first.
func (r *Register) DecisionsOn(messageKeys []uint64) (decisions []call.Decision, _ error) {
	err := r.view(func(x index) error {
		found := newExcerpt(x)
		for _, messageKey := range messageKeys {
			found.add(messageKey, func(uint64) bool { return true })
		}
		decisions = found.newestFirst()
		return nil
	})
	return decisions, err
}

// excerpt puts decisions together from their marks.
type excerpt struct {
	index
	byKey map[uint64]*call.Decision
	// bytes is about their length as JSON.
	bytes int
}

func newExcerpt(x index) *excerpt { return &excerpt{index: x, byKey: map[uint64]*call.Decision{}} }

func (e *excerpt) add(messageKey uint64, wanted func(decisionKey uint64) bool) {
	const refBytes = 9 * homeward.Packing // A key does not pack.
	e.bytes += refBytes
	m := e.storedMessage(messageKey)
	onlyFiled := m.Says != call.Danger && e.isOnlyFiled(m)
	for _, mark := range m.ownMarks() {
		if mark.OnlyFiled = onlyFiled && mark.As == call.Filed; !wanted(mark.Key) {
			continue
		}
		if e.byKey[mark.Key] == nil {
			e.byKey[mark.Key] = e.decisionOf(mark)
			text, _ := json.Marshal(e.byKey[mark.Key]) // That type always encodes.
			e.bytes += len(text)
		}
		e.byKey[mark.Key].Add(mark.Cover(), call.Ref{Key: messageKey, As: mark.As})
	}
}

// isOnlyFiled reports whether a message is in the row of a call, and in no row without one.
func (x index) isOnlyFiled(m *message) bool {
	var roles []call.Role
	for _, id := range m.Threads {
		for _, p := range x.storedThread(id).Parts {
			for _, it := range p.Items {
				if it.Key == m.Key {
					roles = append(roles, it.As)
				}
			}
		}
	}
	return slices.Contains(roles, call.Filed) && !slices.Contains(roles, call.Apart)
}

func (e *excerpt) newestFirst() (decisions []call.Decision) {
	for d := range maps.Values(e.byKey) {
		decisions = append(decisions, *d)
	}
	slices.SortFunc(decisions, func(a, b call.Decision) int { return cmp.Compare(b.Order, a.Order) })
	return decisions
}

// decisionOf returns the decision that has left a mark, but for what it covers.
func (x index) decisionOf(mark scene.Mark) *call.Decision {
	a := x.storedDecision(mark.Key)
	var answer *call.Answer
	if a.Answer != "" {
		answer = &call.Answer{Text: a.Answer} // the node that took it delivers it
	}
	var state call.State
	if a.Note != "" && !a.OnlyNote && !a.Unlooked { // Without it, the node would show a mere note.
		state = mark.State
	}
	return &call.Decision{
		State: state, By: a.By, Note: a.Note, Owner: a.Owner, Ticket: a.Ticket, Answer: answer, Report: a.Report, Blind: a.Unlooked,
		Effect: call.Effect{Key: mark.Key, At: a.At, Order: mark.Order, After: mark.After, Restored: mark.Restored, Site: a.Site, Saw: mark.Saw, Undoes: a.Undoes},
	}
}
