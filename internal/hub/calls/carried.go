package calls

import (
	"encoding/binary"
	"fmt"

	"crest/internal/model/call"
)

// An export that is imported at another cloudlet brings its messages again, in their order, but all with the time of the import.

func originName(c *call.Call) uint64 { return hashOf("origin", fmt.Sprint(c.Origin)) }

// movedFrom returns the same message from another cloudlet, as after an export and an import, or nil. Either may come first.
func (x index) movedFrom(c *call.Call) *filed {
	if c.Origin == 0 {
		return nil
	}
	first := x.find(originName(c))
	if first == nil || !c.Relayed && !first.Relayed || positioned(c) && (first.PrecisionM == 0 || first.At.Distance(c.At) > samePinM) {
		return nil
	}
	return first
}

// takeCopy takes a message that the hubs have from another cloudlet.
func (s sorter) takeCopy(first *filed, producer string, c *call.Call) {
	s.nameAt(c.Key, first.scene, first.n) // so that a correction at its new cloudlet finds it
	if !c.Relayed || c.Seq == 0 {
		return
	}
	// One that came while it was held may never get a seq. What follows its copy is later all the same.
	k := key(voicesTable, first.scene.voiceOf(c), first.scene.number)
	if last, _ := s.voice(k); last.held == first.Key {
		last.held = 0
		s.setVoice(k, last)
	}
	isFirstCall := c.Says == call.Danger && c.Sender() != "" && first.Received.Unix() <= s.sender(senderOf(c)).first
	if k := carriedKey(producer, c); isFirstCall && s.get(k) == nil {
		s.put(k, binary.AppendUvarint(nil, c.Seq))
	}
}

func carriedKey(producer string, c *call.Call) []byte {
	return key(carriedTable, hashOf(producer, c.Reporter))
}

// carriedFromBefore reports whether a word was imported ahead of the copy of its sender's first call. Then it is no news.
func (x index) carriedFromBefore(producer string, c *call.Call) bool {
	if !c.Relayed || !c.MayBeStale || c.Says == call.Danger || c.Seq == 0 {
		return false
	}
	firstCall, _ := binary.Uvarint(x.get(carriedKey(producer, c)))
	return c.Seq < firstCall
}
