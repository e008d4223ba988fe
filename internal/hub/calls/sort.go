package calls

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"crest/internal/hub/access"
	"crest/internal/model/call"
	"crest/internal/step/feature"
)

const (
	// One sender's calls are of one scene up to movedM apart, and those that give one address up to houseM.
	movedM = 150
	houseM = 1000
	// A scene that severalSenders have called about is no single household's.
	severalSenders = 3
)

// sorter takes an entry into the index. What it does depends on nothing but the journal.
type sorter struct {
	index
	head *head
}

// take takes in the entry after the head's last.
func (s sorter) take(e *call.Entry) {
	s.head.Entries, s.head.Digest = s.head.Entries+1, digestOf(e)
	if d := e.Decision; d != nil {
		s.decide(d, e.At)
	}
	for producer, cut := range e.Old {
		if s.head.Entries == 1 {
			s.put(cursorKey(producer), (&call.Cursor{OldThrough: cut, OldBefore: e.OldBefore}).Encode())
		}
	}
	for i := range e.Deliveries {
		d := &e.Deliveries[i]
		for j := range d.Calls {
			s.takeCall(d.Producer, &d.Calls[j])
		}
		cursor := s.cursor(d.Producer)
		cursor.Advance(&d.Batch)
		s.put(cursorKey(d.Producer), cursor.Encode())
	}
	for producer, n := range e.Waiting {
		if s.head.Waiting[producer] = n; n == 0 {
			delete(s.head.Waiting, producer)
		}
	}
	at, err := json.Marshal(s.head)
	must(err)
	s.put(key(headTable), at)
}

func (s sorter) takeCall(producer string, c *call.Call) {
	if s.named(c.Key) != nil {
		return // sent again
	}
	sender := senderOf(producer, c)
	sc := s.sceneOf(producer, sender, c)
	switch {
	case sc != nil:
		s.unlist(sc)
	case c.Says == call.Danger:
		sc = s.found(producer, sender, c)
	default:
		return
	}
	s.name(c.Key, sc)
	s.noteCall(sc, producer, c)
	if sc.Last = max(sc.Last, uint64(max(c.Received.Unix(), 0))); c.Contact != "" {
		sc.Contact = sc.History
	}
	switch c.Says {
	case call.Danger:
		s.addDanger(sc, c, s.hear(sc, sender, c))
		s.name(sender, sc)
	case call.FollowUp:
		s.addFollowUp(sc, c)
	default:
		s.hear(sc, sender, c)
	}
	s.list(sc)
}

// apart reports whether a call has another address than a scene, or a pin further from it than so many metres.
func (sc *scene) apart(c *call.Call, metres int64) bool {
	other := sc.House != "" && c.House != "" && (&feature.Phrase{Names: []string{sc.House}}).OtherHouse(c.House)
	return other || c.Exact() && sc.Spot.Pins > 0 && sc.Spot.at().Distance(c.At) > metres
}

// sceneOf returns the scene that a call belongs to, or nil.
func (s sorter) sceneOf(producer string, sender uint64, c *call.Call) *scene {
	if sc := s.named(c.Corrects); sc != nil && (c.Says != call.Danger || sc.Reporters == 1 || !sc.apart(c, movedM)) {
		return sc
	}
	if c.Says != call.Danger {
		return s.named(sender)
	}
	if c.Crowd {
		if sc := s.named(eventName(c.Event)); sc != nil {
			return sc
		}
	} else if sc := s.named(sender); sc != nil && !sc.Crowd && !sc.apart(c, movedM) {
		return sc // but one who has told of a crowd's scene may call next for their own household
	}
	if c.House != "" {
		if sc := s.named(houseName(c.House)); sc != nil && sc.State != call.Closed && !sc.apart(c, houseM) &&
			(c.Exact() && sc.Spot.Pins > 0 || sc.Producer == producer) {
			return sc
		}
	}
	switch {
	case c.Name != "" && c.Within(namedM):
		return s.nearest(c, namedM)
	case c.Sharp():
		return s.nearest(c, call.SceneM)
	}
	return nil
}

// holds reports whether a stranger's call is about a scene nearby. In doubt it is not: a row
// too many costs a commander a moment, and a household in another's row is closed with it.
func (x index) holds(sc *scene, c *call.Call) bool {
	sameName := nameOf(c) == sc.Spot.Name
	switch {
	// No household is put with a crowd, or with a flood, where nobody would look for it.
	case sc.Flood && !c.Flood, sc.Crowd && !c.Crowd && (c.House != "" || c.Event != 0 || !sameName):
		return false
	case sameName && c.Name != "" && c.Sharp() && sc.Spot.Sharp:
		return !sc.apart(c, call.SceneM)
	case sameName && c.Name != "":
		return !sc.apart(c, namedM)
	case !c.Sharp() || !sc.Spot.Sharp:
		return false
	case sc.Reporters >= severalSenders:
		return !sc.apart(c, min(call.SpotM+int64(c.PrecisionM), call.SceneM))
	}
	return !sc.apart(c, call.SpotM) && (c.Contact == "" || sc.Contact == 0 || x.past(sc, sc.Contact).Contact == c.Contact)
}

// found makes a scene. Its ID is its first call's receipt, so it comes back the same after a restore.
func (s sorter) found(producer string, sender uint64, c *call.Call) *scene {
	s.head.Scenes++
	sc := &scene{ID: fmt.Sprintf("C-%s-%d", producer, c.Seq), First: 1, Placed: 1, Named: 1, FirstKey: c.Key,
		Sender: sender, Producer: producer, Flood: c.Flood, number: s.head.Scenes}
	if s.named(idName(sc.ID)) != nil { // another log had this seq
		sc.ID += fmt.Sprintf("x%04x", uint16(c.Key))
	}
	s.name(idName(sc.ID), sc)
	return sc
}

