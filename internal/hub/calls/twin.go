package calls

import (
	"encoding/binary"

	"crest/internal/base/wire"
	"crest/internal/model/call"
)

// A message can come before what it is about: a later word before its call, or a held correction before its cloudlet
// knows what it corrects. It is shown at once, and no row is ever taken away. Once the rest has come, it is sorted
// again under another key, as its twin. Whatever corrects it from then on corrects its twin too, so both rows stay right.

func twinKey(callKey uint64) uint64 {
	return hashOf("twin", string(binary.AppendUvarint(nil, callKey)))
}

// twinOf returns nil unless a message has been sorted again.
func (x index) twinOf(callKey uint64) *filed {
	if callKey == 0 {
		return nil
	}
	return x.find(twinKey(callKey))
}

// sortAgain files a message's twin. One that is in no row gets none.
func (s sorter) sortAgain(producer string, c *call.Call) {
	original := s.find(c.Key)
	if original == nil {
		return
	}
	twin := *c
	twin.Key, twin.Origin = twinKey(c.Key), 0
	if corrected := s.twinOf(c.Corrects); corrected != nil {
		twin.Corrects = corrected.Key
	}
	if same := s.find(twin.Key); same != nil {
		s.number(same, producer, &twin)
		return
	}
	// The twins take over from their originals in the row that they correct, and the last of those may be yet to come again.
	if last, corrected := s.newestVersion(original), s.correctedBy(&twin); corrected != nil && last.scene.number == corrected.scene.number {
		s.replace(last)
	}
	s.sortMessage(producer, &twin, c.Key)
}

// takeLogged takes a message that came while it was held, as the log has it.
func (s sorter) takeLogged(held *filed, producer string, logged *call.Call) {
	if held.Seq != 0 || logged.Seq == 0 {
		return
	}
	s.number(held, producer, logged)
	foundItsTarget := held.Corrects != logged.Corrects && s.correctedBy(logged) != nil
	if foundItsTarget || s.twinOf(logged.Corrects) != nil {
		s.sortAgain(producer, logged)
	}
}

// correctTwin passes a correction that has just been filed on to the twin of what it corrects, if that is in another row.
func (s sorter) correctTwin(producer string, c *call.Call) {
	if twin := s.twinOf(c.Corrects); twin != nil && s.find(c.Corrects).Key != twin.Key {
		s.sortAgain(producer, c)
	}
}

// fileTwin is file, but a twin takes the place of its original where a scene has that. It returns the message's place, and whether its words are new there.
func (s sorter) fileTwin(sc *scene, producer string, c *call.Call, original uint64) (n int, fresh bool) {
	if original != 0 {
		n = s.placeOf(sc, original)
	}
	if n == 0 {
		s.file(sc, producer, c)
		return sc.History, true
	}
	if home := s.find(original); home.scene.number == sc.number {
		home.scene = sc
		if s.replace(home); home.Says == call.Danger {
			sc.Calls -= 1 + home.More
			s.head.Counts.Calls -= 1 + home.More
		}
	}
	s.putCall(sc, n, producer, c)
	s.nameAt(c.Key, sc, n)
	s.noteNewest(sc, n, c)
	return n, false
}

// park keeps a later word whose sender has no call yet.
func (s sorter) park(producer string, c *call.Call) {
	sender := call.SenderKey(c.Reporter)
	if sender == 0 {
		return
	}
	var w wire.Writer
	w.Text(producer)
	c.Write(&w)
	parked, _ := binary.Uvarint(s.get(key(parkedTable, sender)))
	s.put(key(parkedTable, sender, parked), w)
	s.put(key(parkedTable, sender), binary.AppendUvarint(nil, parked+1))
}

// unpark sorts the words that have come before their sender's call.
func (s sorter) unpark(called *call.Call) {
	sender := call.SenderKey(called.Reporter)
	parked, _ := binary.Uvarint(s.get(key(parkedTable, sender)))
	if parked == 0 || len(s.households(called)) == 0 {
		return
	}
	s.put(key(parkedTable, sender), nil)
	for n := range parked {
		r := wire.NewReader(s.get(key(parkedTable, sender, n)))
		producer, word := r.Text(), call.Read(r)
		must(r.End())
		s.put(key(parkedTable, sender, n), nil)
		const reach = call.FollowFor + call.RetellAfter
		if after := word.Received.Sub(called.Received); after > reach {
			s.park(producer, &word) // its call is yet to come
		} else if after > -reach {
			word.Bare = word.Bare && after > -stampSlack // it goes on from no call that came after it
			s.tie(producer, &word)
		}
	}
}

// tie puts a parked word in its call's row, and has any row that it heads follow that.
func (s sorter) tie(producer string, word *call.Call) {
	shown := s.find(word.Key)
	if shown == nil {
		s.takeCall(producer, word)
		return
	}
	if shown.scene.Calls > 0 {
		return
	}
	s.sortAgain(producer, word)
	own, twin := s.scene(shown.scene.number), s.twinOf(word.Key)
	if twin != nil && twin.scene.Calls > 0 && twin.scene.Quotes == 0 && own.Quotes == 0 {
		s.change(own, func() { s.follow(own, twin.scene.number) })
	}
}
