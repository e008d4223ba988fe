package calls

import (
	"cmp"
	"encoding/json"
	"fmt"

	"crest/internal/hub/access"
	"crest/internal/model/call"
)

// sorter takes an entry into the index. What it does depends on nothing but the journal.
type sorter struct {
	index
	head *head
}

// take takes in the entry after the head's last.
func (s sorter) take(e *call.Entry) {
	s.head.Entries, s.head.Digest, s.head.Mark = s.head.Entries+1, digestOf(e), max(s.head.Mark, uint64(max(e.At.UnixMilli(), 0)))
	if !e.Restored.Equal(s.head.Restored) {
		s.head.Counts.Version = max(s.head.Counts.Version, uint64(max(e.Restored.UnixMicro(), 0)))
	}
	s.head.Restored = e.Restored
	takeCall, decide := s.takeCall, s.decide
	if e.Format == 0 {
		takeCall, decide = format4{s}.takeCall, format4{s}.decide
	}
	if d := e.Decision; d != nil {
		decide(d, access.Act{By: d.By, Note: d.Note, At: e.At})
	}
	for producer, cut := range e.Old {
		if s.head.Entries == 1 {
			s.put(cursorKey(producer), (&call.Cursor{OldThrough: cut, OldBefore: e.OldBefore}).Encode())
		}
	}
	for i := range e.Deliveries {
		d := &e.Deliveries[i]
		for j := range d.Calls {
			takeCall(d.Producer, &d.Calls[j])
		}
		for j := range d.Calls { // only now, since a word fills no row of a device that has several
			if c := &d.Calls[j]; c.Says == call.Danger {
				s.unpark(c)
			}
		}
		cursor := s.cursor(d.Producer)
		cursor.Advance(&d.Batch)
		s.setCursor(d.Producer, cursor, e)
	}
	for producer, n := range e.Waiting {
		if s.head.Waiting[producer] = n; n == 0 {
			delete(s.head.Waiting, producer)
		}
	}
	s.putJSON(key(headTable), s.head)
}

func (x index) putJSON(k []byte, value any) {
	text, err := json.Marshal(value)
	must(err)
	x.put(k, text)
}

// getJSON reports whether the key is there.
func (x index) getJSON(k []byte, value any) bool {
	stored := x.get(k)
	if stored != nil && json.Unmarshal(stored, value) != nil {
		must(errDamaged)
	}
	return stored != nil
}

// takeCall files a message in one scene, and opens that.
func (s sorter) takeCall(producer string, c *call.Call) {
	if old := s.find(receiptName(producer, c)); old != nil {
		s.judgeAgain(old, producer, c)
		return
	}
	same := s.find(c.Key)
	// A key leaves out the contact: after a lost disk, another sender may use the same ID and words.
	if same != nil && same.Contact == c.Contact {
		s.takeLogged(same, producer, c)
		return
	}
	if first := s.movedFrom(c); first != nil {
		s.takeCopy(first, producer, c)
		return
	}
	if !s.wasFolded(producer, c) {
		s.sortMessage(producer, c, 0)
		s.correctTwin(producer, c)
	}
}

