package calls

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"crest/internal/model/call"
)

// mostLookedBack bounds the search of a history, which a crowd's or a flood's makes long.
const mostLookedBack = 500

// moment orders one sender's messages. Those of one commit, or of an earlier boot, share their time.
type moment struct{ milli, seq uint64 }

func momentOf(c *call.Call) moment { return moment{uint64(max(c.Received.UnixMilli(), 0)), c.Seq} }

func (m moment) before(other moment) bool {
	return cmp.Or(cmp.Compare(m.milli, other.milli), cmp.Compare(m.seq, other.seq)) < 0
}

// noteNewest makes the nth message of a scene its newest words, unless it has later ones.
func (x index) noteNewest(sc *scene, n int, c *call.Call) {
	if hasWords := c.Text != "" || c.Says == call.TakenBack && c.Corrects != 0; !hasWords {
		return
	}
	newer, staleNews := !momentOf(c).before(sc.LatestAt), c.MayBeStale && c.Says != call.Danger
	// No time tells whether such good news came before or after the words at another cloudlet, which then stand.
	if imported := c.Relayed && c.Aside; staleNews && imported {
		newer = sc.Latest == 0
	} else if staleNews {
		newer = newer && !x.hasWordsFromElsewhere(sc, x.producerOf(sc, n))
	} else if sc.LatestMayBeStale && sc.Latest != 0 {
		newer = newer || x.producerOf(sc, n) != x.producerOf(sc, sc.Latest)
	}
	if newer {
		sc.Latest, sc.LatestAt, sc.LatestMayBeStale = n, momentOf(c), staleNews
	}
}

// hasWordsFromElsewhere reports whether a scene has standing words from any other cloudlet.
func (x index) hasWordsFromElsewhere(sc *scene, producer string) bool {
	for n, c := range x.messagesBack(sc) {
		if c.Text != "" && x.producerOf(sc, n) != producer && x.stands(c) {
			return true
		}
	}
	return false
}

// beganAfter reports whether a scene's first call was made after a word in the same log, and so has overtaken it.
func (x index) beganAfter(sc *scene, producer string, word *call.Call) bool {
	if sc.Producer != producer || sc.shared() || word.Seq == 0 {
		return false
	}
	first := x.message(sc, 1)
	return word.Seq < first.Seq && !first.Received.Before(word.Received)
}

// overName stands for a message that came while it was held, and said that the danger is over.
func overName(sc *scene, c *call.Call) uint64 { return hashOf("over", fmt.Sprint(sc.number, c.Key)) }

// number gives a message that came while it was held for a mirror the seq that it has got since.
// It was ordered by its arrival, and now takes its place among the words that come only from the log.
func (s sorter) number(f *filed, producer string, logged *call.Call) {
	if f.Seq != 0 || logged.Seq == 0 {
		return
	}
	for _, number := range f.scene.holders() {
		sc := s.scene(number)
		n := s.placeOf(sc, f.Key)
		if n == 0 {
			continue
		}
		c := new(s.message(sc, n))
		c.Seq, c.Received, c.MayBeStale = logged.Seq, logged.Received, logged.MayBeStale
		s.change(sc, func() {
			s.putCall(sc, n, producer, c)
			if sc.Latest == n {
				s.findNewest(sc, momentOf(c))
			} else if s.named(replacedName(c)) == nil {
				s.noteNewest(sc, n, c)
			}
			s.hearSenders(sc, &call.Call{Seq: c.Seq, Key: c.Key, Received: c.Received, Says: c.Says, Corrects: c.Corrects, Reporter: c.Reporter, Text: c.Text},
				s.named(overName(sc, c)) != nil)
		})
		if c.Says == call.Danger { // other cloudlets send what its sender has written since the call's own time
			s.noteCallTimes(producer, c)
		}
	}
}

// findNewest gives a scene's newest words another moment, and then takes any that are newer.
func (s sorter) findNewest(sc *scene, latestAt moment) {
	sc.LatestAt = latestAt
	for n, c := range s.messagesBack(sc) {
		if (sc.Latest == 0 || sc.LatestAt.before(momentOf(c))) && s.stands(c) {
			s.noteNewest(sc, n, c)
		}
	}
}

