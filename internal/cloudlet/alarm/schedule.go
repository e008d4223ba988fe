package alarm

import (
	"time"

	"crest/internal/model/call"
	"crest/internal/model/plight"
)

// A packet and its acknowledgement cost more than two calls do. So a busy link sends when a
// message needs that, and takes along all others that wait. journal/calls-in-few-bytes.md has the figures.

// haste is how soon a message needs a packet.
type haste int

const (
	// withinLinger is for a call about other people, and for a word that helps to find nobody.
	withinLinger haste = iota
	// nextSlot is for what may be its sender's own plea.
	nextSlot
	// atOnce is for a tick, for someone who may be dying, and for anything on a calm link.
	atOnce
)

const longestLinger = 20 * time.Second

func lingerIn(epoch time.Duration) time.Duration { return min(longestLinger, epoch/15) }

func (r reader) hasteOf(got *reading, c *call.Call) haste {
	switch {
	case c.Ticked, c.Plight.Signs&plight.Dying != 0:
		return atOnce
	case c.Corrects != 0, c.CorrectsID != 0, c.Contact != "":
		return nextSlot
	case c.Says == call.Danger && (got.People.MayBeSender() || mayBeOfSender(got) || c.House != ""):
		return nextSlot
	case c.Says != call.Danger && !r.isOffSubject(got, c):
		return nextSlot
	}
	return withinLinger
}

// schedule decides when a link sends a batch.
type schedule struct {
	// haste is the most that a waiting message has.
	haste haste
	// due means that a batch goes as soon as the link has room. It has been so since dueAt.
	due   bool
	dueAt time.Time
	// A link is calm until its messages make a usualRun.
	messages run
	// restUntil is the end of the slot in which the last batch went.
	slotEnd, restUntil time.Time
}

func (s *schedule) expect(h haste, now time.Time) {
	if calm := s.messages.add(now, runDrain) < usualRun; calm {
		h = atOnce
	}
	s.haste = max(s.haste, h)
}

// tick sets due, and reports whether a slot has begun since the last tick. lingered means that a message has waited as long as any may.
func (s *schedule) tick(now time.Time, slotLeft time.Duration, lingered bool) (slotBegins bool) {
	if !s.due {
		s.dueAt = now
	}
	if slotBegins = !now.Before(s.slotEnd); slotBegins {
		s.slotEnd = now.Add(slotLeft)
		s.due = s.due || lingered || s.haste >= nextSlot
	}
	s.due = s.due || s.haste == atOnce && !now.Before(s.restUntil)
	return slotBegins
}

// rest follows a batch that has left nothing waiting but long runs, or the finding that there is none.
func (s *schedule) rest(sent bool) {
	if s.due, s.haste = false, withinLinger; sent {
		s.restUntil = s.slotEnd
	}
}