// sortMessage files a message that is new, or the twin of the one with the key original.
func (s sorter) sortMessage(producer string, c *call.Call, original uint64) {
	named := s.correctedBy(c)
	corrected := s.newestVersion(named)
	replacesCall := corrected != nil && s.replace(corrected)
	if corrected != nil {
		defer s.supersede(named, corrected, c.Key)
	}
	sc, plain := s.sceneOf(producer, c, corrected)
	adds := c.Says == call.FollowUp
	if hasNoCall := sc == nil || sc.Calls == 0 && sc.Quotes == 0; hasNoCall && c.Says != call.Danger && original == 0 {
		s.park(producer, c)
	}
	if adds && !plain && sc != nil && c.Text != "" {
		s.unmark(c, sc.number)
	}
	switch {
	case sc == nil && (c.Says == call.AllClear || c.Says == call.TakenBack):
		return // its sender has no call to mark
	case sc == nil:
		s.unmark(c, 0)
		sc, plain = s.found(producer, c), true
	case s.carriedFromBefore(producer, c):
		s.change(sc, func() { s.noteCall(sc, producer, c); s.name(c.Key, sc) })
		return
	case s.decidedSince(sc, c):
		s.change(sc, func() {
			if s.file(sc, producer, c); adds { // the decision stands, but no earlier all-clear does
				s.hearSenders(sc, c, false)
			}
		})
		return
	case c.Says == call.AllClear && (!plain || judgedInPart(sc, producer, c)):
		c, plain = new(*c), false
		c.Says = call.FollowUp
	}
	if corrected != nil && corrected.Says != call.Danger && original == 0 {
		s.showReplacement(corrected, sc, producer, c)
	}
	if corrected != nil && corrected.scene.number != sc.number {
		corrected = nil
	}
	s.change(sc, func() {
		n, fresh := s.fileTwin(sc, producer, c, original)
		sc.Roamed = sc.Roamed || producer != sc.Producer && !sc.shared() && !c.Crowd && senderOf(c) == sc.Sender
		surelyItsOwn := c.Says == call.Danger || plain && c.Says != call.TakenBack
		sc.Passed = !surelyItsOwn && (sc.Passed || !plain && s.household(sc).mayBeginAnother(c))
		if plain && !sc.shared() && !c.Crowd && n > 1 {
			s.amend(sc, n, producer, c, corrected)
		}
		over := plain && s.saysOver(sc, c, corrected)
		if over && c.Seq == 0 {
			s.name(overName(sc, c), sc)
		}
		s.hearSenders(sc, c, over)
		if c.Says == call.Danger {
			s.addCall(sc, n, producer, c, corrected)
		}
		if carries := replacesCall && corrected != nil && adds && !over; carries {
			s.carry(sc, c)
		}
		if fresh && s.isNews(sc, c) {
			s.alarm(sc)
		}
	})
	if !adds || original != 0 {
		return
	}
	s.showInDoubt(sc, producer, c)
	if plain && !sc.shared() {
		s.name(c.Key, sc) // its correction belongs with the call, and not with a row that quotes it
	}
}

// judgedInPart reports whether the cloudlet that took a message for an all-clear lacks some of what its device has said at a scene.
func judgedInPart(sc *scene, producer string, c *call.Call) bool {
	return c.Corrects == 0 && !sc.shared() && (sc.Roamed || producer != sc.Producer)
}

// saysOver reports whether a message that is plainly about a scene says that its sender's danger there is over.
func (x index) saysOver(sc *scene, c *call.Call, corrected *filed) bool {
	ofACall := corrected != nil && (x.isVersionOfCall(corrected) || sc.Calls == 0)
	if !ofACall {
		return c.Says == call.AllClear
	}
	if sc.Calls == 0 && sc.Restated {
		return false
	}
	return c.Says != call.Danger && c.Says != call.FollowUp && (sc.shared() || sc.Standing == 0)
}

// isNews is false only for one more of a crowd who says what another has said, at a scene that is not closed.
func (s sorter) isNews(sc *scene, c *call.Call) bool {
	if !c.Crowd {
		return true
	}
	words := hashOf("said", fmt.Sprint(sc.number), c.Text)
	said := s.named(words) != nil
	s.name(words, sc)
	return !said || sc.State == call.Closed || c.Corrects != 0
}

// found makes a scene. Its ID is its first call's receipt, so it comes back the same after a restore.
func (s sorter) found(producer string, c *call.Call) *scene {
	s.head.Scenes++
	sc := &scene{
		ID: fmt.Sprintf("C-%s-%d", producer, c.Seq), First: 1, Placed: 1, Named: 1, Shown: c.At, Unplaced: c.PrecisionM == 0, Listed: c.Listed,
		Sender: senderOf(c), Producer: producer, Flood: c.Flood, number: s.head.Scenes,
	}
	if c.Contact != "" {
		sc.Contact = 1
	}
	if c.Seq == 0 || s.named(idName(sc.ID)) != nil { // it is held for a mirror, or another log had this seq
		sc.ID += fmt.Sprintf("x%04x", uint16(c.Key))
	}
	for s.named(idName(sc.ID)) != nil {
		sc.ID += "x"
	}
	s.name(idName(sc.ID), sc)
	return sc
}

// file adds a message to a scene's history.
func (s sorter) file(sc *scene, producer string, c *call.Call) {
	s.noteCall(sc, producer, c)
	s.name(c.Key, sc)
	if c.Origin != 0 {
		s.name(originName(c), sc)
	}
	sc.Last = max(sc.Last, uint64(max(c.Received.Unix(), 0)))
	s.noteNewest(sc, sc.History, c)
}