func (x index) stands(c *call.Call) bool {
	return c.Says != call.TakenBack && x.named(replacedName(c)) == nil
}

func replacedName(c *call.Call) uint64 { return hashOf("replaced", fmt.Sprint(c.Key)) }

// carrierName is that of a later word which has replaced a call without ending it, and so stands for that call.
func carrierName(c *call.Call) uint64 { return hashOf("carrier", fmt.Sprint(c.Key)) }

// carry has a later word stand for the call that it has replaced.
func (s sorter) carry(sc *scene, c *call.Call) {
	sc.Standing++
	s.name(carrierName(c), sc)
}

func (x index) standsForCall(f *filed) bool {
	if f.Says == call.Danger {
		return true
	}
	carried := x.named(carrierName(&f.Call))
	return carried != nil && carried.number == f.scene.number
}

// replace notes that a message no longer stands, however often it is corrected. It reports whether that stood for a call.
func (s sorter) replace(f *filed) (wasCall bool) {
	if s.named(replacedName(&f.Call)) != nil {
		return false
	}
	s.name(replacedName(&f.Call), f.scene)
	if wasCall = s.standsForCall(f); wasCall {
		f.scene.Standing--
		s.save(f.scene)
	}
	return wasCall
}

// successorKey leads from a message's key to that of the last which has replaced it.
func successorKey(callKey uint64) []byte { return key(successorsTable, callKey) }

// correctedBy returns the version that a correction names, or nil.
func (x index) correctedBy(c *call.Call) *filed {
	return cmp.Or(x.find(c.Corrects), x.find(c.Formerly))
}

// newestVersion returns what a correction replaces, which may have replaced the message that it names, or nil.
func (x index) newestVersion(named *filed) *filed {
	const mostSteps = 64
	for step := 0; named != nil && step < mostSteps; step++ {
		next := x.get(successorKey(named.Key))
		if next == nil {
			break
		}
		named = cmp.Or(x.find(binary.BigEndian.Uint64(next)), named)
	}
	return named
}

// supersede follows the filing of a correction, which has replaced one message and may name an earlier version.
func (s sorter) supersede(named, replaced *filed, by uint64) {
	s.noteSuccessor(named, replaced, by)
	for _, number := range replaced.scene.holders() {
		s.showStanding(s.scene(number))
	}
}

func (s sorter) noteSuccessor(named, replaced *filed, by uint64) {
	for _, f := range []*filed{named, replaced} {
		s.put(successorKey(f.Key), binary.BigEndian.AppendUint64(nil, by))
	}
	if s.isVersionOfCall(replaced) {
		s.name(versionName(by), replaced.scene)
	}
}

func versionName(callKey uint64) uint64 { return hashOf("version", fmt.Sprint(callKey)) }

// isVersionOfCall reports whether a message is a call, or has replaced one in any number of steps.
func (x index) isVersionOfCall(f *filed) bool {
	return f.Says == call.Danger || x.named(versionName(f.Key)) != nil
}

// unmark takes the all-clear off each row that a message may be about, beside the one that it is filed in.
func (s sorter) unmark(c *call.Call, filedIn uint64) {
	for _, h := range s.households(c) {
		if sc := h.scene; sc.number != filedIn && sc.Cleared > 0 && sc.Standing > 0 && !sc.shared() && !h.differs(c) {
			s.change(sc, func() { s.hear(sc, sc.Sender, c, false) })
		}
	}
}

// showStanding heads a scene with its oldest call that still stands, if any does, and gives it its newest words that do.
func (s sorter) showStanding(sc *scene) {
	if sc.Standing == 0 {
		return
	}
	newFirst, newLatest := !s.stands(new(s.message(sc, sc.First))), sc.Latest != 0 && !s.stands(new(s.message(sc, sc.Latest)))
	if !newFirst && !newLatest {
		return
	}
	s.change(sc, func() {
		if newLatest {
			sc.Latest = 0
			s.findNewest(sc, moment{})
		}
		for n, c := range s.messagesBack(sc) {
			if newFirst && c.Says == call.Danger && s.stands(c) {
				sc.First = n
			}
		}
	})
}