// hear notes a sender's word at a scene, and reports whether it is their first.
func (s sorter) hear(sc *scene, sender uint64, c *call.Call) (first bool) {
	var last voice
	k, now, heard := key(voicesTable, sender, sc.number), voice{uint64(max(c.Received.UnixMilli(), 0)), c.Seq, c.Says != call.Danger}, false
	if sc.Reporters > 0 {
		last, heard = s.voice(k)
	}
	if !heard {
		sc.Reporters++
	} else if cmp.Or(cmp.Compare(last.milli, now.milli), cmp.Compare(last.seq, now.seq)) >= 0 {
		return false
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

func (s sorter) addDanger(sc *scene, c *call.Call, newcomer bool) {
	sc.Calls, sc.Reporters, s.head.Counts.Calls = sc.Calls+1+c.More, sc.Reporters+c.Others, s.head.Counts.Calls+1+c.More
	if c.Corrects == sc.FirstKey {
		sc.First, sc.FirstKey = sc.History, c.Key
	}
	moved, was := c.Corrects != 0 && sc.Reporters == 1 && (c.PrecisionM > 0 || c.House != ""), sc.Spot.at()
	if moved || c.Crowd && !sc.Crowd && c.Exact() {
		sc.Spot, sc.House, sc.Placed, sc.Named = spot{}, "", sc.History, sc.History
	}
	found := s.locate(sc, c)
	if c.Crowd {
		sc.Crowd, sc.Event = true, c.Event
		s.name(eventName(c.Event), sc)
	} else if !sc.Crowd {
		sc.Event = cmp.Or(c.Event, sc.Event)
	}
	sc.Flood = sc.Flood && c.Flood
	// An acknowledged scene opens again for someone new, but not for one more of a crowd.
	alarming := newcomer && !c.Flood && (!c.Crowd || c.Ticked || c.Contact != "") ||
		moved && c.Exact() && was.Distance(c.At) > movedM || found && !moved && !sc.Crowd
	if sc.State == "" || sc.State == call.Closed || alarming {
		s.alarm(sc)
	}
}

// addFollowUp opens a scene again for a message that helps to find it.
func (s sorter) addFollowUp(sc *scene, c *call.Call) {
	if found := !sc.Crowd && !sc.apart(c, movedM) && s.locate(sc, c); !c.Flood && (found || c.Contact != "" || c.House != "" && c.House != sc.House) {
		s.alarm(sc)
	}
}

// locate takes what the newest message says of a scene's place, and reports whether that is its first address or good pin.
func (s sorter) locate(sc *scene, c *call.Call) (found bool) {
	if sc.Spot.Pins == 0 && c.PrecisionM > 0 && (c.Within(namedM) || s.past(sc, sc.Placed).Location == nil) {
		sc.Placed, found = sc.History, c.Exact()
	}
	if sc.House == "" && c.Place != "" && (c.House != "" || s.past(sc, sc.Named).Name == "") {
		sc.Named, found = sc.History, found || c.House != ""
	}
	if sc.Placed == sc.History {
		sc.Shown, sc.Unplaced = c.At, c.PrecisionM == 0
	}
	sc.Spot.add(c)
	if sc.House = cmp.Or(sc.House, c.House); c.House != "" {
		s.name(houseName(c.House), sc)
	}
	return found
}

// alarm opens a scene, at the top of the board.
func (s sorter) alarm(sc *scene) {
	s.head.Turns++
	sc.State, sc.Turn, sc.Alarmed = call.Open, s.head.Turns, sc.History
}

func (s sorter) decide(d *call.Decision, at time.Time) {
	sc := s.named(idName(d.ID))
	if sc == nil || d.Seen != 0 && d.Seen < sc.Alarmed {
		return
	}
	made := &Decision{d.State, access.Act{By: d.By, Note: d.Note, At: at}}
	s.set(sc, made)
	if !d.Sender || sc.Reporters != 1 {
		return
	}
	for voices := range s.scan(key(voicesTable, sc.Sender), nil, false) {
		if other := s.scene(lastNumber(voices.Key())); other.Reporters == 1 {
			s.set(other, made)
		}
	}
}

func (s sorter) set(sc *scene, d *Decision) {
	if sc.State == d.State {
		return
	}
	s.unlist(sc)
	s.noteDecision(sc, d)
	s.head.Turns++
	sc.State, sc.Turn, sc.Decision = d.State, s.head.Turns, sc.History
	s.list(sc)
}

// unlist comes before each change of a scene, and list after it.
func (s sorter) unlist(sc *scene) {
	if s.put(sc.lineKey(), nil); sc.findable() {
		s.mark(sc, false)
	}
	s.count(sc, -1)
}

func (s sorter) list(sc *scene) {
	s.save(sc)
	if s.put(sc.lineKey(), sc.listing()); sc.findable() {
		s.mark(sc, true)
	}
	s.count(sc, 1)
	s.head.Counts.Version++
}

func (s sorter) count(sc *scene, by int) {
	counts := &s.head.Counts
	*[]*int{&counts.Open, &counts.Acknowledged, &counts.Open, &counts.Closed}[sc.line()] += by
	if sc.line() == floodLine {
		counts.Flood += by
	}
}