func (s sorter) countCall(sc *scene, c *call.Call) {
	sc.Calls += 1 + c.More
	s.head.Counts.Calls += 1 + c.More
	sc.Standing++
}

func (s sorter) addCall(sc *scene, n int, producer string, c *call.Call, corrected *filed) {
	s.countCall(sc, c)
	if corrected != nil && corrected.n == sc.First || sc.Standing == 1 && !sc.shared() {
		sc.First = n
	}
	if c.Crowd {
		sc.Crowd, sc.Event = true, c.Event
		s.name(eventName(c.Event), sc)
	} else if !sc.Crowd {
		sc.Event = cmp.Or(c.Event, sc.Event)
	}
	if echo := echoName(c); echo != 0 {
		s.name(echo, sc)
	}
	sc.Flood = sc.Flood && c.Flood
	s.noteCaller(sc, producer, c)
}

// hearSenders notes the last word of a message's sender, and of those whose repeats it stands for.
func (s sorter) hearSenders(sc *scene, c *call.Call, over bool) {
	senders := append([]uint64{senderOf(c)}, c.Senders...)
	mayBeStranger := c.Says == call.Danger && (c.Corrects == 0 || c.Sender() != "")
	if !mayBeStranger {
		senders[0] = sc.voiceOf(c)
	}
	if c.Says == call.FollowUp && c.Text == "" && sc.Reporters > 0 {
		return // a position alone takes no all-clear back
	}
	for _, sender := range senders {
		if s.hear(sc, sender, c, over) {
			sc.Reporters++
		}
	}
	sc.Reporters += max(c.Others-len(c.Senders), 0)
}

// hear notes a sender's word at a scene, unless they have said a later one, and reports whether it is their first.
func (s sorter) hear(sc *scene, sender uint64, c *call.Call, over bool) (first bool) {
	k, now := key(voicesTable, sender, sc.number), voice{moment: momentOf(c), clear: over}
	if c.Seq == 0 {
		now.held = c.Key
	}
	last, heard := s.voice(k)
	// Two cloudlets' times may not tell which of two words is the later, nor does a held word's arrival. Then the danger stands.
	switch older := heard && now.before(last.moment); {
	case last.held != 0 && last.held == c.Key: // it has got its own time
	case last.held != 0 && s.namesHeld(c, last.held): // so it is the later
	case last.held != 0 && c.Seq != 0:
		if over || older && !last.clear {
			return false
		}
	case older && (over || !sc.Roamed || sc.Standing == 0), over && c.MayBeStale && sc.Roamed:
		return false
	case older, heard && over && c.MayBeStale: // their last word is no older than it was, and not surely any newer
		now.moment = last.moment
	}
	if last.clear {
		sc.Cleared--
	}
	if now.clear {
		sc.Cleared++
	}
	s.setVoice(k, now)
	return !heard
}

func (x index) namesHeld(c *call.Call, held uint64) bool {
	corrected := x.correctedBy(c)
	return corrected != nil && corrected.Key == held
}

// alarm opens a scene for its newest message. One that was not closed keeps its place in the wait.
func (s sorter) alarm(sc *scene) {
	if sc.State == "" || sc.State == call.Closed {
		s.head.Turns++
		sc.Turn = s.head.Turns
	}
	sc.State, sc.Alarmed, sc.Raised = call.Open, sc.History, s.head.Counts.Version
	if sc.History > 1 && !s.head.Restored.IsZero() && s.message(sc, 1).Received.Before(s.head.Restored) {
		sc.Retold = uint64(s.head.Restored.UnixMilli())
	}
}

// change saves what do does to a scene, and keeps its line and the counts right.
func (s sorter) change(sc *scene, do func()) {
	var was []byte
	if sc.State != "" {
		was = sc.lineKey()
		s.put(was, nil)
		s.count(sc, -1)
	}
	s.head.Counts.Version++
	do()
	s.save(sc)
	s.put(sc.lineKey(), sc.listing())
	s.count(sc, 1)
	if was != nil && string(was) != string(sc.lineKey()) {
		s.noteMove(was, sc)
	}
}

func (s sorter) count(sc *scene, by int) {
	counts := &s.head.Counts
	*[]*int{&counts.Open, &counts.Acknowledged, &counts.Open, &counts.Closed}[sc.line()] += by
	if sc.line() == floodLine {
		counts.Flood += by
	}
}
