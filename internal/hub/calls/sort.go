package calls

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"crest/internal/model/call"
	"crest/internal/step/feature"
)

const (
	// One sender's calls are of one scene up to movedM apart, and those that give one address up to houseM.
	movedM = 150
	houseM = 1000
	// In a row of manyReporters, nobody would notice one more household.
	manyReporters = 10
)

// sorter takes entries into the index. What it does depends on nothing but the journal.
type sorter struct {
	index
	head *head
}

func newSorter(x index, at *head) sorter {
	if at.Waiting == nil {
		at.Waiting = map[string]int{}
	}
	// Their keys mostly come in order, so a page needs little room for later ones.
	x.Bucket(scenesBucket).FillPercent, x.Bucket(historyBucket).FillPercent = 0.9, 0.9
	return sorter{x, at}
}

// take takes in the head's last entry, and counts its calls.
func (s sorter) take(e *call.Entry) (calls int) {
	for producer, cut := range e.Old {
		if s.head.Entries == 1 {
			s.store(cursorsBucket, []byte(producer), call.Cursor{OldThrough: cut, OldBefore: e.OldBefore})
		}
	}
	for i := range e.Deliveries {
		d := &e.Deliveries[i]
		for j := range d.Calls {
			s.takeCall(d.Producer, &d.Calls[j], ref{s.head.Entries, uint64(i), uint64(j)})
		}
		var cursor call.Cursor
		s.load(cursorsBucket, []byte(d.Producer), &cursor)
		cursor.Advance(&d.Batch)
		s.store(cursorsBucket, []byte(d.Producer), cursor)
		calls += len(d.Calls)
	}
	for producer, n := range e.Waiting {
		if s.head.Waiting[producer] = n; n == 0 {
			delete(s.head.Waiting, producer)
		}
	}
	if e.Decision != nil {
		s.decide(e.Decision)
	}
	return calls
}

func (s sorter) takeCall(producer string, c *call.Call, at ref) {
	if s.named(c.Key) != nil {
		return // sent again
	}
	sender := senderOf(producer, c)
	sc := s.sceneOf(producer, sender, c)
	if sc == nil && c.Says != call.Danger {
		return
	}
	if sc == nil {
		sc = s.found(producer, c, at)
	} else {
		s.unlist(sc)
	}
	s.name(c.Key, sc)
	s.note(sc, at)
	newcomer := s.hear(sc, sender, c)
	if sc.Spot.Last = max(sc.Spot.Last, c.Received.Unix()); c.Contact != "" {
		sc.Contact = at
	}
	if c.Says == call.Danger {
		s.addDanger(sc, c, at, newcomer)
		s.name(sender, sc)
	}
	s.list(sc)
}

// sceneOf returns the scene that a call belongs to, or nil.
func (s sorter) sceneOf(producer string, sender uint64, c *call.Call) *scene {
	apart := func(sc *scene, metres int64) bool {
		other := sc.House != "" && c.House != "" && (&feature.Phrase{Names: []string{sc.House}}).OtherHouse(c.House)
		return other || c.Exact() && sc.Spot.Pins > 0 && sc.Spot.at().Distance(c.At) > metres
	}
	if sc := s.named(c.Corrects); sc != nil && (c.Says != call.Danger || sc.Reporters == 1 || !apart(sc, movedM)) {
		return sc
	}
	if c.Says != call.Danger {
		return s.named(sender)
	}
	if sc := s.named(eventName(c.Event)); c.Crowd && sc != nil {
		return sc
	}
	// One who has told of a crowd's scene may call next for their own household.
	if sc := s.named(sender); sc != nil && !c.Crowd && !sc.Crowd && !apart(sc, movedM) {
		return sc
	}
	if sc := s.named(houseName(c.House)); c.House != "" && sc != nil && sc.State != call.Closed && !apart(sc, houseM) &&
		(c.Exact() && sc.Spot.Pins > 0 || sc.Producer == producer) {
		return sc
	}
	if !c.Within(namedM) {
		return nil
	}
	return s.nearest(c, func(sc *scene) bool {
		// A crowd that called before its event was known is marked as none, and would hide a neighbour all the same.
		beside := unrelated(c.Kind, sc.Kind) && apart(sc, quietM) || sc.Reporters >= manyReporters && apart(sc, quietM+int64(c.PrecisionM))
		if !c.Crowd && (c.Name == "" || nameOf(c) != sc.Spot.Name) && beside {
			return false
		}
		// No household is put with a crowd, or with a flood, where nobody would look for it.
		return !apart(sc, namedM) && (c.Flood || !sc.Flood) && (!sc.Crowd || c.Crowd || c.House == "" && c.Event == 0 && nameOf(c) == sc.Spot.Name)
	})
}

// unrelated reports whether two kinds are different hazards. People may be trapped, hurt or missing in any.
func unrelated(a, b string) bool {
	anywhere := []string{"", "rescue", "medical", "missing", "death"}
	return a != b && !slices.Contains(anywhere, a) && !slices.Contains(anywhere, b)
}

