package alarm

import (
	"math"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/plight"
)

// A packet and its acknowledgement cost more than two calls do. So a busy link sends when a
// message needs that, and takes along all others that wait. journal/calls-in-few-bytes.md has the figures.

// haste is how soon a message needs a packet.
type haste int

const (
	// nextSlot is for a possible plea, and for a caller's report that is plainly about something else.
	nextSlot haste = iota
	// nextBeat is for a call, and for any other word of its sender.
	nextBeat
	// atOnce is for a tick, for someone who may be dying, and for a call or a caller's word on a calm link.
	atOnce
)

const (
	// A slot is divided into beats of at most longestBeat. With one lost packet, a beat's calls still take under 5 s.
	longestBeat = 3 * time.Second
	// A fold gathers for longestLinger.
	longestLinger = 15 * time.Second
	// What goes at once waits until longestRest after the last packet, so that a run of ticks shares packets too.
	longestRest = 1500 * time.Millisecond
)

func (r reader) hasteOf(got *reading, c *call.Call) haste {
	switch {
	case c.Ticked || c.Plight.Signs&plight.Dying != 0:
		return atOnce
	case c.Says == call.Danger || c.HelpsToFind() || !r.isOffSubject(got, c), c.Plight.Signs&plight.Fire != 0 && !call.IsDoubt(c.Kind):
		return nextBeat
	}
	return nextSlot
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
	// slotEnd is zero while nothing waits.
	slotEnd, restUntil time.Time
	// beatEnd is zero unless a message waits for the next beat.
	beatEnd time.Time
}

func (s *schedule) expect(h haste, now time.Time) {
	if calm := s.messages.add(now, runDrain) < usualRun; calm {
		h = atOnce
	}
	s.haste = max(s.haste, h)
}

// tick sets due, and reports whether a slot has begun since the last tick. waits means that some message does.
func (s *schedule) tick(now time.Time, slotLeft time.Duration, waits bool) (slotBegins bool) {
	if !s.due {
		s.dueAt = now
	}
	if !now.Before(s.slotEnd) {
		slotBegins, s.slotEnd = !s.slotEnd.IsZero(), now.Add(slotLeft)
	}
	if s.haste == nextBeat && s.beatEnd.IsZero() {
		s.beatEnd = now.Add(slotLeft % longestBeat)
	}
	beatBegins := !s.beatEnd.IsZero() && !now.Before(s.beatEnd)
	s.due = s.due || slotBegins && waits || beatBegins || s.haste == atOnce && !now.Before(s.restUntil)
	return slotBegins
}

// sleep returns how long nothing will be due. Unless something awaits a slot, that is until a message comes.
func (s *schedule) sleep(now time.Time, awaitsSlot bool) time.Duration {
	switch {
	case s.haste == atOnce && now.Before(s.restUntil):
		return s.restUntil.Sub(now)
	case now.Before(s.beatEnd):
		return s.beatEnd.Sub(now)
	case awaitsSlot:
		return s.slotEnd.Sub(now)
	}
	s.slotEnd = time.Time{}
	return math.MaxInt64
}

// pause follows any batch that is not full.
func (s *schedule) pause(now time.Time) {
	s.restUntil = now.Add(min(s.slotEnd.Sub(now), longestRest))
}

// rest follows a batch that has left nothing waiting but long runs, or the finding that there is none.
func (s *schedule) rest() { s.due, s.haste, s.beatEnd = false, nextSlot, time.Time{} }