// found makes a scene. Its ID is its first call's receipt, so it comes back the same after a restore.
func (s sorter) found(producer string, c *call.Call, at ref) *scene {
	s.head.Scenes++
	sc := &scene{ID: fmt.Sprintf("C-%s-%d", producer, c.Seq), First: at, Placed: at, FirstKey: c.Key,
		Sender: senderOf(producer, c), Producer: producer, Kind: c.Kind, Flood: c.Flood, number: s.head.Scenes}
	if s.named(idName(sc.ID)) != nil { // another log had this seq
		sc.ID += fmt.Sprintf("x%04x", uint16(c.Key))
	}
	s.name(idName(sc.ID), sc)
	return sc
}

// hear notes a sender's word at a scene, and reports whether it is their first.
func (s sorter) hear(sc *scene, sender uint64, c *call.Call) (first bool) {
	var last voice
	k, now := key(sender, sc.number), voice{c.Received.UnixMilli(), c.Seq, c.Says != call.Danger}
	if first = !s.load(voicesBucket, k, &last); first {
		sc.Reporters++
	} else if !last.before(c.Received, c.Seq) {
		return false
	}
	if last.Clear {
		sc.Cleared--
	}
	if now.Clear {
		sc.Cleared++
	}
	s.store(voicesBucket, k, now)
	return first
}

func (s sorter) addDanger(sc *scene, c *call.Call, at ref, newcomer bool) {
	sc.Calls, sc.Reporters, s.head.Counts.Calls = sc.Calls+1+c.More, sc.Reporters+c.Others, s.head.Counts.Calls+1+c.More
	if c.Corrects == sc.FirstKey {
		sc.First, sc.FirstKey = at, c.Key
	}
	moved, was := c.Corrects != 0 && sc.Reporters == 1 && c.PrecisionM > 0, sc.Spot.at()
	if moved || c.Crowd && !sc.Crowd && c.Exact() {
		sc.Spot, sc.House = spot{Last: sc.Spot.Last}, ""
	}
	if sc.Spot.Pins == 0 && (c.Exact() || sc.House == "" && (c.House != "" || c.Within(namedM))) || moved {
		sc.Placed = at
	}
	sc.Spot.add(c)
	if sc.House = cmp.Or(sc.House, c.House); c.House != "" {
		s.name(houseName(c.House), sc)
	}
	if c.Crowd {
		sc.Crowd, sc.Event = true, c.Event
		s.name(eventName(c.Event), sc)
	} else if !sc.Crowd {
		sc.Event = cmp.Or(c.Event, sc.Event)
	}
	sc.Flood = sc.Flood && c.Flood
	// An acknowledged scene opens again for someone new, but not for one more of a crowd.
	alarming := newcomer && !c.Flood && (!c.Crowd || c.Ticked || c.Contact != "") || moved && c.Exact() && was.Distance(c.At) > movedM
	if sc.State == "" || sc.State == call.Closed || alarming {
		s.head.Turns++
		sc.State, sc.Turn, sc.Alarmed = call.Open, s.head.Turns, sc.History
	}
}

func (s sorter) decide(d *call.Decision) {
	sc := s.named(idName(d.ID))
	if sc == nil || d.Seen != 0 && d.Seen < sc.Alarmed {
		return
	}
	s.set(sc, d.State)
	if !d.Sender || sc.Reporters != 1 {
		return
	}
	var others []uint64
	voices, prefix := s.Bucket(voicesBucket).Cursor(), key(sc.Sender)
	for k, _ := voices.Seek(prefix); bytes.HasPrefix(k, prefix); k, _ = voices.Next() {
		others = append(others, binary.BigEndian.Uint64(k[len(prefix):]))
	}
	for _, number := range others {
		if other := s.scene(number); other.Reporters == 1 {
			s.set(other, d.State)
		}
	}
}

func (s sorter) set(sc *scene, state call.State) {
	if sc.State == state {
		return
	}
	s.unlist(sc)
	s.head.Turns++
	sc.State, sc.Turn, sc.Decision = state, s.head.Turns, s.head.Entries
	s.note(sc, ref{s.head.Entries})
	s.list(sc)
}

func (s sorter) note(sc *scene, at ref) {
	sc.History++
	s.store(historyBucket, key(sc.number, uint64(sc.History)), at)
}

// unlist comes before each change of a scene, and list after it.
func (s sorter) unlist(sc *scene) {
	must(s.Bucket(linesBucket).Delete(lineKey(sc.line(), sc.Turn)))
	must(s.Bucket(spotsBucket).Delete(sc.spotKey()))
	s.count(sc, -1)
}

func (s sorter) list(sc *scene) {
	s.store(scenesBucket, key(sc.number), sc)
	s.put(linesBucket, lineKey(sc.line(), sc.Turn), key(sc.number))
	if sc.findable() {
		s.put(spotsBucket, sc.spotKey(), sc.Spot.encode())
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
